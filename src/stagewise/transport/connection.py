"""Requests, replies and notifications over one ordered byte stream."""


class Connection:
    """One end of a connection."""
