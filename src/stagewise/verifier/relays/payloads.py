"""The hand-offs of one attempt, wherever they are: in this process, or on relays."""

import asyncio
import contextlib
import functools
from collections import Counter
from collections.abc import AsyncIterator, Callable
from typing import Any

from stagewise.codecs.stage import StageCodecs
from stagewise.protocol.base import Failure, Message, RequestError
from stagewise.protocol.payloads import PayloadReference
from stagewise.protocol.records import AttemptId
from stagewise.protocol.relay import CallWorker, FetchPayload, PayloadContent, WorkerReply
from stagewise.protocol.worker import Audit, Backward, ExpectRequest, Forward, SkipRequest, TakeOver
from stagewise.relay.channel import Channel
from stagewise.relay.store import PayloadStore, RelayError, Value, find_references
from stagewise.transport.connection import Reply
from stagewise.transport.host import Host
from stagewise.verifier.relays.handle import RelayHandle
from stagewise.verifier.scheduling.link import WorkerLink


class AttemptPayloads:
    """Without relays and references, it leaves every request and payload as it is."""

    def __init__(self, host: Host, attempt: AttemptId, codecs: StageCodecs) -> None:
        self.attempt = attempt
        self.relays: dict[str, RelayHandle] = {}
        """By name, those that were usable when the attempt began."""
        self.assignments: dict[int, RelayHandle] = {}
        """By worker ID, the relay that holds its share."""
        self.share_sizes = Counter[int]()
        self.call_neighbour: Callable[[FetchPayload], Any] | None = None
        self.store = PayloadStore(self.fetch_content)
        self.error: str | None = None
        """Why the attempt cannot continue."""
        self._host = host
        self._codecs = codecs
        self._phase: asyncio.Timeout | None = None

    def record_loss(self, error: str) -> None:
        if self.error is None and self._phase is not None:
            self._phase.reschedule(asyncio.get_running_loop().time())
        self.error = self.error or error

    @contextlib.asynccontextmanager
    async def cancel_on_loss(self) -> AsyncIterator[None]:
        """Replace the outcome of the block with `RelayError`, as soon as a relay is lost."""
        try:
            async with asyncio.timeout(None if self.error is None else 0) as self._phase:
                yield
        except (TimeoutError, RequestError, ExceptionGroup):
            if self.error is None:
                raise
        finally:
            self._phase = None
        if self.error is not None:
            raise RelayError(self.error)

    def find_holder(self, value: object) -> RelayHandle | None:
        """Return the first relay of this attempt to which `value` refers."""
        if not self.relays:
            return None
        holders = (self.relays.get(item.relay_name) for item in find_references(value))
        return next(filter(None, holders), None)

    async def resolve_references(self, value: Value) -> Value:
        try:
            return await self.store.resolve_references(value)
        except RelayError as error:
            self.record_loss(error.detail)
            raise

    async def fetch_content(self, reference: PayloadReference) -> bytes:
        """Use only the connections whose failure the run detects."""
        request = FetchPayload(self.attempt, reference.stage_index, reference)
        if (relay := self.relays.get(reference.relay_name)) is not None:
            return (await self.call_relay(relay, request, PayloadContent)).content
        assert self.call_neighbour is not None
        reply: PayloadContent = await self.call_neighbour(request)
        return reply.content

    async def call_relay(
        self, relay: RelayHandle, request: Message, reply_type: type[Reply]
    ) -> Reply:
        return await self._wait_for_relay(relay, relay.connection.call(request, reply_type))

    def route_request(
        self, link: WorkerLink, number: int, request: Message, max_reply_bytes: int
    ) -> asyncio.Future[Any] | None:
        """The `Route` of this attempt's tasks. A relayed `Tensors` returns as `Results`."""
        if not isinstance(request, Forward | Backward | TakeOver | Audit):
            return None
        if isinstance(request, Forward):
            self.share_sizes[link.worker_id] += len(request.microbatches)
        relay = self._select_relay(link, request)
        if relay is None and next(find_references(request), None) is None:
            return None
        link.connection.notify(ExpectRequest(number))
        if relay is None:
            channel = Channel(self._host, link.connection)
            set_held = functools.partial(link.set_held, number)
            arguments = self._codecs, self.store, number, request, max_reply_bytes, set_held
            get_reply: Callable[[], Any] = functools.partial(channel.call_worker, *arguments)
        else:
            link.pending[-1].relay_name = relay.name
            call = CallWorker(relay.tokens[link], number, request, max_reply_bytes)
            reply = relay.connection.call(call, WorkerReply)
            get_reply = functools.partial(self._unwrap_reply, relay, link, reply)
        return asyncio.create_task(self._complete_request(link, number, get_reply))

    def _select_relay(self, link: WorkerLink, request: Message) -> RelayHandle | None:
        """An audit comes from the relay of the audited share, so that no operand is copied."""
        preferred = self.find_holder(request), self.assignments.get(link.worker_id)
        if isinstance(request, Audit) and preferred[0] is None:
            return None
        candidates = (*(preferred if isinstance(request, Audit) else preferred[::-1]),)
        usable = (item for item in (*candidates, *self.relays.values()) if item)
        return next((item for item in usable if link in item.tokens), None)

    async def _complete_request(
        self, link: WorkerLink, number: int, get_reply: Callable[[], Any]
    ) -> Message:
        try:
            reply: Message = await get_reply()
            if isinstance(reply, Failure):
                raise RequestError(reply.code, reply.detail)
            return reply
        except RequestError as error:
            if isinstance(error, RelayError):
                self.record_loss(error.detail)
            link.connection.notify(SkipRequest(number))
            raise

    async def _unwrap_reply(
        self, relay: RelayHandle, link: WorkerLink, call: asyncio.Future[WorkerReply]
    ) -> Message:
        envelope = await self._wait_for_relay(relay, call)
        for sample in envelope.rate_samples:
            link.connection.add_rate_sample(*sample)
        return envelope.reply

    async def _wait_for_relay(self, relay: RelayHandle, call: asyncio.Future[Reply]) -> Reply:
        try:
            return await call
        except (RequestError, ConnectionError) as error:
            self.record_loss(detail := f"{relay.name} has failed: {error}")
            raise RelayError(detail) from error
