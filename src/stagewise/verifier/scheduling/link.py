"""The verifier's end of one worker's connection: the order of its requests, and their replies."""

import asyncio
import enum
import logging
import math
from collections import deque
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, count, dropwhile, islice, takewhile
from typing import Any, Protocol

from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.worker import Audit, FetchUpload, MeasureLink, Ready, WeightsDelta
from stagewise.relay.store import RelayError
from stagewise.transport.connection import (
    MALFORMED_REPLY_CODE,
    TICK_SECONDS,
    Connection,
    MalformedReplyError,
    Reply,
)
from stagewise.verifier.scheduling.pacing import Load, Pacer, Resource, sum_loads
from stagewise.verifier.scheduling.timing import (
    DEADLINE_RATIO,
    LinkTiming,
    RequestCost,
    RequestKind,
    TypicalOverheads,
)

logger = logging.getLogger(__name__)

# Of one queue. It bounds the delay of a hand-off if the worker is slower than predicted.
MAX_PENDING_BULK_COUNT = 10
RATE_TOLERANCE = 0.1
# This part of a worker's queued audits may wait at its device, which then computes while a delta
# or a slow reply is in transit. Hand-offs wait as long, so only a stage that lags gets many.
EARLY_AUDIT_FRACTION = 1 / 32
PENDING_AUDIT_RATIO = 3
"""This many times as many may be unanswered: their digests also wait behind parts of uploads."""
# A reply may exceed the requested size by this much, so that a wrong size still gives a strike and
# a task error fits.
MAX_REPLY_SIZE_RATIO, REPLY_OVERHEAD_BYTES = 2, 16 * 1024


class Queue(enum.IntEnum):
    """A sequence of bulk requests. They wait at the verifier, so that hand-offs overtake them."""

    WEIGHTS = enum.auto()
    GRADIENTS = enum.auto()
    UPLOADS = enum.auto()
    AUDITS = enum.auto()
    """Also has the probes and link samples, which must not delay an audit that is already drawn."""


Route = Callable[["WorkerLink", int, Message, int], asyncio.Future[Any] | None]
"""Sends a request through a relay, given its number and `max_reply_bytes`, or returns None."""
PACED_RESOURCES = {
    Queue.WEIGHTS: (Resource.DOWNLINK,),
    Queue.GRADIENTS: (Resource.DEVICE,),
    Queue.UPLOADS: (Resource.UPLINK,),
    Queue.AUDITS: (Resource.DOWNLINK, Resource.DEVICE),
}
"""In order of priority."""


class SpareTransfer(Protocol):
    """An upload of another worker, of which this one can send parts."""

    attempt_number: int

    @property
    def is_urgent(self) -> bool:
        """Whether it precedes the worker's own upload of the same attempt."""

    def predict_remaining_seconds(self) -> float:
        """Return the time that its claimant needs for the parts that are not requested yet."""

    def request_spare_part(self, link: "WorkerLink") -> bool:
        """Add a request to `Queue.UPLOADS`, or return False to get no further call."""


@dataclass(eq=False, slots=True)
class Request:
    """A request that the worker has not answered yet."""

    message: Message
    reply_type: type[Message]
    cost: RequestCost
    queue: Queue | None
    replica_hash: str | None
    has_deadline: bool
    result: asyncio.Future[Any]
    route: Route | None = None
    uplink: float = math.inf
    downlink: float = math.inf
    """Both as planned when the request was made. The worker can steer later estimates."""
    max_downlink: float = 0.0
    number: int = 0
    is_relayed: bool = False
    relay_name: str | None = None
    """Of the channel that carries its reply, unless that is the worker's own connection."""
    is_held: bool = False
    """It waits for its operands at a trusted node, so its deadline has not begun."""
    finished_call: asyncio.Future[Any] | None = None
    send_time: float = 0.0
    load: Load = field(default_factory=Load)
    is_abandoned: bool = False
    is_superseded: bool = False
    """A peer repeats it. Its deadline still holds, or withholding would cause no failure."""
    report_pause: Callable[[float], bool] | None = None
    """Gets the delay of the reply, and returns whether it was a pause. That is no speed sample."""
    on_late_reply: Callable[[Any], None] | None = None
    """Gets the reply if the request was abandoned or superseded."""
    on_malformed_reply: Callable[[str], None] | None = None

    @property
    def is_awaited(self) -> bool:
        return self.has_deadline and (self.is_superseded or not self.result.done())

    def resolve_result(self, reply: Message | None) -> None:
        if not self.result.done():
            self.result.set_result(reply)


