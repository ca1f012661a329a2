"""What receives the chunks of a blob."""

from typing import Protocol

from blake3 import blake3

from stagewise.protocol.parts import Buffer


class ChunkConsumer(Protocol):
    """Receives a blob before its hash is checked, so it must not fail on damaged content."""

    def append_chunk(self, chunk: Buffer) -> None: ...


class ChunkList(list[Buffer]):
    """Copies nothing. A copy to new memory would hold the interpreter lock for its page faults."""

    def append_chunk(self, chunk: Buffer) -> None:
        self.append(chunk)


def process_chunk(hasher: blake3, consumer: ChunkConsumer | None, chunk: Buffer) -> None:
    hasher.update(chunk)
    if consumer is not None:
        consumer.append_chunk(chunk)
