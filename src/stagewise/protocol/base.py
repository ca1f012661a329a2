"""The base class of all messages, and the replies that any request can get."""

import msgspec


class Message(msgspec.Struct, tag=True, array_like=True, frozen=True):
    """A request, a reply or a notification."""

    def get_payload_size(self) -> int:
        """Return the bytes of tensor data. A large payload is sent without a copy."""
        return 0


class Done(Message, frozen=True):
    """The reply to a request that succeeded and returns nothing."""


class Failure(Message, frozen=True):
    """The reply to a request that failed. The caller receives it as a `RequestError`."""

    code: str
    detail: str


class RequestError(Exception):
    """Raised by a handler to reply with `Failure`, and raised again in the caller."""

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(detail)
        self.code = code
        self.detail = detail
