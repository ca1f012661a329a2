"""The error type of the data package."""


class DataError(ValueError):
    """A corpus or token file is unusable. The message names the file, the cause and the remedy."""
