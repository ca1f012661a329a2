"""Sends a weight delta to a worker through a relay, or directly if the relay fails meanwhile."""

import asyncio

from msgspec.structs import replace

from stagewise.protocol.base import Done, Failure, Message, RequestError
from stagewise.protocol.relay import DeltaId, SendDelta, WorkerReply
from stagewise.protocol.worker import BeginRequest, DeltaPart, ExpectRequest, WeightsDelta
from stagewise.verifier.relays.handle import RelayHandle
from stagewise.verifier.scheduling.link import WorkerLink

_EMPTY = memoryview(b"")


def route_delta(
    relay: RelayHandle,
    delta_id: DeltaId,
    link: WorkerLink,
    number: int,
    request: Message,
    max_reply_bytes: int,
) -> asyncio.Future[Done] | None:
    """A `Route`, once `relay` and `delta_id` are bound."""
    assert isinstance(request, DeltaPart | WeightsDelta)
    if link not in relay.tokens:
        return None

    async def complete_request() -> Done:
        try:
            reply = (await call).reply
        except (RequestError, ConnectionError) as error:
            reply = Failure("disconnected", str(error))
        if not isinstance(reply, Failure):
            # The verifier's own link is too busy to show the worker's downlink.
            link.timing.record_download(message.size, start_time, is_queued)
            return Done()
        if reply.code != "disconnected":
            raise RequestError(reply.code, reply.detail)
        return await _repeat_request(link, number, request, max_reply_bytes)

    start_time, is_queued = asyncio.get_running_loop().time(), len(link.pending) > 1
    link.connection.notify(ExpectRequest(number))
    header = (
        replace(request, content=_EMPTY)
        if isinstance(request, DeltaPart)
        else replace(request, delta=_EMPTY)
    )
    message = SendDelta(relay.tokens[link], number, header, delta_id, request.get_payload_size())
    call = relay.connection.call(message, WorkerReply)
    return asyncio.create_task(complete_request())


async def _repeat_request(
    link: WorkerLink, number: int, request: Message, max_reply_bytes: int
) -> Done:
    """Skipping it would cost the worker a download of all weights."""
    link.connection.notify(BeginRequest(number))
    try:
        return await link.connection.call(request, Done, max_reply_bytes)
    except RequestError as error:
        if error.code != "skipped":  # Otherwise the relay had delivered it.
            raise
    return Done()
