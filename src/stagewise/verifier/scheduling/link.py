"""The verifier's end of one worker's connection: requests in flight, and how long they take."""

import asyncio
import enum
import logging
import statistics
from collections import deque
from dataclasses import dataclass
from typing import Any, NamedTuple

from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES
from stagewise.protocol.worker import Ready
from stagewise.transport.connection import TICK_SECONDS, Connection, Reply

logger = logging.getLogger(__name__)

# Links above this rate count as equal: the estimate is noise there, and the link is no bottleneck.
MAX_BYTES_PER_SECOND = 125e6
OVERHEAD_SMOOTHING = 0.1
PEAK_DECAY = 0.8
LATENCY_SAMPLE_COUNT = 32
DOWNLINK_SAMPLE_COUNT = 3
# Shorter latencies count as equal: they are scheduling noise.
MIN_LATENCY_SECONDS = 0.005


class RequestKind(enum.IntEnum):
    """Requests of one kind take similar times on similar workers."""

    WEIGHTS = 0
    HAND_OFF = 1
    UPLOAD = 2
    CHALLENGE = 3
    AUDIT = 4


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


@dataclass
class PendingRequest:
    """A request that the worker has not answered yet."""

    cost: RequestCost
    result: asyncio.Future[Any]
    start_hand_off_seconds: float
    """The link's `hand_off_seconds` when the request was sent."""
    is_abandoned: bool = False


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
        self.is_measured = False
        self.is_draining = False
        self.is_busy = False
        """A shadow share occupies the worker."""
        self.last_share_attempt: int | None = None
        """The last attempt in which it got admitted work or a shadow share."""
        self.last_error_code: str | None = None
        self.pending: deque[PendingRequest] = deque()
        self.waited_seconds = 0.0
        """How long the oldest pending request has been the oldest. The pool's timer advances it."""
        self.hand_off_seconds = 0.0
        """The total time for which a hand-off task was the oldest request, by the same timer."""
        self.upload_seconds = 0.0
        """The part of `waited_seconds` since the first bytes of an upload arrived."""
        self.compute_peaks: dict[RequestKind, ComputePeak] = {}
        self.overhead_seconds = 0.0
        """The smoothed time of a hand-off task that its transfer does not explain."""
        self.downlink = MAX_BYTES_PER_SECOND
        """The rate at which the worker downloads and applies weights, in bytes per second."""
        self._sampled_kinds: set[RequestKind] = set()
        self._head_start_time = 0.0
        self._head_start_byte_count = 0
        self._latencies: deque[float] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        self._downlinks: deque[float] = deque(maxlen=DOWNLINK_SAMPLE_COUNT)

    @property
    def is_open(self) -> bool:
        return not self.connection.is_closed

    @property
    def is_overdue(self) -> bool:
        return bool(self.pending) and self.pending[0].is_abandoned

    @property
    def is_silent(self) -> bool:
        """A request is pending, and not even a keepalive has arrived in its maximum interval."""
        return self.waited_seconds > 2 * TICK_SECONDS and not self.reply_byte_count

    @property
    def uplink(self) -> float:
        """The estimated uplink in bytes per second."""
        estimate = self.connection.receive_bytes_per_second or MAX_BYTES_PER_SECOND
        return min(estimate, MAX_BYTES_PER_SECOND)

    @property
    def latency_seconds(self) -> float:
        """The round trip, download and computation of one microbatch, without queueing."""
        lower_quartile = (
            sorted(self._latencies)[len(self._latencies) // 4] if self._latencies else 0
        )
        return max(lower_quartile, MIN_LATENCY_SECONDS)

    @property
    def reply_byte_count(self) -> int:
        """The bytes that have arrived since the oldest pending request became the oldest."""
        return self.connection.received_byte_count - self._head_start_byte_count

    @property
    def is_uploading(self) -> bool:
        """The oldest request is an upload, and more bytes have arrived than keepalives explain."""
        is_upload = bool(self.pending) and self.pending[0].cost.kind is RequestKind.UPLOAD
        return is_upload and self.reply_byte_count >= MIN_TIMED_FRAME_BYTES

    def compute_transfer_seconds(self, cost: RequestCost) -> float:
        return cost.request_size / self.downlink + cost.reply_size / self.uplink

    def record_latency(self, seconds: float, reply_size: int, microbatch_count: int) -> None:
        """Record the duration of a task that was sent while no other request was pending."""
        self._latencies.append((seconds - reply_size / self.uplink) / microbatch_count)

    def send_request(
        self, message: Message, reply_type: type[Reply], cost: RequestCost
    ) -> asyncio.Future[Reply | None]:
        if not self.pending:
            self._restart_timers()
        result = asyncio.get_running_loop().create_future()
        pending = PendingRequest(cost, result, self.hand_off_seconds)
        self.pending.append(pending)
        call = self.connection.call(message, reply_type)
        call.add_done_callback(lambda call: self._finish_request(pending, call))
        return result

    def decay_peaks(self) -> None:
        """Lower the peaks that had a new sample. A rare kind of request keeps its deadline."""
        for kind in self._sampled_kinds:
            seconds, microbatch_count = self.compute_peaks[kind]
            self.compute_peaks[kind] = ComputePeak(PEAK_DECAY * seconds, microbatch_count)
        self._sampled_kinds.clear()

    def abandon_requests(self) -> None:
        """Resolve every pending task to None. Their replies are ignored when they arrive."""
        for pending in self.pending:
            pending.is_abandoned = True
            if pending.cost.kind is not RequestKind.WEIGHTS and not pending.result.done():
                pending.result.set_result(None)

    def _restart_timers(self) -> None:
        self._head_start_time = asyncio.get_running_loop().time()
        self._head_start_byte_count = self.connection.received_byte_count
        self.waited_seconds = self.upload_seconds = 0.0

    def _finish_request(self, pending: PendingRequest, call: asyncio.Future[Any]) -> None:
        if pending is not self.pending[0]:
            # Each reply restarts the deadline, which would then never expire for the oldest.
            self.connection.close("a reply is out of order")
        self.pending.remove(pending)
        seconds = asyncio.get_running_loop().time() - self._head_start_time
        self._restart_timers()
        error = call.exception()
        self.last_error_code = error.code if isinstance(error, RequestError) else None
        if error is None:
            self._record_duration(pending, seconds)
        elif isinstance(error, RequestError):
            logger.info("worker %d failed a task: %.200r", self.worker_id, error.detail)
            if error.code in ("old_weights", "hash_mismatch"):
                self.replica_hashes = []
        if not pending.result.done():
            pending.result.set_result(call.result() if error is None else None)

    def _record_duration(self, pending: PendingRequest, seconds: float) -> None:
        cost = pending.cost
        if cost.kind is RequestKind.WEIGHTS and cost.request_size:
            min_seconds = cost.request_size / MAX_BYTES_PER_SECOND
            transfer_seconds = max(seconds - self.latency_seconds, min_seconds)
            self._downlinks.append(cost.request_size / transfer_seconds)
            self.downlink = statistics.median_high(self._downlinks)
        overhead = max(0.0, seconds - self.compute_transfer_seconds(cost))
        peak = ComputePeak(overhead, cost.microbatch_count)
        self.compute_peaks[cost.kind] = max(self.compute_peaks.get(cost.kind, peak), peak)
        self._sampled_kinds.add(cost.kind)
        # An abandoned task already counts as a failure, and may have waited for any time.
        if cost.kind is RequestKind.HAND_OFF and not pending.is_abandoned:
            self.overhead_seconds += OVERHEAD_SMOOTHING * (overhead - self.overhead_seconds)
