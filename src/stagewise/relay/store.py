"""The hand-offs of one attempt that one process holds, by digest."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import Any, TypeVar

import msgspec

from stagewise.protocol.base import RequestError
from stagewise.protocol.payloads import PayloadReference

Value = TypeVar("Value")

_CONTAINER_TYPES = (list, msgspec.Struct)


class RelayError(RequestError):
    """A relay or one of its payloads is lost. That ends the attempt, and is no worker's fault."""

    def __init__(self, detail: str) -> None:
        super().__init__("stalled", detail)


def find_references(value: object) -> Iterator[PayloadReference]:
    """Yield the references in a message, or in a list of its parts."""
    if isinstance(value, PayloadReference):
        yield value
    elif isinstance(value, _CONTAINER_TYPES):
        for item in value if isinstance(value, list) else msgspec.structs.astuple(value):
            if isinstance(item, _CONTAINER_TYPES):  # A reference is a `Struct` too.
                yield from find_references(item)


class PayloadStore:
    """Fetches each missing payload once. `fetch_content` raises `RequestError` or `OSError`."""

    def __init__(self, fetch_content: Callable[[PayloadReference], Awaitable[bytes]]) -> None:
        self.contents: dict[bytes, bytes] = {}
        self.fetches: dict[bytes, asyncio.Task[None]] = {}
        """Those in progress."""
        self.error: str | None = None
        self._fetch_content = fetch_content

    async def resolve_references(self, value: Value) -> Value:
        """Return a copy of `value` with the content of each reference, or raise `RelayError`."""
        if not (references := list(find_references(value))):
            return value
        if fetches := self.start_fetches(references):
            await asyncio.wait(fetches)
        if self.error is not None:
            raise RelayError(self.error)
        resolved: Value = self._replace_references(value)
        return resolved

    def start_fetches(self, references: Iterable[PayloadReference]) -> list[asyncio.Task[None]]:
        missing = {item.digest: item for item in references if item.digest not in self.contents}
        if self.error is not None:
            return []
        for digest, reference in missing.items():
            if digest not in self.fetches:
                self.fetches[digest] = asyncio.create_task(self._run_fetch(reference))
        return [self.fetches[digest] for digest in missing]

    def close(self) -> None:
        self.error = self.error or "the attempt has ended"
        self.contents.clear()
        for task in self.fetches.values():
            task.cancel()

    async def _run_fetch(self, reference: PayloadReference) -> None:
        try:
            self.contents[reference.digest] = await self._fetch_content(reference)
        except (RequestError, OSError) as error:
            self.error = self.error or f"a hand-off on {reference.relay_name} is lost: {error}"
        finally:
            del self.fetches[reference.digest]

    def _replace_references(self, value: Any) -> Any:
        if isinstance(value, PayloadReference):
            return self.contents[value.digest]
        if isinstance(value, list):
            return list(map(self._replace_references, value))
        if isinstance(value, msgspec.Struct):
            return type(value)(*map(self._replace_references, msgspec.structs.astuple(value)))
        return value
