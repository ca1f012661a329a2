"""The limit on open files, which sockets and memory-mapped token files count toward."""

import sys

MAX_OPEN_FILE_COUNT = 16384


def raise_open_file_limit() -> int:
    """Raise the soft limit toward `MAX_OPEN_FILE_COUNT`, and return the usable count."""
    limit = MAX_OPEN_FILE_COUNT
    if sys.platform != "win32":
        import resource

        soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        if hard_limit != resource.RLIM_INFINITY:
            limit = min(limit, hard_limit)
        if 0 <= soft_limit < limit:
            resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    return limit
