"""The long poll by which a strike reaches the ledger before its attempt ends."""

from stagewise.protocol.base import Message


class WatchStrikes(Message, frozen=True):
    """Wait for a strike that the first `ledger_length` records do not contain."""

    ledger_length: int


class PendingStrikes(Message, frozen=True):
    """The reply to `WatchStrikes`. It is empty if the verifier's timeout expired."""

    records: dict[int, bytes]
    """The encoded `WorkerRecord`, by worker ID."""
