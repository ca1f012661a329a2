"""The error that commands report without a traceback."""


class DeploymentError(Exception):
    """A run file, a run directory or a request is unusable. The message gives the remedy."""
