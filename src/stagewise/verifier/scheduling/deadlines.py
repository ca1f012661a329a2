"""Decides when a worker is late. Lateness costs the worker its share, and never gives a strike.

At a request's *deadline*, peers take over. At its *timeout*, which is `task_timeout_seconds` after
its expected duration and never earlier than the deadline, the worker also gets a failure.
"""

import asyncio
import logging
import statistics
from typing import NamedTuple

from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.verifier.scheduling.delays import MIN_BUCKET_SECONDS, PauseBudget, compute_max_delay
from stagewise.verifier.scheduling.link import RequestCost, RequestKind, WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool

logger = logging.getLogger(__name__)

TIMER_SECONDS = 0.05
MIN_GRACE_SECONDS = 0.25
# The wait before a stall is reported. It grows with the time of a pass.
MIN_STALL_SECONDS, MAX_STALL_SECONDS = 1.0, 3.0
# A worker that is this many times over its deadline, and at least this long, is unresponsive.
UNRESPONSIVE_DEADLINE_RATIO = 8
MIN_UNRESPONSIVE_SECONDS = 10.0
# The first samples of a link have no rate to derive a deadline from, and no step waits for them.
MAX_MEASUREMENT_SECONDS = 120.0
# The slowest device that must stay connected. A pass of a 7B stage takes it 83 s.
MIN_FLOPS_PER_SECOND = 5e9
# A worker controls its own measurements, so they extend its deadlines by at most this ratio.
MAX_SLOWNESS_RATIO = 2
# The most work of a large stage for each microbatch of a request, in forward passes. Earlier
# requests of the same kind can have had less: a challenge of one microbatch has none.
MAX_PASS_COUNTS = {
    RequestKind.HAND_OFF: 3,
    RequestKind.GRADIENT: 5,  # A challenge has the work of an audit, and samples the upload too.
    RequestKind.AUDIT: 4,
    RequestKind.ENCODING: 8,
}
# These kinds also encode, sample or perturb all parameters, whatever the number of tokens. That
# takes as long as a hand-off of this many tokens, and no device does it below this rate.
PARAMETER_WORK_KINDS = (RequestKind.GRADIENT, RequestKind.AUDIT, RequestKind.ENCODING)
PARAMETER_WORK_TOKEN_COUNT = 4096
MIN_PARAMETERS_PER_SECOND = 5e7


class _Limits(NamedTuple):
    """The seconds for which a request may be the oldest of its link."""

    deadline: float
    timeout: float
    unresponsive: float
    grace: float
    """The part of `deadline` that the expected duration does not explain."""


