"""How commands and node processes report a failure."""

EXIT_EVICTED = 3
"""The exit status of an evicted worker, which a service manager must not restart."""
EXIT_REFUSED = 4
"""That of a worker whose invitation is invalid, expired, revoked or used. No restart helps."""


class DeploymentError(Exception):
    """A run file, a run directory or a request is unusable. The message gives the remedy."""
