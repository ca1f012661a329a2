"""The request by which the operator obtains committed weights from a running verifier."""

from stagewise.protocol.base import Message
from stagewise.protocol.records import BlobId


def get_export_blob_id(weights_hash: str) -> BlobId:
    """The expiry 0 has passed after the first attempt, so only a lease keeps the blob."""
    return f"0-{weights_hash}"


class ExportWeights(Message, frozen=True):
    """Operator to any verifier: store one version's float32 weights as a temporary blob."""

    stage_index: int
    stored_stage: bytes
    """The version's `StoredStage` from the ledger, as MessagePack."""


class ExportedWeights(Message, frozen=True):
    """The reply to `ExportWeights`. The hash in `blob_id` is the ledger's `weights_hash`."""

    blob_id: BlobId
