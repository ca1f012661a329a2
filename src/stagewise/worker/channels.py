"""A worker's connections to the relays of its stage, merged with the one to its verifier."""

import asyncio
import functools
import logging
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.worker import (
    BeginRequest,
    CloseChannel,
    ExpectRequest,
    JoinChannel,
    OpenChannel,
    PingChannel,
    SkipRequest,
)
from stagewise.transport.connection import Connection
from stagewise.transport.host import Host

logger = logging.getLogger(__name__)

_Reply = asyncio.Future[Message]


@dataclass(slots=True)
class _Slot:
    """One position in the verifier's order of requests."""

    request: Message | None = None
    reply: _Reply = field(default_factory=lambda: asyncio.get_running_loop().create_future())


class RelayChannels:
    """Passes each request to `accept_request`, in the order in which the verifier sent them."""

    def __init__(
        self, host: Host, connection: Connection, accept_request: Callable[[Message], _Reply | None]
    ) -> None:
        self.download_rate: int | None = None
        self._host = host
        self._accept_request = accept_request
        self._tasks: dict[bytes, asyncio.Task[None]] = {}
        self._order = deque[_Slot]()
        self._incomplete_slots: dict[int, _Slot] = {}
        """By number, those that have either their position or their request."""
        self._last_expected_number = -1
        self._next_numbers: dict[Connection, int] = {}
        connection.handler = functools.partial(self._handle_message, connection)
        connection.closed.add_done_callback(lambda _: self._close_channels())

    def _handle_message(self, connection: Connection, message: Message) -> _Reply | None:
        if connection in self._next_numbers:
            return self._fill_slot(self._next_numbers.pop(connection), message)
        match message:
            case ExpectRequest():
                self._last_expected_number = message.number
                self._order.append(self._match_slot(message.number))
                self._release_requests()
            case BeginRequest():
                self._next_numbers[connection] = message.number
            case SkipRequest():
                if (slot := self._incomplete_slots.pop(message.number, None)) is not None:
                    self._order.remove(slot)
                    self._release_requests()
            case OpenChannel():
                self._tasks[message.token] = asyncio.create_task(self._run_channel(message))
            case CloseChannel():
                if (task := self._tasks.pop(message.token, None)) is not None:
                    task.cancel()
            case PingChannel():
                pass
            case _ if self._last_expected_number >= 0:
                # Without a slot, its reply would need one callback less, and overtake others.
                self._order.append(slot := _Slot(message))
                self._release_requests()
                return slot.reply
            case _:
                return self._accept_request(message)
        return None

    def _match_slot(self, number: int) -> _Slot:
        if (slot := self._incomplete_slots.pop(number, None)) is None:
            slot = self._incomplete_slots[number] = _Slot()
        return slot

    def _fill_slot(self, number: int, request: Message) -> _Reply:
        if number <= self._last_expected_number and number not in self._incomplete_slots:
            raise RequestError("skipped", f"the verifier has skipped request {number}")
        slot = self._match_slot(number)
        slot.request = request
        self._release_requests()
        return slot.reply

    def _release_requests(self) -> None:
        while self._order and (request := self._order[0].request) is not None:
            target = self._order.popleft().reply
            if (reply := self._accept_request(request)) is None:
                target.set_result(Done())
            else:
                reply.add_done_callback(functools.partial(_copy_outcome, target))

    async def _run_channel(self, request: OpenChannel) -> None:
        """The verifier serves a worker that cannot reach a relay, and invites it again."""
        try:
            connection = await self._host.network.connect(request.address, request.relay_name)
        except ConnectionError as error:
            return logger.debug("%s", error)
        try:
            connection.handler = functools.partial(self._handle_message, connection)
            connection.notify(JoinChannel(request.token, self.download_rate))
            await asyncio.shield(connection.closed)
        finally:
            connection.abort("the channel has ended")
            self._next_numbers.pop(connection, None)

    def _close_channels(self) -> None:
        self._order.clear()
        for task in self._tasks.values():
            task.cancel()


def _copy_outcome(target: _Reply, source: _Reply) -> None:
    if source.cancelled():
        target.cancel()
    elif (error := source.exception()) is not None:
        target.set_exception(error)
    else:
        target.set_result(source.result())
