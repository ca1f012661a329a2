"""Measures how long one worker's requests take, and predicts the duration of the next.

A request takes the time of its transfers, plus an *overhead*: the round trip and the computation.
The stage's typical overhead comes from all its workers. What a worker regularly needs beyond that
is its *slowness*, which the scheduler plans with. What it needs beyond the plan is *delay*.
"""

import asyncio
import enum
import math
import statistics
from collections import deque
from collections.abc import Collection, Mapping
from typing import NamedTuple

from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES
from stagewise.protocol.worker import BACKWARD_PASS_COUNT, ENCODING_PASS_COUNT
from stagewise.transport.connection import Connection
from stagewise.verifier.scheduling.pacing import Load, sum_loads

# Links above this rate count as equal: the estimate is noise there, and the link is no bottleneck.
MAX_BYTES_PER_SECOND = 125e6
MIN_BYTES_PER_SECOND = 100.0
# Shorter latencies count as equal: they are scheduling noise.
MIN_LATENCY_SECONDS = 0.005
# Shorter bulk requests gain nothing in the queue model, and cost the verifier processor time.
MIN_SLICE_SECONDS = 0.04
MAX_SLICE_RATIO = 2
"""Relative to a round trip and a forward pass."""
MAX_PART_COUNT = 128
"""Of one transfer. A busy verifier measures low rates, and more parts would make it busier."""
DEADLINE_RATIO = 1.5
"""A request may take this multiple of its predicted duration."""
PEAK_DECAY = 0.8
SLOWNESS_SAMPLE_COUNT = 5
SLOWNESS_DECAY = 0.99
"""In each attempt, for the kinds of request in which no probe shows a slow worker's recovery."""
# Under overlapped steps, nearly every request waits behind another.
LATENCY_SAMPLE_COUNT, UNQUEUED_FRACTION = 128, 1 / 32
DOWNLINK_SAMPLE_COUNT = 3
MIN_SPARE_FRACTION = 0.25
"""Of a step, for the audits. If they take longer, no later attempt opens."""
STEP_SAMPLE_COUNT = 8
"""Overlapped steps commit in bursts, so their mean needs several."""


class RequestKind(enum.IntEnum):
    """Requests of one kind have similar overheads on similar workers."""

    WEIGHTS = enum.auto()
    TRANSFER = enum.auto()
    FORWARD = enum.auto()
    BACKWARD = enum.auto()
    UPLOAD = enum.auto()
    REPETITION = enum.auto()
    """`TakeOver` and `AddGradient`."""
    AUDIT = enum.auto()
    UPLOAD_AUDIT = enum.auto()


HAND_OFF_KINDS = (RequestKind.FORWARD, RequestKind.BACKWARD)
AUDIT_KINDS = (RequestKind.AUDIT, RequestKind.UPLOAD_AUDIT)
SHARE_KINDS = (*HAND_OFF_KINDS, RequestKind.UPLOAD)
PASS_COUNTS = {
    RequestKind.WEIGHTS: (ENCODING_PASS_COUNT, 0),
    RequestKind.TRANSFER: (0, 0),
    RequestKind.FORWARD: (0, 1),
    RequestKind.BACKWARD: (0, BACKWARD_PASS_COUNT),
    RequestKind.UPLOAD: (ENCODING_PASS_COUNT, 0),
    RequestKind.REPETITION: (0, BACKWARD_PASS_COUNT),
    RequestKind.AUDIT: (0, BACKWARD_PASS_COUNT),
    RequestKind.UPLOAD_AUDIT: (ENCODING_PASS_COUNT, BACKWARD_PASS_COUNT),
}
"""The computation of a request and of each of its microbatches, in forward passes."""


class RequestCost(NamedTuple):
    """What a request uses of the worker's link and device."""

    kind: RequestKind
    request_size: int = 0
    reply_size: int = 0
    microbatch_count: int = 1
    reused_pass_count: int = 0

    def count_passes(self) -> int:
        fixed_pass_count, pass_count = PASS_COUNTS[self.kind]
        return fixed_pass_count + self.microbatch_count * pass_count - self.reused_pass_count


class Peak(NamedTuple):
    """The longest recent overhead of one kind of request."""

    seconds: float
    microbatch_count: int


