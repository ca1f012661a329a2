"""The error type of Hugging Face import and export."""


class CheckpointError(ValueError):
    """A checkpoint is missing, damaged, or holds a model that stagewise cannot represent."""


class HubUnreachableError(CheckpointError):
    """A file is not cached, and the hub cannot be asked whether it exists."""
