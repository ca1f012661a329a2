"""The verifier's end of one worker's connection: requests in flight, and how long they take."""

import asyncio
import contextlib
import enum
import logging
import math
from collections import deque
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, NamedTuple

from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES
from stagewise.protocol.worker import MAX_SHARE_SIZE, Audit, Forward, Ready, TakeOver
from stagewise.transport.connection import TICK_SECONDS, Connection, Reply
from stagewise.verifier.scheduling.share_times import ShareTimes

logger = logging.getLogger(__name__)

# Links above this rate count as equal: the estimate is noise there, and the link is no bottleneck.
MAX_BYTES_PER_SECOND = 125e6
MIN_BYTES_PER_SECOND = 100.0
OVERHEAD_SMOOTHING = 0.1
PEAK_DECAY = 0.8
# Under overlapped steps, nearly every request waits behind another.
LATENCY_SAMPLE_COUNT, UNQUEUED_FRACTION = 128, 1 / 32
DOWNLINK_SAMPLE_COUNT = 3
# Two bulk requests of one round trip each keep a resource busy. Shorter ones gain nothing in the
# queue model, and cost the verifier processor time.
BULK_WINDOW = 2
MIN_SLICE_SECONDS = 0.04
# A transfer may take this multiple of the time that the measured rate explains.
MAX_TRANSFER_RATIO = 1.5
# Shorter latencies count as equal: they are scheduling noise.
MIN_LATENCY_SECONDS = 0.005
# A reply may exceed the requested size by this much, so that a wrong size still gives a strike and
# a task error fits.
MAX_REPLY_SIZE_RATIO, REPLY_OVERHEAD_BYTES = 2, 16 * 1024


class RequestKind(enum.IntEnum):
    """Requests of one kind take similar times on similar workers."""

    WEIGHTS = 0
    HAND_OFF = 1
    GRADIENT = 2
    ENCODING = 3
    TRANSFER = 4
    AUDIT = 5
    AUDIT_PART = 6


class Resource(enum.Enum):
    """What a sequence of bulk requests occupies, and hand-offs need too."""

    DEVICE = enum.auto()
    UPLINK = enum.auto()
    DOWNLINK = enum.auto()


class RequestCost(NamedTuple):
    """What a request uses of the worker's link and device."""

    kind: RequestKind
    request_size: int = 0
    reply_size: int = 0
    microbatch_count: int = 1


class ComputePeak(NamedTuple):
    """The longest recent wait for a reply that its transfer does not explain."""

    seconds: float
    microbatch_count: int


class LinkRates(NamedTuple):
    """In bytes per second."""

    uplink: float = MIN_BYTES_PER_SECOND
    downlink: float = MIN_BYTES_PER_SECOND

    def apply_minimum(self, minimum: "LinkRates") -> "LinkRates":
        return LinkRates(max(self.uplink, minimum.uplink), max(self.downlink, minimum.downlink))

    def compute_transfer_seconds(self, cost: RequestCost) -> float:
        return cost.request_size / self.downlink + cost.reply_size / self.uplink


MIN_RATES = LinkRates()

_is_shadow_context = ContextVar("is_shadow_context", default=False)
"""Set within `WorkerLink.ignore_delays`. An attempt's coroutines can use the link meanwhile."""


@dataclass
class PendingRequest:
    """A request that the worker has not answered yet."""

    cost: RequestCost
    result: asyncio.Future[Any]
    resource: Resource | None
    rates: LinkRates = MIN_RATES
    """The estimates when the request was made. Later ones cannot extend its deadline."""
    is_shadow: bool = False
    """Whether it belongs to a shadow share."""
    send_time: float = 0.0
    is_abandoned: bool = False

    @property
    def is_task(self) -> bool:
        """Whether an attempt waits for this request itself, as none does for weights."""
        if self.cost.kind in (RequestKind.AUDIT, RequestKind.AUDIT_PART):
            return True
        return self.cost.kind is not RequestKind.WEIGHTS and self.resource is not Resource.DOWNLINK


