"""A relay's end of its connection to one worker."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator

from stagewise.codecs.stage import StageCodecs
from stagewise.protocol.base import Done, Failure, Message, RequestError
from stagewise.protocol.rate import RateEstimator
from stagewise.protocol.relay import RelayedRequest, Results
from stagewise.protocol.worker import (
    Audit,
    Backward,
    BeginRequest,
    DeltaPart,
    Digests,
    Forward,
    TakeOver,
    Tensors,
    WeightsDelta,
)
from stagewise.relay.results import decode_results, select_hand_off_host
from stagewise.relay.store import PayloadStore, find_references
from stagewise.transport.connection import MALFORMED_REPLY_CODE, Connection, MalformedReplyError
from stagewise.transport.host import Host

MIN_HOLD_SECONDS = 0.1
"""A shorter wait is within the grace period of every deadline."""

_REPLY_TYPES: dict[type[Message], type[Tensors | Digests | Done]] = {
    Forward: Tensors,
    Backward: Tensors,
    TakeOver: Done,
    Audit: Digests,
    DeltaPart: Done,
    WeightsDelta: Done,
}


class RateRecorder(RateEstimator):
    """Collects the samples of a channel for the verifier, which sees all of the worker's."""

    def __init__(self) -> None:
        super().__init__()
        self._samples: list[tuple[int, float]] = []

    def add_sample(self, byte_count: int, seconds: float) -> None:
        super().add_sample(byte_count, seconds)
        self._samples = [*self._samples[-15:], (byte_count, seconds)]

    def take_samples(self) -> list[tuple[int, float]]:
        samples, self._samples = self._samples, []
        return samples


class Channel:
    """Sends requests with references in order. A verifier also uses one, on its own connection."""

    def __init__(self, host: Host, connection: Connection) -> None:
        self.connection = connection
        self._host = host
        self._send_lock = asyncio.Lock()

    async def call_worker(
        self,
        codecs: StageCodecs,
        store: PayloadStore,
        number: int,
        request: RelayedRequest,
        max_reply_bytes: int,
        set_held: Callable[[bool], None],
    ) -> Results | Digests | Done | Failure:
        """Raise `RelayError` if an operand is lost. Other failures are returned."""
        store.start_fetches(find_references(request))
        with report_long_wait(set_held):
            async with self._send_lock:
                resolved: Message = await store.resolve_references(request)
        reply = await self.send_request(number, resolved, max_reply_bytes)
        if not isinstance(reply, Tensors):
            return reply
        assert isinstance(resolved, Forward | Backward)
        host = select_hand_off_host(self._host, codecs)
        return await host.run_blocking(decode_results, codecs, resolved, reply)

    async def send_request(
        self, number: int, request: Message, max_reply_bytes: int
    ) -> Tensors | Digests | Done | Failure:
        """`request` has no references."""
        self.connection.notify(BeginRequest(number))
        try:
            return await self.connection.call(request, _REPLY_TYPES[type(request)], max_reply_bytes)
        except RequestError as error:
            return Failure(error.code, error.detail)
        except MalformedReplyError as error:
            return Failure(MALFORMED_REPLY_CODE, str(error))
        except ConnectionError as error:
            return Failure("disconnected", str(error))


@contextlib.contextmanager
def report_long_wait(set_held: Callable[[bool], None]) -> Iterator[None]:
    def begin_hold() -> None:
        set_held(True)
        stack.callback(set_held, False)

    with contextlib.ExitStack() as stack:
        stack.callback(asyncio.get_running_loop().call_later(MIN_HOLD_SECONDS, begin_hold).cancel)
        yield