class Speed(NamedTuple):
    """The estimates for one worker at one time. Rates are in bytes per second."""

    uplink: float
    downlink: float
    slowness: Mapping[RequestKind, float]
    """In seconds for one microbatch."""

    def compute_transfer_seconds(self, cost: RequestCost) -> float:
        return cost.request_size / self.downlink + cost.reply_size / self.uplink

    def predict_seconds(self, cost: RequestCost) -> float:
        """Return the duration without the typical overhead, which is the same for all workers."""
        slowness_seconds = self.slowness.get(cost.kind, 0.0) * cost.microbatch_count
        return self.compute_transfer_seconds(cost) + slowness_seconds

    def sum_slowness(self, kinds: Collection[RequestKind]) -> float:
        return sum(self.slowness.get(kind, 0.0) for kind in kinds)

    def compute_allowed_slowness(self, kind: RequestKind, microbatch_count: int = 1) -> float:
        """Return the slowness that a deadline grants to a request of `kind`."""
        # The reply to a delta or a part can leave together with that of a task.
        task_kinds = HAND_OFF_KINDS if kind in (RequestKind.WEIGHTS, RequestKind.TRANSFER) else ()
        return microbatch_count * self.slowness.get(kind, 0.0) + self.sum_slowness(task_kinds)


class TypicalOverheads:
    """The median of the peaks of a stage's workers, which a hostile third cannot set."""

    def __init__(self, base_seconds: float, max_pass_seconds: float) -> None:
        """The arguments bound the overhead of a kind of request that has no sample yet."""
        self._base_seconds = base_seconds
        self.max_pass_seconds = max_pass_seconds
        self._peaks: dict[RequestKind, Peak] = {}
        self.pass_seconds = 0.0
        """The median of the declared times. No deadline depends on it."""
        self.compression_ratio = 1.0
        """The size of the last flow's results, relative to their uncompressed size."""
        self.delta_cost = RequestCost(RequestKind.TRANSFER)
        self.step_seconds = math.inf
        """The mean time between the last commits. No deadline depends on it."""
        self._commit_times = deque[float](maxlen=STEP_SAMPLE_COUNT + 1)

    def record_commit(self, delta_size: int) -> None:
        self.delta_cost = RequestCost(RequestKind.WEIGHTS, delta_size)
        (times := self._commit_times).append(asyncio.get_running_loop().time())
        if times[-1] > times[0]:
            self.step_seconds = (times[-1] - times[0]) / (len(times) - 1)

    def update_peaks(self, timings: Collection["LinkTiming"]) -> None:
        declared = [item.declared_pass_seconds for item in timings]
        self.pass_seconds = statistics.median_low(declared or [0.0])
        for kind in RequestKind:
            if peaks := sorted(item.peaks[kind] for item in timings if kind in item.peaks):
                self._peaks[kind] = peaks[(len(peaks) - 1) // 2]

    def predict_seconds(self, cost: RequestCost) -> float:
        if (peak := self._peaks.get(cost.kind)) is None:
            return self._base_seconds + cost.microbatch_count * self.max_pass_seconds
        return peak.seconds * max(1, cost.microbatch_count / peak.microbatch_count)


class LinkTiming:
    """The measurements of one connection."""

    def __init__(self, connection: Connection, typical: TypicalOverheads) -> None:
        self._connection = connection
        self._typical = typical
        self.downlink = MAX_BYTES_PER_SECOND
        """The rate at which the worker downloads and applies weights, in bytes per second."""
        self.round_trip_seconds = self.declared_pass_seconds = 0.0
        self.peak_task_rate = 0.0
        """A lower bound on the downlink, which only `UsageMeter` uses."""
        self.peaks: dict[RequestKind, Peak] = {}
        self.planned_speed: Speed | None = None
        """By which its work was sized. Later measurements cannot extend its deadlines."""
        self.delay_seconds = 0.0
        """The sum of the delays for which an attempt has waited. `Deadlines` drains it."""
        self.max_excess_seconds = 0.0
        """The largest sample of slowness since the start of the last probe."""
        self.audit_delay_seconds = 0.0
        """A moving mean, for one microbatch, of the time that neither link nor device explains."""
        self.link_sample_seconds = 0.0
        """The planned time of the unanswered link sample, behind which any task would wait."""
        self._sampled_kinds: set[RequestKind] = set()
        self._slowness_samples: dict[RequestKind, list[float]] = {}
        self._slowness: dict[RequestKind, float] = {}
        """Replaced at each change, because every `Speed` shares it."""
        self._hand_off_seconds_sum = self._hand_off_count = 0.0
        """Both decay with each attempt, not each reply, so that they cover both passes."""
        self._latencies = deque[float](maxlen=LATENCY_SAMPLE_COUNT)
        """The times from request to reply for one hand-off, without the reply's transfer."""
        self._peak_download_rate = 0.0
        """Unlike `downlink`, it is never optimistic, even if all downloads were short."""
        self._net_downlink = 0.0
        """The same since the worker last declared its rate. No deadline depends on it."""
        self._downlinks = deque[float](maxlen=DOWNLINK_SAMPLE_COUNT)
        self._declared_downlink = math.inf
        self._max_declared_downlink = 0.0
        """Since the start of the newest attempt."""

    @property
    def uplink(self) -> float:
        """The estimated uplink in bytes per second."""
        estimate = self._connection.receive_bytes_per_second or MAX_BYTES_PER_SECOND
        return min(max(estimate, MIN_BYTES_PER_SECOND), MAX_BYTES_PER_SECOND)

    @property
    def speed(self) -> Speed:
        return Speed(self.uplink, self.downlink, self._slowness)

    @property
    def deadline_speed(self) -> Speed:
        """The one that deadlines follow. Unlike `speed`, the worker cannot steer it in a task."""
        return self.planned_speed or self.speed

    @property
    def max_downlink(self) -> float:
        """The highest rate by which a new request can have been planned, or its auditor drawn."""
        return max(self.deadline_speed.downlink, self.downlink, self._max_declared_downlink)

    @property
    def latency_seconds(self) -> float:
        """The round trip, download and computation of one microbatch, without queueing."""
        samples = sorted(self._latencies) or [0.0]
        return max(samples[int(len(samples) * UNQUEUED_FRACTION)], MIN_LATENCY_SECONDS)

    @property
    def hand_off_seconds(self) -> float:
        """The mean time by which one hand-off has recently delayed the next, or 0 if unknown."""
        return self._hand_off_seconds_sum / max(self._hand_off_count, 1)

    def compute_slice_size(self, rate: float) -> int:
        """Return the bytes of a bulk request that takes one round trip at `rate` bytes a second."""
        # Behind long parts, every hand-off has a high latency, which must not lengthen the next.
        max_seconds = MAX_SLICE_RATIO * (self.round_trip_seconds + self._typical.pass_seconds)
        seconds = max(MIN_SLICE_SECONDS, min(self.latency_seconds, max_seconds))
        return max(MIN_TIMED_FRAME_BYTES, int(rate * seconds))

    def compute_part_size(self, rate: float, total_size: int) -> int:
        """Like `compute_slice_size`, for a transfer of `total_size` bytes."""
        return max(self.compute_slice_size(rate), -(-total_size // MAX_PART_COUNT))

    def predict_load(self, cost: RequestCost, max_uplink: float = math.inf) -> Load:
        kind, count, typical = cost.kind, cost.microbatch_count, self._typical
        reply_size = cost.reply_size * (typical.compression_ratio if kind in HAND_OFF_KINDS else 1)
        # Unlike the net rate, `downlink` can include the round trip of a download.
        downlink = min(DEADLINE_RATIO * self.downlink, max(self.downlink, self._net_downlink))
        return Load(
            cost.request_size / downlink,
            cost.count_passes() * typical.pass_seconds + count * self._slowness.get(kind, 0.0),
            reply_size / min(self.uplink, max_uplink),
        )

    def predict_delta_slowness(self) -> float:
        """Return by how long each delta delays the later requests, relative to a peer."""
        seconds = self._count_delta_parts() * self._slowness.get(RequestKind.TRANSFER, 0.0)
        return seconds + self._slowness.get(RequestKind.WEIGHTS, 0.0)

    def compute_allowed_delta_slowness(self) -> float:
        """Return the slowness that the deadlines of a delta grant, now or after the next plan."""
        part_count = self._count_delta_parts()
        return max(
            part_count * speed.compute_allowed_slowness(RequestKind.TRANSFER)
            + speed.compute_allowed_slowness(RequestKind.WEIGHTS)
            for speed in (self.speed, self.deadline_speed)
        )

    def predict_drain_seconds(self, backlog: Load, share_load: Load) -> float:
        """Return the time for `backlog`, while a share and a delta overtake it in each step."""
        typical = self._typical
        step_load = sum_loads([share_load, self.predict_load(typical.delta_cost)])
        return max(
            max(queued + added, queued / max(1 - added / typical.step_seconds, MIN_SPARE_FRACTION))
            for queued, added in zip(backlog, step_load, strict=True)
        )

    def compute_allowed_seconds(
        self,
        cost: RequestCost,
        min_uplink: float = 0.0,
        min_downlink: float = 0.0,
        uses_device: bool = True,
    ) -> float:
        """Return how long a request may be the worker's oldest before it causes a delay."""
        uplink, downlink, slowness = self.deadline_speed
        slowness = slowness if uses_device else {}
        # An estimate that no download has confirmed can be far too high.
        downlink = min(max(downlink, min_downlink), self._peak_download_rate or math.inf)
        speed = Speed(max(uplink, min_uplink), downlink, slowness)
        seconds = speed.compute_transfer_seconds(cost) + self._typical.predict_seconds(cost)
        seconds += speed.compute_allowed_slowness(cost.kind, cost.microbatch_count)
        return DEADLINE_RATIO * seconds

    def inherit_history(self, previous: "LinkTiming") -> None:
        """A reconnection must not reset what the worker has cost."""
        self.delay_seconds = previous.delay_seconds
        self.audit_delay_seconds = previous.audit_delay_seconds
        self._slowness_samples, self._slowness = previous._slowness_samples, previous._slowness

    def decay_samples(self) -> None:
        """Call it once for each attempt. A rare kind of request keeps its peak."""
        for kind in self._sampled_kinds:
            seconds, microbatch_count = self.peaks[kind]
            self.peaks[kind] = Peak(PEAK_DECAY * seconds, microbatch_count)
        self._sampled_kinds.clear()
        self._hand_off_seconds_sum *= PEAK_DECAY
        self._hand_off_count *= PEAK_DECAY
        self.audit_delay_seconds *= SLOWNESS_DECAY
        self._max_declared_downlink = 0.0
        self._slowness = {
            kind: item if kind in SHARE_KINDS else SLOWNESS_DECAY * item
            for kind, item in self._slowness.items()
        }

    def set_declared_downlink(self, bytes_per_second: float) -> None:
        """A lie gains nothing: a low rate reduces its work, and a high one its deadlines."""
        rate = min(max(bytes_per_second, MIN_BYTES_PER_SECOND), MAX_BYTES_PER_SECOND)
        self.downlink = self._net_downlink = self._declared_downlink = rate
        self._max_declared_downlink = max(self._max_declared_downlink, rate)
        if self._peak_download_rate:  # A first peak could extend a deadline.
            self._peak_download_rate = max(self._peak_download_rate, rate)
        self._downlinks.clear()
        self._downlinks.append(rate)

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
        self._net_downlink = max(self._net_downlink, rate, net_rate)

    def record_reply(
        self,
        cost: RequestCost,
        service_seconds: float,
        total_seconds: float,
        payload_size: int,
        max_downlink: float = 0.0,
    ) -> None:
        """The request was the oldest for `service_seconds`, and sent `total_seconds` ago.

        `max_downlink` is the value of that property when the request was made.
        """
        kind, count = cost.kind, cost.microbatch_count
        self.round_trip_seconds = min(self.round_trip_seconds, total_seconds)
        overhead = max(0.0, service_seconds - self.speed.compute_transfer_seconds(cost))
        peak = Peak(overhead, count)
        self.peaks[kind] = max(self.peaks.get(kind, peak), peak)
        self._sampled_kinds.add(kind)
        self._record_slowness(
            kind, max(0.0, overhead - self._typical.predict_seconds(cost)) / count
        )
        if kind in AUDIT_KINDS:
            busy_seconds = min(service_seconds, total_seconds - self.round_trip_seconds)
            load = self.predict_load(cost)
            # The worker can declare the higher rate again before the next draw of auditors.
            if max_downlink > DEADLINE_RATIO * self._declared_downlink:
                load = load._replace(downlink=min(load.downlink, cost.request_size / max_downlink))
            delay = max(0.0, busy_seconds - sum(load)) / count
            self.audit_delay_seconds += (1 - PEAK_DECAY) * (delay - self.audit_delay_seconds)
        if kind not in HAND_OFF_KINDS:
            return
        if (latency := total_seconds - payload_size / self.uplink) > 0:
            self._latencies.append(latency / count)  # Otherwise the uplink's estimate is too low.
        # The round trip of a request that found no queue delays no other request.
        max_seconds = total_seconds - self.latency_seconds
        self._hand_off_seconds_sum += max(0.0, min(service_seconds, max_seconds))
        self._hand_off_count += count

    def record_probe(self) -> None:
        """Its replies can arrive together, so that one of them has the time of all."""
        seconds = self.max_excess_seconds / len(SHARE_KINDS)
        for kind in SHARE_KINDS:
            samples = self._slowness_samples.get(kind, [0.0])
            estimate = max(seconds, samples[-1])
            self._slowness_samples[kind] = [estimate] * SLOWNESS_SAMPLE_COUNT
            self._slowness = self._slowness | {kind: estimate}

    def _count_delta_parts(self) -> int:
        """Return the number of `TRANSFER` requests that precede a delta's `WEIGHTS` request."""
        size = self._typical.delta_cost.request_size
        return max(0, size - 1) // self.compute_part_size(self.downlink, size)

    def _record_slowness(self, kind: RequestKind, seconds: float) -> None:
        """The median ignores a pause of the worker's process."""
        self.max_excess_seconds = max(self.max_excess_seconds, seconds)
        samples = [*self._slowness_samples.get(kind, [0.0]), seconds][-SLOWNESS_SAMPLE_COUNT:]
        self._slowness_samples[kind] = samples
        if (median := statistics.median_low(samples)) != self._slowness.get(kind, 0.0):
            self._slowness = self._slowness | {kind: median}