class WorkerLink:
    """Sends requests to one worker, which answers them in order.

    A request resolves to None instead of raising if the worker fails it, disconnects or is
    abandoned. All of these cost time only, and callers treat them alike.
    """

    def __init__(self, worker_id: int, connection: Connection, declared: Ready) -> None:
        self.worker_id = worker_id
        self.connection = connection
        self.declared = declared
        self.max_share_size = declared.max_share_size
        self.replica_hashes: list[str] = []
        """The worker's replicas, newest first, once it has executed every request sent so far."""
        self.archived_hashes: list[str] = []
        """The older replicas that it keeps as well, until it loses `replica_hashes`."""
        self.is_measured = False
        self.is_draining = False
        self.is_busy = False
        """A shadow share occupies the worker."""
        self.last_share_attempt: int | None = None
        """The last attempt in which it got admitted work or a shadow share."""
        self.last_admitted_attempt = -1
        self.shadow_attempt_count = 0
        """The attempts that opened during its last shadow share."""
        self.was_replaced = False
        """Peers took over its tasks, and it has completed no regularly selected share since."""
        self.last_task_attempt = 0
        """The newest attempt that may have sent the worker a task or an audit."""
        self.share_times = ShareTimes()
        self.strike_time: float | None = None
        """When the worker was told of a new strike."""
        self.planned_uplink = 0.0
        """The uplink for which its last share was sized, or 0 if it has no admitted work."""
        self.min_rates = MIN_RATES
        """A step waits for no slower transfer, whatever the worker's own estimates are."""
        self.is_pause_excused = False
        """Its last unanswered tasks were reassigned before their timeout, which is no failure."""
        self.last_error_code: str | None = None
        self.pending: deque[PendingRequest] = deque()
        self.waited_seconds = 0.0
        """How long the oldest pending request has been the oldest. The pool's timer advances it."""
        self.compute_peaks: dict[RequestKind, ComputePeak] = {}
        self.overheads: dict[RequestKind, float] = {}
        """By kind, the smoothed time for one microbatch that its transfer does not explain."""
        self.allowed_overheads: dict[RequestKind, float] = {}
        self.delay_seconds = 0.0
        """The token bucket of `delays.py`."""
        self.audit_delay_seconds = 0.0
        """Its second bucket, which only lowers the worker's weight in the draw of auditors."""
        self.peer_overheads: dict[RequestKind, float] = {}
        self.peer_round_trip_seconds = 0.0
        self.allowance_seconds = 0.0
        """What remains of a `DeviceBudget` grant. Delays use it up before `delay_seconds` rises."""
        self.downlink = MAX_BYTES_PER_SECOND
        """The rate at which the worker downloads and applies weights, in bytes per second."""
        self.round_trip_seconds = 0.0
        self._ignores_delays = False
        self._deferred: dict[Resource, deque[tuple[Message, type[Message], PendingRequest]]] = {
            resource: deque() for resource in Resource
        }
        self._sampled_kinds: set[RequestKind] = set()
        self._hand_off_seconds_sum = self._hand_off_count = 0.0
        """Both decay with each attempt, not each reply, so that they cover both passes."""
        self._head_start_time = 0.0
        self._head_start_byte_count = 0
        self._latencies = {kind: deque[float](maxlen=LATENCY_SAMPLE_COUNT) for kind in RequestKind}
        """The times from request to reply for one microbatch, without the reply's transfer."""
        self._peak_download_rate = 0.0
        """Unlike `downlink`, it is never optimistic, even if all downloads were short."""
        self._downlinks: deque[float] = deque(maxlen=DOWNLINK_SAMPLE_COUNT)

    @property
    def is_open(self) -> bool:
        return not self.connection.is_closed

    @property
    def is_overdue(self) -> bool:
        return bool(self.pending) and self.pending[0].is_abandoned

    @property
    def is_awaited(self) -> bool:
        """An attempt or a verdict waits for a reply."""
        has_task = any(not task.result.done() for task in self._list_tasks())
        return has_task and (not self.is_busy or self.can_delay_step)

    @property
    def can_delay_step(self) -> bool:
        """The worker has admitted work, or owes an audit or another task of an attempt.

        These wait behind its other requests.
        """
        return self.planned_uplink > 0 or any(
            (task.cost.kind is RequestKind.AUDIT or not task.is_shadow) and not task.result.done()
            for task in self._list_tasks()
        )

    @property
    def has_only_shadow_work(self) -> bool:
        """No step waits for any of its pending requests."""
        return self._ignores_delays and not self.can_delay_step

    @property
    def is_silent(self) -> bool:
        """A request is pending, and not even a keepalive has arrived in its maximum interval."""
        return self.waited_seconds > 2 * TICK_SECONDS and not self.reply_byte_count

    @property
    def uplink(self) -> float:
        """The estimated uplink in bytes per second."""
        estimate = self.connection.receive_bytes_per_second or MAX_BYTES_PER_SECOND
        return min(max(estimate, MIN_BYTES_PER_SECOND), MAX_BYTES_PER_SECOND)

    @property
    def rates(self) -> LinkRates:
        return LinkRates(self.uplink, self.downlink)

    @property
    def latency_seconds(self) -> float:
        """The round trip, download and computation of one microbatch, without queueing."""
        return max(self._estimate_unqueued_latency(RequestKind.HAND_OFF), MIN_LATENCY_SECONDS)

    @property
    def hand_off_seconds(self) -> float:
        """The mean time by which one hand-off has recently delayed the next, or 0 if unknown."""
        return self._hand_off_seconds_sum / max(self._hand_off_count, 1)

    @property
    def gradient_seconds(self) -> float:
        """The computation of one microbatch's weight gradient, or 0 if it is unknown."""
        return self._estimate_unqueued_latency(RequestKind.GRADIENT)

    @property
    def reply_byte_count(self) -> int:
        """The bytes that have arrived since the oldest pending request became the oldest."""
        return self.connection.received_byte_count - self._head_start_byte_count

    @property
    def slice_seconds(self) -> float:
        """How long one bulk request should take."""
        return max(MIN_SLICE_SECONDS, self.latency_seconds)

    @property
    def queued_delta_count(self) -> int:
        requests = (*self.pending, *(item[2] for item in self._deferred[Resource.DOWNLINK]))
        return sum(request.cost.kind is RequestKind.WEIGHTS for request in requests)

    def has_replica(self, replica_hash: str) -> bool:
        hashes = self.replica_hashes
        return replica_hash in hashes or (bool(hashes) and replica_hash in self.archived_hashes)

    def compute_slice_size(self, rate: float) -> int:
        """Return the bytes of one bulk request on a link of `rate` bytes per second."""
        return max(MIN_TIMED_FRAME_BYTES, int(rate * self.slice_seconds))

    def count_slice_microbatches(self) -> int:
        """Return how many microbatches' weight gradients one bulk request computes."""
        seconds, slice_seconds = self.gradient_seconds or math.inf, self.slice_seconds
        return max(1, int(slice_seconds / max(seconds, slice_seconds / MAX_SHARE_SIZE)))

    def compute_transfer_seconds(self, cost: RequestCost) -> float:
        return self.rates.compute_transfer_seconds(cost)

    def compute_backlog_seconds(self) -> float:
        """Return the transfer time of the pending requests and of their replies."""
        deferred = [item[2] for item in self._deferred[Resource.DOWNLINK] if item[2].is_task]
        return sum(self.compute_transfer_seconds(item.cost) for item in (*self.pending, *deferred))

    @contextlib.contextmanager
    def ignore_delays(self, is_busy: bool) -> Iterator[None]:
        """No step waits for the requests of this context, unless `can_delay_step` holds."""
        previous = self.is_busy, self._ignores_delays
        self.is_busy, self._ignores_delays = is_busy, True
        token = _is_shadow_context.set(True)
        try:
            yield
        finally:
            _is_shadow_context.reset(token)
            self.is_busy, self._ignores_delays = previous

    def record_download(self, size: int, start_time: float, was_queued: bool = False) -> None:
        """Record bytes that were sent without a pause, behind other requests if `was_queued`."""
        seconds = asyncio.get_running_loop().time() - start_time
        rate = size / max(seconds, size / MAX_BYTES_PER_SECOND)
        # The time of a short or queued download is mostly latency, so it gives only a lower bound.
        if seconds <= MIN_SLICE_SECONDS + self.round_trip_seconds:
            self._downlinks.append(max(rate, self.downlink))
        elif not was_queued or rate > max(self._downlinks, default=0.0):
            self._downlinks.append(rate)
        self.downlink = max(MIN_BYTES_PER_SECOND, *self._downlinks)
        # A long round trip keeps `downlink` high, so it must not also excuse slow transfers.
        net_rate = size / max(seconds - self.round_trip_seconds, MIN_SLICE_SECONDS)
        self._peak_download_rate = max(self._peak_download_rate, rate, net_rate)

    def send_request(
        self,
        message: Message,
        reply_type: type[Reply],
        cost: RequestCost,
        resource: Resource | None = None,
    ) -> asyncio.Future[Reply | None]:
        """A bulk request names its `resource`, and waits here so that hand-offs overtake it."""
        result = asyncio.get_running_loop().create_future()
        pending = PendingRequest(cost, result, resource, self.rates, _is_shadow_context.get())
        deltas, part_count = self._deferred[Resource.DOWNLINK], 0
        if isinstance(message, Forward | TakeOver | Audit):
            self.last_task_attempt = max(self.last_task_attempt, message.attempt.number)
            part_count = self._count_prerequisites(message.replica_hash)
        if resource is not None:
            self._deferred[resource].append((message, reply_type, pending))
            self._send_deferred(resource)
        elif part_count and not isinstance(message, TakeOver):
            # It waits for its weights here, so that the tasks of older attempts overtake both.
            deltas.insert(part_count, (message, reply_type, pending))
        else:
            for _ in range(part_count):  # The tasks that follow a `TakeOver` must not overtake it.
                self._start_request(*deltas.popleft())
            self._start_request(message, reply_type, pending)
        return pending.result

    def _send_deferred(self, resource: Resource) -> None:
        deferred = self._deferred[resource]
        count = sum(request.resource is resource for request in self.pending) if deferred else 0
        while deferred:
            count += deferred[0][2].resource is resource  # A waiting task is not a bulk request.
            if count > BULK_WINDOW:
                return
            self._start_request(*deferred.popleft())

    def _count_prerequisites(self, replica_hash: str) -> int:
        """Return how many deferred downlink requests must precede a task on `replica_hash`."""
        deferred = enumerate(self._deferred[Resource.DOWNLINK], 1)
        return max(
            (n for n, item in deferred if getattr(item[0], "replica_hash", None) == replica_hash),
            default=0,
        )

    def _list_tasks(self) -> list[PendingRequest]:
        deferred = (item[2] for queue in self._deferred.values() for item in queue)
        return [request for request in (*self.pending, *deferred) if request.is_task]

    def decay_peaks(self) -> None:
        """Lower the peaks that had a new sample. A rare kind of request keeps its deadline."""
        for kind in self._sampled_kinds:
            seconds, microbatch_count = self.compute_peaks[kind]
            self.compute_peaks[kind] = ComputePeak(PEAK_DECAY * seconds, microbatch_count)
        self._sampled_kinds.clear()
        self._hand_off_seconds_sum *= PEAK_DECAY
        self._hand_off_count *= PEAK_DECAY

    def abandon_requests(self) -> None:
        """Resolve every pending task to None. Their replies are ignored when they arrive."""
        for pending in self.pending:
            pending.is_abandoned = True
        for pending in self._list_tasks():
            if not pending.result.done():
                pending.result.set_result(None)
        for resource, deferred in self._deferred.items():
            self._deferred[resource] = deque(item for item in deferred if not item[2].is_task)

    def _start_request(
        self, message: Message, reply_type: type[Message], pending: PendingRequest
    ) -> None:
        if not self.pending:
            self._restart_timers()
        pending.send_time = asyncio.get_running_loop().time()
        self.pending.append(pending)
        max_reply_bytes = MAX_REPLY_SIZE_RATIO * pending.cost.reply_size + REPLY_OVERHEAD_BYTES
        call = self.connection.call(message, reply_type, max_reply_bytes)
        if (attempt := getattr(message, "attempt", None)) and not isinstance(message, Audit):
            get_time, record = asyncio.get_running_loop().time, self.share_times.record_message
            record(attempt.number, get_time())
            call.add_done_callback(lambda _: record(attempt.number, get_time()))
        call.add_done_callback(lambda call: self._finish_request(pending, call))

    def _estimate_unqueued_latency(self, kind: RequestKind) -> float:
        samples = sorted(self._latencies[kind])
        return samples[int(len(samples) * UNQUEUED_FRACTION)] if samples else 0.0

    def _restart_timers(self) -> None:
        self._head_start_time = asyncio.get_running_loop().time()
        self._head_start_byte_count = self.connection.received_byte_count
        self.waited_seconds = 0.0

    def _finish_request(self, pending: PendingRequest, call: asyncio.Future[Any]) -> None:
        if pending is not self.pending[0]:
            # Each reply restarts the deadline, which would then never expire for the oldest.
            self.connection.close("a reply is out of order")
        is_delay = self.can_delay_step or (pending.is_task and not self._ignores_delays)
        seconds = asyncio.get_running_loop().time() - self._head_start_time
        self.audit_delay_seconds += self._compute_audit_delay(pending, seconds)
        self.pending.remove(pending)
        self._restart_timers()
        error = call.exception()
        self.last_error_code = error.code if isinstance(error, RequestError) else None
        if error is None:
            self._record_duration(pending, seconds, call.result().get_payload_size())
        elif isinstance(error, RequestError):
            logger.info("worker %d failed a task: %.200r", self.worker_id, error.detail)
            if error.code in ("old_weights", "hash_mismatch"):
                self.replica_hashes = []
        if not pending.is_abandoned:
            self.is_pause_excused &= error is None
            if is_delay:
                delay_seconds = self._compute_delay(pending, seconds, self.allowed_overheads)
                allowed_seconds = min(delay_seconds, self.allowance_seconds)
                self.allowance_seconds -= allowed_seconds
                self.delay_seconds += delay_seconds - allowed_seconds
        if not pending.result.done():
            pending.result.set_result(call.result() if error is None else None)
        if pending.resource is not None:
            self._send_deferred(pending.resource)

    def _record_duration(self, pending: PendingRequest, seconds: float, payload_size: int) -> None:
        cost = pending.cost
        # Only hand-offs are compressed, and other replies need not report their size.
        reply_size = payload_size if cost.kind is RequestKind.HAND_OFF else cost.reply_size
        total_seconds = self._head_start_time - pending.send_time
        self.round_trip_seconds = min(self.round_trip_seconds, total_seconds)
        latency = total_seconds - reply_size / self.uplink
        if cost.kind is RequestKind.GRADIENT:
            # With these fixed costs included, a small share would make the device look slow.
            latency -= min(latency / 2, self.latency_seconds + cost.request_size / self.downlink)
        if latency > 0:  # Otherwise the uplink's estimate is too low.
            self._latencies[cost.kind].append(latency / cost.microbatch_count)
        overhead = max(0.0, seconds - self.compute_transfer_seconds(cost))
        peak = ComputePeak(overhead, cost.microbatch_count)
        self.compute_peaks[cost.kind] = max(self.compute_peaks.get(cost.kind, peak), peak)
        self._sampled_kinds.add(cost.kind)
        # An abandoned task may have waited for any time.
        if not pending.is_abandoned:
            sample = overhead / cost.microbatch_count
            average = self.overheads.get(cost.kind, sample)
            self.overheads[cost.kind] = average + OVERHEAD_SMOOTHING * (sample - average)
            if cost.kind is RequestKind.HAND_OFF:
                # The round trip of a request that found no queue delays no other request.
                max_seconds = total_seconds - self.latency_seconds
                self._hand_off_seconds_sum += max(0.0, min(seconds, max_seconds))
                self._hand_off_count += cost.microbatch_count

    def predict_delay(self) -> float:
        """Return `delay_seconds` after the queued parts of uploads, at the measured uplink."""
        if not (deferred := self._deferred[Resource.UPLINK]):
            return self.delay_seconds
        size = sum(pending.cost.reply_size for _, _, pending in deferred)
        allowed_seconds = MAX_TRANSFER_RATIO * size / max(self.uplink, self.planned_uplink)
        return self.delay_seconds + max(0.0, size / self.uplink - allowed_seconds)

    def _compute_audit_delay(self, pending: PendingRequest, seconds: float) -> float:
        """Replies come in order, so any late one delays the audits that the worker owes."""
        queue_seconds = self._head_start_time - pending.send_time
        seconds -= max(0.0, self.peer_round_trip_seconds - queue_seconds)
        delay_seconds = self._compute_delay(pending, seconds, self.peer_overheads)
        delays_audit = delay_seconds > 0 and any(
            task.cost.kind is RequestKind.AUDIT and not task.result.done()
            for task in self._list_tasks()
        )
        return delay_seconds if delays_audit and not pending.is_abandoned else 0.0

    def _compute_delay(
        self, pending: PendingRequest, seconds: float, overheads: dict[RequestKind, float]
    ) -> float:
        """Return the part of `seconds` that neither the transfer nor `overheads` explains."""
        cost, rates = pending.cost, pending.rates.apply_minimum(self.min_rates)
        uplink = max(self.uplink, self.planned_uplink or rates.uplink)
        # An estimate that no download has confirmed can be far too high.
        downlink = min(rates.downlink, self._peak_download_rate or math.inf)
        transfer_seconds = LinkRates(uplink, downlink).compute_transfer_seconds(cost)
        overhead = overheads.get(cost.kind, math.inf) * cost.microbatch_count
        return max(0.0, seconds - MAX_TRANSFER_RATIO * transfer_seconds - overhead)
