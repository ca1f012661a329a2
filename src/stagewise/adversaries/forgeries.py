"""Remembers the digests of forged results, so that their author and its allies can repeat them."""

from collections.abc import Sequence

import torch
from blake3 import blake3

from stagewise.adversaries.exchange import Exchange
from stagewise.protocol.worker import Operands, UploadFormat


def create_result_ids(replica_hash: str, operands: Operands) -> tuple[list[str], list[str]]:
    """Return IDs of the outputs and of any input gradients, which depend only on the arguments."""
    labels = operands.labels or [b""] * len(operands.inputs)
    output_ids = [
        _hash_parts(replica_hash.encode(), *row)
        for row in zip(operands.inputs, labels, strict=True)
    ]
    rows = zip(output_ids, operands.output_gradients or (), strict=False)
    return output_ids, [_hash_parts(output_id.encode(), gradient) for output_id, gradient in rows]


def create_upload_id(input_gradient_ids: Sequence[str], upload_format: UploadFormat) -> str:
    return _hash_parts(repr(upload_format).encode(), *map(str.encode, input_gradient_ids))


def publish_forgery(exchange: Exchange, result_id: str, digest: bytes) -> None:
    exchange.publish_tensor(result_id, torch.tensor(list(digest), dtype=torch.uint8))


def load_forgery(exchange: Exchange, result_id: str) -> bytes | None:
    digest = exchange.load_tensor(result_id)
    return None if digest is None else digest.numpy().tobytes()


def _hash_parts(*parts: bytes) -> str:
    return blake3(b"".join(parts)).hexdigest(16)
