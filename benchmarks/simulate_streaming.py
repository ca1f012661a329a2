"""Run `simulate.py`, with the same options, with hand-offs in 4 token chunks."""

from collections.abc import Sequence

import simulate
from blake3 import blake3
from msgspec.structs import replace

from stagewise import config
from stagewise.codecs.chunks import ChunkCodecs
from stagewise.testing.simulator.history import HistoryChecker
from stagewise.verifier.work_items import DIGEST_SIZE

CHUNK_COUNT = 4
_checkers: list[HistoryChecker] = []
_create_compression = config.CompressionConfig
_initialize_checker, _join_chunks = HistoryChecker.__init__, ChunkCodecs.join_chunks


def initialize_checker(checker: HistoryChecker, *arguments: object) -> None:
    _initialize_checker(checker, *arguments)
    _checkers[:] = [checker]


def join_chunks(codecs: ChunkCodecs, chunks: Sequence[bytes]) -> bytes:
    """Credit a joined payload to the workers that sent all of its chunks."""
    payload, senders = _join_chunks(codecs, chunks), _checkers[0]._digest_senders
    sets = (senders[blake3(chunk).digest(DIGEST_SIZE)] for chunk in chunks)
    senders[blake3(payload).digest(DIGEST_SIZE)] |= set.intersection(*sets)
    return payload


if __name__ == "__main__":
    config.CompressionConfig = lambda **fields: replace(
        _create_compression(**fields), chunk_count=CHUNK_COUNT
    )
    HistoryChecker.__init__, ChunkCodecs.join_chunks = initialize_checker, join_chunks
    simulate.main()
