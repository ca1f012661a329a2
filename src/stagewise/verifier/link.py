"""The verifier's end of one worker's connection: requests in flight, and how long they take."""

import asyncio
import enum
import logging
from collections import deque
from dataclasses import dataclass
from typing import Any

from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES
from stagewise.protocol.worker import Ready, WeightsDelta
from stagewise.transport.connection import Connection, Reply
from stagewise.verifier.reliability import Reliability

logger = logging.getLogger(__name__)

# Links above this rate count as equal: the estimate is noise there, and the link is no bottleneck.
MAX_UPLINK_BYTES_PER_SECOND = 125e6
OVERHEAD_SMOOTHING = 0.1
PEAK_DECAY = 0.8
LATENCY_SAMPLE_COUNT = 32
DELTA_SAMPLE_COUNT = 3
# Shorter latencies count as equal: they are scheduling noise.
MIN_LATENCY_SECONDS = 0.005


class RequestKind(enum.IntEnum):
    """Requests of one kind take similar times on similar workers."""

    WEIGHTS = 0
    HAND_OFF = 1
    UPLOAD = 2
    SECOND_OPINION = 3


@dataclass
class PendingRequest:
    """A request that the worker has not answered yet."""

    kind: RequestKind
    transfer_size: int
    """The bytes of the larger of request and reply."""
    microbatch_count: int
    result: asyncio.Future[Any]
    is_delta: bool
    start_hand_off_seconds: float
    """The link's `hand_off_seconds` when the request was sent."""


class WorkerLink:
    """Sends requests to one worker, which answers them in order.

    A request resolves to None instead of raising if the worker fails it, disconnects or is
    abandoned. All of these cost time only, and callers treat them alike.
    """

    def __init__(
        self, worker_id: int, connection: Connection, declared: Ready, reliability: Reliability
    ) -> None:
        self.worker_id = worker_id
        self.connection = connection
        self.declared = declared
        self.reliability = reliability
        self.replica_hash: str | None = None
        """The worker's committed replica, once it has executed every request sent so far."""
        self.provisional_hash: str | None = None
        """The replica of a prepared step, which the worker has besides."""
        self.is_measured = False
        self.is_draining = False
        self.is_busy = False
        """A download or a shadow share occupies the worker."""
        self.pending: deque[PendingRequest] = deque()
        self.waited_seconds = 0.0
        """How long the oldest pending request has been the oldest. The pool's timer advances it."""
        self.hand_off_seconds = 0.0
        """The total time for which a hand-off task was the oldest request, by the same timer."""
        self.upload_seconds = 0.0
        """The part of `waited_seconds` since the first bytes of an upload arrived."""
        self.peak_seconds: dict[RequestKind, float] = {}
        """By kind, the longest recent wait for one reply."""
        self.overhead_seconds = 0.0
        """The smoothed time of a hand-off task that its transfer does not explain."""
        self._sampled_kinds: set[RequestKind] = set()
        self._head_start_time = 0.0
        self._head_start_byte_count = 0
        self._latencies: deque[float] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        self._delta_durations: deque[float] = deque(maxlen=DELTA_SAMPLE_COUNT)

    @property
    def is_open(self) -> bool:
        return not self.connection.is_closed

    @property
    def uplink(self) -> float:
        """The estimated uplink in bytes per second."""
        estimate = self.connection.receive_bytes_per_second or MAX_UPLINK_BYTES_PER_SECOND
        return min(estimate, MAX_UPLINK_BYTES_PER_SECOND)

    @property
    def latency_seconds(self) -> float:
        """The round trip, download and computation of one microbatch, without queueing."""
        lower_quartile = (
            sorted(self._latencies)[len(self._latencies) // 4] if self._latencies else 0
        )
        return max(lower_quartile, MIN_LATENCY_SECONDS)

    @property
    def delta_seconds(self) -> float | None:
        """The time to download and apply one weight delta. It measures the downlink."""
        return min(self._delta_durations, default=None)

    @property
    def reply_byte_count(self) -> int:
        """The bytes that have arrived since the oldest pending request became the oldest."""
        return self.connection.received_byte_count - self._head_start_byte_count

    @property
    def is_uploading(self) -> bool:
        """The oldest request is an upload, and more bytes have arrived than keepalives explain."""
        is_upload = bool(self.pending) and self.pending[0].kind is RequestKind.UPLOAD
        return is_upload and self.reply_byte_count >= MIN_TIMED_FRAME_BYTES

    def record_latency(self, seconds: float, reply_size: int, microbatch_count: int) -> None:
        """Record the duration of a task that was sent while no other request was pending."""
        self._latencies.append((seconds - reply_size / self.uplink) / microbatch_count)

    def send_request(
        self,
        message: Message,
        reply_type: type[Reply],
        kind: RequestKind,
        transfer_size: int,
        microbatch_count: int = 1,
    ) -> asyncio.Future[Reply | None]:
        loop = asyncio.get_running_loop()
        if not self.pending:
            self._restart_timers()
        pending = PendingRequest(
            kind,
            transfer_size,
            microbatch_count,
            loop.create_future(),
            isinstance(message, WeightsDelta),
            self.hand_off_seconds,
        )
        self.pending.append(pending)
        call = self.connection.call(message, reply_type)
        call.add_done_callback(lambda call: self._finish_request(pending, call))
        return pending.result

    def decay_peaks(self) -> None:
        """Lower the peaks that had a new sample. A rare kind of request keeps its deadline."""
        for kind in self._sampled_kinds:
            self.peak_seconds[kind] *= PEAK_DECAY
        self._sampled_kinds.clear()

    def abandon_requests(self) -> None:
        """Resolve every pending request to None. Their replies are ignored when they arrive."""
        for pending in self.pending:
            if not pending.result.done():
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
        if error is None:
            self._record_duration(pending, seconds)
        elif isinstance(error, RequestError):
            logger.info("worker %d failed a task: %.200r", self.worker_id, error.detail)
            if error.code in ("old_weights", "hash_mismatch"):
                self.replica_hash = self.provisional_hash = None
        if not pending.result.done():
            pending.result.set_result(call.result() if error is None else None)

    def _record_duration(self, pending: PendingRequest, seconds: float) -> None:
        self.peak_seconds[pending.kind] = max(self.peak_seconds.get(pending.kind, 0.0), seconds)
        self._sampled_kinds.add(pending.kind)
        if pending.is_delta:
            self._delta_durations.append(seconds)
        # An abandoned task already counts in `reliability`, and may have waited for any time.
        if pending.kind is RequestKind.HAND_OFF and not pending.result.done():
            overhead = max(0.0, seconds - pending.transfer_size / self.uplink)
            self.overhead_seconds += OVERHEAD_SMOOTHING * (overhead - self.overhead_seconds)