class WorkerLink:
    """Sends requests to one worker, which answers them in order.

    A request resolves to None instead of raising if the worker fails it, disconnects or is
    abandoned. All of these cost time only, and callers treat them alike.
    """

    def __init__(
        self, worker_id: int, connection: Connection, declared: Ready, typical: TypicalOverheads
    ) -> None:
        self.worker_id = worker_id
        self.connection = connection
        self.declared = declared
        self.timing = LinkTiming(connection, typical)
        self.max_share_size = declared.max_share_size
        self.replica_hashes: list[str] = []
        """The worker's replicas, newest first, once it has executed every request made so far."""
        self.is_measured = False
        self.is_draining = False
        self.last_admitted_attempt = -1
        self.share_size = 0
        """The expected number of its microbatches in the newest attempt."""
        self.last_task_attempt = 0
        """The newest attempt that may have sent the worker a task or an audit."""
        self.known_strike_count = 0
        """The value of `Origin.strike_count` for the next request."""
        self.on_task_error = lambda: None
        self.on_reply: Callable[[WorkerLink, Request, int, float], None] = lambda *_: None
        self._request_numbers = count()
        self.pending: deque[Request] = deque()
        """The requests that were sent, oldest first."""
        self.waited_seconds = 0.0
        """How long the oldest pending request has been the oldest. `Deadlines` advances it."""
        self._queues = {queue: deque[Request]() for queue in Queue}
        self._blocked: dict[str, list[Request]] = {}
        """By the hash of a replica whose delta is still queued, the requests that need it."""
        self._spare_transfers: list[SpareTransfer] = []
        self._pacer = Pacer()
        self._paced_rates = 0.0, 0.0
        """The uplink and the downlink from which `_pacer` has its loads."""
        self._pacing_timer: asyncio.TimerHandle | None = None
        self._head_start_time = 0.0
        self._head_start_byte_count = 0

    @property
    def is_open(self) -> bool:
        return not self.connection.is_closed

    @property
    def is_overdue(self) -> bool:
        return bool(self.pending) and self.pending[0].is_abandoned

    @property
    def is_awaited(self) -> bool:
        """An attempt or a vote waits for a reply, and so for all that precede it."""
        return any(request.is_awaited for request in self._iterate_requests())

    @property
    def is_silent(self) -> bool:
        """A request is pending, and not even a keepalive has arrived in its maximum interval."""
        return self.waited_seconds > 2 * TICK_SECONDS and not self.has_new_bytes

    @property
    def has_new_bytes(self) -> bool:
        """Whether any have arrived since the oldest pending request became the oldest."""
        return self.connection.received_byte_count > self._head_start_byte_count

    @property
    def queued_delta_count(self) -> int:
        """It omits those whose replies wait behind a link sample, which only the uplink delays."""
        sent = takewhile(lambda request: not isinstance(request.message, MeasureLink), self.pending)
        requests = chain(sent, self._queues[Queue.WEIGHTS])
        return sum(isinstance(request.message, WeightsDelta) for request in requests)

    def list_backlog(self, attempt_number: float) -> list[Request]:
        """Return the requests that a new audit of this attempt would wait for."""
        queue = self._queues[Queue.AUDITS]
        earlier = islice(queue, _find_audit_index(queue, attempt_number))
        blocked = (
            request
            for request in chain(*self._blocked.values())
            if _get_attempt_number(request) <= attempt_number
        )
        unsent = (request for request in chain(earlier, blocked) if not request.result.done())
        return [*self.pending, *self._queues[Queue.WEIGHTS], *unsent]

    def compute_allowed_seconds(self, uses_device: bool = True) -> float:
        """Return how long the oldest request may take.

        A plan with lower rates does not extend it, while work that was planned earlier waits.
        """
        oldest = self.pending[0]
        queued = (queue[0] for queue in self._queues.values() if queue)
        requests = [oldest, *(item for item in chain(self.pending, queued) if item.is_awaited)]
        uplink = max(request.uplink for request in requests)
        downlink = max(request.downlink for request in requests)
        return self.timing.compute_allowed_seconds(oldest.cost, uplink, downlink, uses_device)

    def predict_wait_seconds(self, replica_hash: str | None = None) -> float:
        """Return the time until a new request on `replica_hash` would be the oldest."""
        return self._predict_seconds(self.list_loads(replica_hash))

    def list_loads(self, replica_hash: str | None) -> list[Load]:
        """Return those of the requests that a new hand-off on `replica_hash` would wait for."""
        loads = [request.load for request in self.pending]
        if replica_hash in self._blocked:
            for request in self._queues[Queue.WEIGHTS]:
                loads.append(self.timing.predict_load(request.cost))
                if getattr(request.message, "replica_hash", None) == replica_hash:
                    break
        return loads

    def predict_test_seconds(self) -> float:
        """Return the time for which link samples and probes still occupy the uplink."""
        requests = chain(self.pending, self._queues[Queue.AUDITS])
        tests = (request for request in requests if not request.has_deadline)
        return sum(item.cost.reply_size / min(item.uplink, self.timing.uplink) for item in tests)

    def list_delayed_requests(self, max_seconds: float) -> list[Request]:
        """Return the awaited requests whose replies are predicted after `max_seconds`."""
        loads = [request.load for request in self.pending]
        delayed = [
            request
            for index, request in enumerate(self.pending)
            if self._predict_seconds(loads[: index + 1]) > max_seconds
        ]
        for replica_hash, requests in self._blocked.items():
            if self.predict_wait_seconds(replica_hash) > max_seconds:
                delayed += requests
        return [request for request in delayed if request.is_awaited and not request.is_superseded]

    def supersede_request(self, request: Request) -> None:
        """Resolve it to None. It is withdrawn unless it was sent."""
        request.is_superseded = request in self.pending
        request.resolve_result(None)

    def predict_delay(self) -> float:
        """Return `delay_seconds` after the queued parts of uploads, at the measured uplink."""
        timing = self.timing
        if not (queue := self._queues[Queue.UPLOADS]) or timing.planned_speed is None:
            return timing.delay_seconds
        size = sum(request.cost.reply_size for request in queue)
        allowed_seconds = DEADLINE_RATIO * size / timing.planned_speed.uplink
        return timing.delay_seconds + max(0.0, size / timing.uplink - allowed_seconds)

    def send_request(
        self,
        message: Message,
        reply_type: type[Reply],
        cost: RequestCost,
        queue: Queue | None = None,
        replica_hash: str | None = None,
        has_deadline: bool = False,
        route: Route | None = None,
        on_late_reply: Callable[[Any], None] | None = None,
        on_malformed_reply: Callable[[str], None] | None = None,
    ) -> asyncio.Future[Reply | None]:
        """The request follows the delta that creates `replica_hash`. Cancelling withdraws it."""
        result = asyncio.get_running_loop().create_future()
        request = Request(
            message, reply_type, cost, queue, replica_hash, has_deadline, result, route
        )
        request.on_late_reply, request.on_malformed_reply = on_late_reply, on_malformed_reply
        request.uplink, request.downlink, _ = self.timing.deadline_speed
        request.max_downlink = self.timing.max_downlink
        if isinstance(message, WeightsDelta):
            self._blocked.setdefault(message.replica_hash, [])
        if replica_hash in self._blocked:
            self._blocked[replica_hash].append(request)
        else:
            self._enqueue_request(request)
        return result

    def add_spare_transfer(self, transfer: SpareTransfer) -> None:
        """It gets the time in which the uplink would be idle, or would serve a later attempt."""
        if transfer not in self._spare_transfers:
            self._spare_transfers.append(transfer)
            self._advance_queues()

    def count_queued_bytes(self, results: Container[asyncio.Future[Any]]) -> int:
        """Return the size of the queued parts of uploads, up to the last one among `results`."""
        parts = reversed(self._queues[Queue.UPLOADS])
        earlier = dropwhile(lambda request: request.result not in results, parts)
        return sum(request.cost.reply_size for request in earlier)

    def count_earlier_bytes(self, attempt_number: int, is_audited: bool) -> int:
        """Return the size of the queued parts of uploads that precede a new one of this attempt."""
        queue, rank = self._queues[Queue.UPLOADS], (attempt_number, not is_audited)
        earlier = takewhile(lambda request: _get_part_rank(request) <= rank, queue)
        return sum(request.cost.reply_size for request in earlier)

    def withdraw_last_part(
        self, results: Container[asyncio.Future[Any]]
    ) -> asyncio.Future[Any] | None:
        """Remove the last queued part of an upload that is among `results`, and return it."""
        queue = self._queues[Queue.UPLOADS]
        for request in reversed(queue):
            if request.result in results:
                queue.remove(request)
                return request.result
        return None

    def set_held(self, number: int, is_held: bool) -> None:
        for index, request in enumerate(self.pending):
            if request.number == number:
                request.is_held = is_held
                if index == 0:
                    self._restart_timers()

    def abandon_requests(self) -> None:
        """Resolve every request with a deadline to None."""
        for request in self.pending:
            request.is_abandoned, request.is_superseded = True, False
        for request in self._iterate_requests():
            if request.has_deadline:
                request.resolve_result(None)
        for key, queue in self._queues.items():
            self._queues[key] = deque(request for request in queue if not request.has_deadline)

    def _predict_seconds(self, loads: list[Load]) -> float:
        """The longer the oldest request has taken, the longer it will probably still take."""
        return max(sum_loads(loads)) + self.waited_seconds

    def _iterate_requests(self) -> Iterator[Request]:
        return chain(self.pending, *self._queues.values(), *self._blocked.values())

    def _enqueue_request(self, request: Request) -> None:
        if request.queue is None:
            self._start_request(request)
            return
        queue = self._queues[request.queue]
        index = len(queue)
        if isinstance(message := request.message, FetchUpload):
            while index and _get_part_rank(queue[index - 1]) > _get_part_rank(request):
                index -= 1
        elif isinstance(message, Audit):
            index = _find_audit_index(queue, message.attempt.number)
        queue.insert(index, request)
        if len(queue) == 1:
            self._advance_queues()

    def _advance_queues(self, min_time: float = 0.0) -> None:
        """Send the bulk requests that are due. A timer for `min_time` can fire slightly early."""
        loop, next_time = asyncio.get_running_loop(), math.inf
        now, has_spare_time = max(loop.time(), min_time), False
        for key, queue in self._queues.items():
            if key is Queue.UPLOADS and self._list_due_transfers():
                has_spare_time = (send_time := self._get_send_time(key)) <= now
                next_time = next_time if has_spare_time else min(next_time, send_time)
                continue
            while queue and (send_time := self._get_send_time(key)) <= now:
                self._start_request(queue.popleft())
                if key is Queue.UPLOADS and self._list_due_transfers():
                    return self._advance_queues(now)
            if queue:
                next_time = min(next_time, send_time)
        if self._pacing_timer is not None:
            self._pacing_timer.cancel()
        if next_time < math.inf:
            self._pacing_timer = loop.call_at(next_time, self._advance_queues, next_time)
        if has_spare_time:
            self._request_spare_part(now)

    def _list_due_transfers(self) -> list[SpareTransfer]:
        """Return the spare transfers that precede the queued parts of uploads."""
        queue = self._queues[Queue.UPLOADS]
        rank = _get_part_rank(queue[0]) if queue else (math.inf, False)
        transfers = self._spare_transfers
        return [item for item in transfers if (item.attempt_number, not item.is_urgent) < rank]

    def _request_spare_part(self, now: float) -> None:
        """The new request advances the queues too, and must find no other transfer to start."""
        due, transfers, self._spare_transfers = (
            self._list_due_transfers(),
            self._spare_transfers,
            [],
        )
        due.sort(key=lambda item: -item.predict_remaining_seconds())
        due.sort(key=lambda item: (item.attempt_number, not item.is_urgent))
        for transfer in takewhile(lambda item: not item.request_spare_part(self), due):
            transfers.remove(transfer)
        self._spare_transfers += transfers
        self._advance_queues(now)

    def _get_send_time(self, key: Queue) -> float:
        """The requests of a probe leave together, because its weights can expire in between."""

        def is_paced(request: Request) -> bool:
            return request.queue is key and (request.has_deadline or key is Queue.WEIGHTS)

        pending_count = sum(map(is_paced, self.pending))
        if not (pending_count and all(map(is_paced, islice(self._queues[key], 1)))):
            return -math.inf
        early_count = EARLY_AUDIT_FRACTION * len(self._queues[key]) if key is Queue.AUDITS else 0
        if pending_count >= MAX_PENDING_BULK_COUNT + PENDING_AUDIT_RATIO * early_count:
            return math.inf
        early_seconds = early_count and self._compute_early_seconds(early_count)
        return self._pacer.get_idle_time(PACED_RESOURCES[key], early_seconds)

    def _compute_early_seconds(self, early_count: float) -> float:
        """Return the work that the device may have when the next audit leaves."""
        request = self._queues[Queue.AUDITS][0]
        if self.last_admitted_attempt <= _get_attempt_number(request):  # No hand-off would wait.
            return math.inf
        cost = RequestCost(RequestKind.AUDIT, microbatch_count=request.cost.microbatch_count)
        return early_count * self.timing.predict_load(cost).device

    def _start_request(self, request: Request) -> None:
        is_withdrawn = request.result.done() and request.queue is not Queue.WEIGHTS
        if is_withdrawn or request.replica_hash not in (None, *self.replica_hashes):
            request.resolve_result(None)
            return
        if not self.pending:
            self._restart_timers()
            self._pacer = Pacer()
        request.send_time = asyncio.get_running_loop().time()
        request.load = self.timing.predict_load(request.cost)
        self._pacer.add_load(request.load, request.send_time)
        self.pending.append(request)
        max_reply_bytes = MAX_REPLY_SIZE_RATIO * request.cost.reply_size + REPLY_OVERHEAD_BYTES
        request.number, call = next(self._request_numbers), None
        if request.route is not None:
            call = request.route(self, request.number, request.message, max_reply_bytes)
        request.is_relayed = call is not None
        call = call or self.connection.call(request.message, request.reply_type, max_reply_bytes)
        call.add_done_callback(lambda call: self._order_reply(request, call))
        if isinstance(request.message, WeightsDelta):
            for blocked in self._blocked.pop(request.message.replica_hash, ()):
                self._enqueue_request(blocked)

    def _restart_timers(self) -> None:
        self._head_start_time = asyncio.get_running_loop().time()
        self._head_start_byte_count = self.connection.received_byte_count
        self.waited_seconds = 0.0

    def _order_reply(self, request: Request, call: asyncio.Future[Any]) -> None:
        """Only a reply on another connection may overtake an earlier one."""
        earlier = takewhile(lambda item: item is not request, self.pending)
        if not (
            request.is_relayed or all(item.is_relayed or item.finished_call for item in earlier)
        ):
            self.connection.close("a reply is out of order")
        request.finished_call = call
        while self.pending and (finished := self.pending[0].finished_call) is not None:
            self._finish_request(self.pending[0], finished)

    def _finish_request(self, request: Request, call: asyncio.Future[Any]) -> None:
        now, timing = asyncio.get_running_loop().time(), self.timing
        service_seconds = now - self._head_start_time
        # An upload has hundreds of parts, so the worker's own slowness must not excuse each one.
        uses_device = not all(
            isinstance(item.message, FetchUpload) for item in islice(self.pending, 2)
        )
        delay_seconds = service_seconds - self.compute_allowed_seconds(uses_device)
        if delay_seconds > 0 and not request.is_abandoned and self.is_awaited:
            timing.delay_seconds += delay_seconds
        self.pending.remove(request)
        self._restart_timers()
        error = RelayError("the node is stopping") if call.cancelled() else call.exception()
        if error is None:
            payload_size = call.result().get_payload_size()
            self.on_reply(self, request, payload_size, service_seconds)
            if (request.is_abandoned or request.is_superseded) and request.on_late_reply:
                request.on_late_reply(call.result())
            if not (request.report_pause and request.report_pause(delay_seconds)):
                total_seconds = now - request.send_time
                timing.record_reply(
                    request.cost, service_seconds, total_seconds, payload_size, request.max_downlink
                )
        elif type(error) is RequestError:
            logger.info("worker %d failed a task: %.200r", self.worker_id, error.detail)
            if error.code in ("old_weights", "hash_mismatch"):
                self.replica_hashes = []
        is_relayed_error = type(error) is RequestError and error.code == MALFORMED_REPLY_CODE
        if request.on_malformed_reply and (is_relayed_error or type(error) is MalformedReplyError):
            request.on_malformed_reply("its reply was too large, or not of the requested type")
        if error is not None and request.is_awaited and not isinstance(error, RelayError):
            self.on_task_error()
        request.resolve_result(call.result() if error is None else None)
        self._correct_pacer(now)
        self._advance_queues()

    def _correct_pacer(self, now: float) -> None:
        """Requests that were paced for a faster link would otherwise remain as a standing queue."""
        rates = self.timing.uplink, self.timing.downlink
        if not all(map(partial(math.isclose, rel_tol=RATE_TOLERANCE), rates, self._paced_rates)):
            self._pacer, self._paced_rates = Pacer(), rates
            for request in self.pending:
                request.load = self.timing.predict_load(request.cost)
                self._pacer.add_load(request.load, now)


def _get_attempt_number(request: Request) -> int:
    message = request.message
    return message.attempt.number if isinstance(message, FetchUpload | Audit) else -1


def _get_part_rank(request: Request) -> tuple[int, bool]:
    """Attempts end in order, and a worker keeps a peer's upload for less time than its own."""
    return _get_attempt_number(request), not getattr(request.message, "is_audited", False)


def _find_audit_index(queue: deque[Request], attempt_number: float) -> int:
    """An audit precedes those of later attempts, but interrupts no sum that a worker holds."""
    index = len(queue)
    for offset, request in enumerate(reversed(queue), 1):
        message = request.message
        if not isinstance(message, Audit) or message.attempt.number <= attempt_number:
            break
        if not message.summed_count:
            index = len(queue) - offset
    return index
