"""Measures for how long each resource of a stage is busy in one step. For display only."""

import asyncio
import math
import statistics
from collections import Counter, defaultdict

from stagewise.protocol.status import ResourceName, StageUsage
from stagewise.verifier.scheduling.link import Request, WorkerLink
from stagewise.verifier.scheduling.pacing import Load, sum_loads
from stagewise.verifier.scheduling.timing import RequestKind

PERIOD_STEP_COUNT = 4
AUDIT_KINDS = (RequestKind.AUDIT, RequestKind.UPLOAD_AUDIT)


class UsageMeter:
    """Observes every answered request of a stage."""

    def __init__(self) -> None:
        self.usage: StageUsage | None = None
        """Of the last complete period."""
        self._utilization_time: float | None = None
        self._period_end_time: float | None = None
        self._start_period()
        self._start_step()

    def record_reply(
        self, link: WorkerLink, request: Request, reply_size: int, service_seconds: float
    ) -> None:
        """The request was the worker's oldest for `service_seconds`."""
        cost, load, timing = request.cost, request.load, link.timing
        self._byte_counts[cost.kind in AUDIT_KINDS] += cost.request_size + reply_size
        self._pass_counts[cost.kind in AUDIT_KINDS] += cost.count_passes()
        if not (request.has_deadline or link.is_awaited):
            return
        seconds = asyncio.get_running_loop().time() - request.send_time - timing.round_trip_seconds
        # A busy verifier lowers the estimates of all downlinks, but not their peak rates.
        if seconds > 0:
            timing.peak_task_rate = max(timing.peak_task_rate, cost.request_size / seconds)
        download_seconds = cost.request_size / (timing.peak_task_rate or math.inf)
        load = load._replace(downlink=min(load.downlink, download_seconds))
        self._loads[link.worker_id] = sum_loads([self._loads[link.worker_id], load])
        self._waits[link.worker_id] += max(0.0, min(service_seconds, seconds) - sum(load))
        self._download_seconds[link.worker_id] += load.downlink

    def record_verifier_utilization(self, utilization: float) -> None:
        """It applies to the time since the previous call."""
        now = asyncio.get_running_loop().time()
        self._busy_seconds += utilization * (now - (self._utilization_time or now))
        self._utilization_time = now

    def record_step(self, prepare_seconds: float, backup_seconds: float = 0.0) -> None:
        """The work of refused attempts counts toward the next step, as their time does."""
        self._optimizer_seconds += prepare_seconds - backup_seconds
        self._backup_seconds += backup_seconds
        # The active workers change within a period, and an inactive one does not measure the link.
        if self._waits:
            self._wait_seconds += statistics.median(map(self._compute_wait_seconds, self._waits))
        self._start_step()
        self._step_count += 1
        if self._step_count < PERIOD_STEP_COUNT or not (loads := self._loads.values()):
            return
        totals: dict[ResourceName, float] = {
            "worker_uplink": max(load.uplink for load in loads),
            "worker_downlink": max(load.downlink for load in loads),
            "worker_device": max(load.device for load in loads),
        }
        # The verifier's own measurement tells whether it or its workers have caused the waits.
        verifier_seconds = self._busy_seconds
        if self._wait_seconds < max(totals.values()):
            verifier_seconds = min(verifier_seconds, self._wait_seconds)
        totals |= {
            "worker_delay": max(0.0, self._wait_seconds - verifier_seconds),
            "verifier_throughput": verifier_seconds,
            "optimizer": self._optimizer_seconds,
            "backup": self._backup_seconds,
        }
        start_time, self._period_end_time = self._period_end_time, asyncio.get_running_loop().time()
        self.usage = StageUsage(
            {name: seconds / self._step_count for name, seconds in totals.items()},
            self._byte_counts[True] / max(1, self._byte_counts.total()),
            self._pass_counts[True] / max(1, self._pass_counts.total()),
            0.0 if start_time is None else (self._period_end_time - start_time) / self._step_count,
        )
        self._start_period()

    def _compute_wait_seconds(self, worker_id: int) -> float:
        """If a worker mostly waits, the verifier has also limited its peak download rate."""
        wait_seconds, download_seconds = self._waits[worker_id], self._download_seconds[worker_id]
        return wait_seconds + download_seconds * (wait_seconds > download_seconds)

    def _start_step(self) -> None:
        self._waits = defaultdict[int, float](float)
        """By worker ID, the time that neither its own resources nor its round trip explain."""
        self._download_seconds = defaultdict[int, float](float)

    def _start_period(self) -> None:
        self._step_count, self._optimizer_seconds, self._backup_seconds = 0, 0.0, 0.0
        self._wait_seconds = self._busy_seconds = 0.0
        """Of the median worker, and of the verifier's processor or link."""
        self._loads = defaultdict[int, Load](Load)
        self._byte_counts, self._pass_counts = Counter[bool](), Counter[bool]()
        """Both by whether the request is an audit."""
