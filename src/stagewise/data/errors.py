"""The error type of the data package."""


class DataError(ValueError):
    """A corpus or token file is unusable. The message names the file, the cause and the remedy."""


class NoHeldOutDataError(DataError):
    """No sample is known to be outside the training data."""
