"""The exceptions of the storage package. An unreachable or full store raises `OSError`."""


class StorageError(Exception):
    """Base class. The message is written for the operator."""


class RecordError(StorageError):
    """A record is not valid after the records that precede it."""


class RunEndedError(RecordError):
    """The record would change what the next phase has inherited."""

    def __init__(self, successor_id: str) -> None:
        super().__init__(
            f"this run has ended, and its workers continue in run {successor_id}. Use the "
            "directory of that phase."
        )


class LogDamagedError(StorageError):
    """A stored log cannot be read, or fails a hash check."""


class FormatVersionError(StorageError):
    """Intact data has a format version that this release cannot read."""


class LedgerConflictError(StorageError):
    """Two logs disagree on a confirmed record."""


class LeadershipLostError(StorageError):
    """This coordinator no longer leads. An append in progress may still take effect."""


class BlobUnavailableError(StorageError):
    """No reachable verifier has an intact copy of a blob."""


class SettingsConflictError(StorageError):
    """A coordinator's run file has settings that the ledger's run cannot take."""