class Deadlines:
    """Time is counted in timer ticks, so a pause of the verifier makes no worker late."""

    def __init__(self, config: RunConfig, layout: StageLayout, pool: WorkerPool) -> None:
        self._pool = pool
        self._timeout_seconds = config.scheduling.task_timeout_seconds
        self._pause_budget = PauseBudget(self._timeout_seconds, config.model.stage_count)
        pass_flops = 2 * layout.parameter_count * config.model.sequence_length
        self._max_pass_seconds = pass_flops / MIN_FLOPS_PER_SECOND
        self._max_parameter_work_seconds = layout.parameter_count / MIN_PARAMETERS_PER_SECOND
        self._parameter_work_ratio = PARAMETER_WORK_TOKEN_COUNT / config.model.sequence_length

    async def enforce_deadlines(self) -> None:
        """Abandon late workers, and disconnect unresponsive ones, until cancelled."""
        while True:
            await asyncio.sleep(TIMER_SECONDS)
            self._pool.device_budget.accrue_time(self._pool.links.keys(), TIMER_SECONDS)
            for link in list(self._pool.links.values()):
                if link.pending:
                    link.waited_seconds += TIMER_SECONDS
                    if link.predict_delay() > MIN_BUCKET_SECONDS:
                        self._check_delay(link)
                    if link.waited_seconds > MIN_GRACE_SECONDS:
                        self._check_deadline(link)

    def find_stall_cause(self) -> str | None:
        """Return a cause if an attempt waits for late workers that nobody can replace."""
        stall_seconds = min(MIN_STALL_SECONDS + self._max_pass_seconds, MAX_STALL_SECONDS)
        links = self._pool.links.values()
        slow = [link for link in links if link.waited_seconds > stall_seconds]
        late = [
            link
            for link in slow
            if link.is_awaited and link.waited_seconds > self.compute_deadline(link)
        ]
        if not late:
            return None
        waits = [link.waited_seconds for link in slow if link in late or not link.reply_byte_count]
        cause = f"{len(waits)} of {len(links)} workers have not answered for {min(waits):.0f} s"
        idle_count = sum(not link.pending for link in links)
        return f"{cause}, and {idle_count} had no request to answer" if idle_count else cause

    def compute_deadline(self, link: WorkerLink) -> float:
        """Return the seconds that the oldest request may take, given its cost and the peers."""
        return self._compute_limits(link).deadline

    def _compute_limits(self, link: WorkerLink) -> _Limits:
        cost, rates = link.pending[0].cost, link.pending[0].rates
        if link.can_delay_step:
            rates = rates.apply_minimum(link.min_rates)
        expected_seconds = self._estimate_compute_seconds(link, cost)
        expected_seconds += rates.compute_transfer_seconds(cost)
        base_grace = min(self._timeout_seconds, max(MIN_GRACE_SECONDS, expected_seconds))
        unresponsive = UNRESPONSIVE_DEADLINE_RATIO * (1.5 * expected_seconds + base_grace)
        if cost.kind in PARAMETER_WORK_KINDS:
            latencies = (peer.latency_seconds for peer in self._pool.links.values())
            seconds = self._parameter_work_ratio * max(latencies)
            expected_seconds += min(seconds, self._max_parameter_work_seconds)
        # A replacement costs a peer one more upload, so it does not pay after a shorter wait.
        upload_seconds = self._pool.capacity.upload_budget_seconds
        grace = max(
            MIN_GRACE_SECONDS, expected_seconds, self._max_parameter_work_seconds, upload_seconds
        )
        grace = min(grace, self._timeout_seconds)
        timeout = 1.5 * expected_seconds + self._timeout_seconds
        unresponsive = max(unresponsive, MIN_UNRESPONSIVE_SECONDS)
        deadline, allowance = 1.5 * expected_seconds + grace, link.allowance_seconds
        return _Limits(deadline + allowance, timeout + allowance, unresponsive, grace)

    def _estimate_compute_seconds(self, link: WorkerLink, cost: RequestCost) -> float:
        """Scale the peers' time to the size of the request, and allow for a slower device."""
        estimates = {
            peer: _predict_compute_seconds(peer, cost)
            for peer in self._pool.links.values()
            if cost.kind in peer.compute_peaks
        }
        if not estimates:
            return 2 * self._timeout_seconds + cost.microbatch_count * self._max_pass_seconds
        median = statistics.median_low(estimates.values())
        return min(max(estimates.get(link, median), median), MAX_SLOWNESS_RATIO * median)

    def _check_delay(self, link: WorkerLink) -> None:
        """Each reply can meet its deadline while their sum delays the steps."""
        pool, seconds = self._pool, link.predict_delay()
        if (
            seconds > compute_max_delay(pool.selected.values(), pool.flow_seconds)
            and link.is_awaited
            and pool.can_replace(link)
        ):
            logger.info("worker %d is late: its delays add up to %.2f s", link.worker_id, seconds)
            self._replace_worker(link, seconds, is_timeout=seconds > self._timeout_seconds)

    def _check_deadline(self, link: WorkerLink) -> None:
        limits, waited_seconds = self._compute_limits(link), link.waited_seconds
        is_timeout = waited_seconds > limits.timeout
        if is_timeout and link.is_overdue and link.is_pause_excused:
            self._pool.deactivate_link(link)
        limit = max(limits.unresponsive, limits.timeout)
        if not (link.is_measured and link.replica_hashes):
            limit = max(limit, MAX_MEASUREMENT_SECONDS)
        # The slowest device may run all its requests as one batch. That covers parameter work too.
        microbatch_count = sum(request.cost.microbatch_count for request in link.pending)
        if waited_seconds > limit + microbatch_count * self._max_pass_seconds:
            link.connection.close(f"no reply to a task for {waited_seconds:.0f} s")
        elif (
            waited_seconds > limits.deadline
            and link.is_awaited
            and self._pool.can_replace(link, is_unresponsive=waited_seconds > limits.unresponsive)
        ):
            kind = link.pending[0].cost.kind.name
            logger.info("worker %d is late: %s after %.2f s", link.worker_id, kind, waited_seconds)
            seconds = waited_seconds - limits.deadline + limits.grace
            self._replace_worker(link, seconds + link.delay_seconds, is_timeout)

    def _replace_worker(self, link: WorkerLink, delay_seconds: float, is_timeout: bool) -> None:
        if link.has_only_shadow_work:
            # No step waits for this request. `deactivate_link` also resets the earlier delays.
            delay_seconds = link.delay_seconds
        is_excused = not is_timeout and self._pause_budget.charge_pause(
            link.worker_id, delay_seconds, len(self._pool.links)
        )
        if is_excused and self._pool.is_active(link):
            # Its late results are discarded, so only a shadow share can show that they are wrong.
            self._pool.detector.require_retest(link.worker_id)
        self._pool.deactivate_link(link, is_excused)


def _predict_compute_seconds(link: WorkerLink, cost: RequestCost) -> float:
    peak, overheads = link.compute_peaks[cost.kind], link.overheads
    # The overhead of a transfer is the round trip.
    pass_seconds = overheads.get(RequestKind.HAND_OFF, 0) - overheads.get(RequestKind.TRANSFER, 0)
    return max(
        peak.seconds * max(1, cost.microbatch_count / peak.microbatch_count),
        pass_seconds * MAX_PASS_COUNTS.get(cost.kind, 0) * cost.microbatch_count,
    )
