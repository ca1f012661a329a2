"""Decides when a worker is late. Peers then take over its tasks, and it gets a failure.

A worker is late if one reply exceeds its deadline, or if its delays add up while it meets every
deadline. Each attempt drains a little of that sum, plus whatever most workers were delayed.
"""

import asyncio
import functools
import logging

from stagewise.config import RunConfig
from stagewise.detection.worker_states import Outcome
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.timing import DEADLINE_RATIO

logger = logging.getLogger(__name__)

TIMER_SECONDS = 0.05
MIN_GRACE_SECONDS = 0.25
MIN_DELAY_SUM_SECONDS, DELAY_SUM_FLOW_FRACTION = 0.75, 0.5
DRAIN_STEP_FRACTION = 0.002
"""48 workers that take turns at this rate lengthen a step by a tenth."""
SHARED_DELAY_RATIO = 4
"""An overloaded verifier or network delays everyone, and some this many times as much."""
# The wait before a stall is reported. It grows with the time of a pass.
MIN_STALL_SECONDS, MAX_STALL_SECONDS = 1.0, 3.0
# A worker that is this many times over its allowed time, and this long, is unresponsive.
UNRESPONSIVE_RATIO = 13
MIN_UNRESPONSIVE_SECONDS = 10.0
# The first samples of a link have no rate to derive a deadline from, and no step waits for them.
MAX_MEASUREMENT_SECONDS = 120.0


class Deadlines:
    """Time is counted in timer ticks, so a pause of the verifier makes no worker late."""

    def __init__(self, config: RunConfig, pool: WorkerPool) -> None:
        self._pool = pool
        self._timeout_seconds = config.scheduling.task_timeout_seconds

    async def enforce_deadlines(self) -> None:
        """Abandon late workers, and disconnect unresponsive ones, until cancelled."""
        while True:
            await asyncio.sleep(TIMER_SECONDS)
            are_overheads_current, late_ids = False, set[int]()
            for link in list(self._pool.links.values()):
                if link.pending and not link.pending[0].is_held:
                    link.waited_seconds += TIMER_SECONDS
                    if link.predict_delay() > MIN_DELAY_SUM_SECONDS:
                        self._check_delay_sum(link)
                    if link.waited_seconds > MIN_GRACE_SECONDS:
                        if not are_overheads_current:  # The update reads all workers.
                            self._pool.update_typical_overheads()
                            are_overheads_current = True
                        if self._check_deadline(link):
                            late_ids.add(link.worker_id)
                    self._check_blocked_audits(link)
            self._pool.outages.withdraw_backoffs(late_ids)

    def drain_delays(self) -> None:
        """Call it once for each attempt."""
        step_seconds = self._pool.flow_seconds / self._pool.capacity.depth
        seconds = DRAIN_STEP_FRACTION * step_seconds + self._compute_shared_delay()
        for link in self._pool.links.values():
            link.timing.delay_seconds = max(0.0, link.timing.delay_seconds - seconds)

    def find_stall_cause(self) -> str | None:
        """Return a cause if an attempt waits for late workers that nobody can replace."""
        pass_seconds = self._pool.typical_overheads.max_pass_seconds
        stall_seconds = min(MIN_STALL_SECONDS + pass_seconds, MAX_STALL_SECONDS)
        links = self._pool.links.values()
        slow = [link for link in links if link.waited_seconds > stall_seconds]
        late = [
            link
            for link in slow
            if link.is_awaited and link.waited_seconds > self.compute_deadline(link)
        ]
        if not late:
            return None
        waits = [link.waited_seconds for link in slow if link in late or not link.has_new_bytes]
        cause = f"{len(waits)} of {len(links)} workers have not answered for {min(waits):.0f} s"
        idle_count = sum(not link.pending for link in links)
        return f"{cause}, and {idle_count} had no request to answer" if idle_count else cause

    def compute_deadline(self, link: WorkerLink) -> float:
        """Return the seconds that the oldest request may take."""
        allowed_seconds = link.compute_allowed_seconds()
        # A replacement costs a peer one more upload, so it does not pay after a shorter wait.
        upload_seconds = self._pool.capacity.upload_budget_seconds
        grace_seconds = max(MIN_GRACE_SECONDS, allowed_seconds / DEADLINE_RATIO, upload_seconds)
        return allowed_seconds + min(grace_seconds, self._timeout_seconds)

    def _compute_shared_delay(self) -> float:
        """It follows from the highest delay that a hostile third cannot raise."""
        delays = sorted(link.timing.delay_seconds for link in self._pool.selection.links.values())
        return SHARED_DELAY_RATIO * delays[max(0, 2 * len(delays) // 3 - 1)] if delays else 0.0

    def _check_delay_sum(self, link: WorkerLink) -> None:
        """The limit follows the time of a flow, so it applies only once one has been measured."""
        pool, seconds = self._pool, link.predict_delay()
        limit = max(MIN_DELAY_SUM_SECONDS, DELAY_SUM_FLOW_FRACTION * pool.flow_seconds)
        if (
            pool.flow_seconds > 0
            and seconds > limit + self._compute_shared_delay()
            and link.is_awaited
            and pool.can_replace(link)
        ):
            logger.info("worker %d is late: its delays add up to %.2f s", link.worker_id, seconds)
            self._abandon_link(link, can_pause=False)

    def _check_deadline(self, link: WorkerLink) -> bool:
        """Return whether the oldest request is past its deadline."""
        waited_seconds, allowed_seconds = link.waited_seconds, link.compute_allowed_seconds()
        if waited_seconds <= allowed_seconds:  # Both limits below are longer.
            return False
        deadline = self.compute_deadline(link)
        unresponsive_seconds = max(UNRESPONSIVE_RATIO * allowed_seconds, MIN_UNRESPONSIVE_SECONDS)
        limit = max(unresponsive_seconds, deadline + self._timeout_seconds)
        if not (link.is_measured and link.replica_hashes):
            limit = max(limit, MAX_MEASUREMENT_SECONDS)
        # The slowest device may run all its requests as one batch.
        microbatch_count = sum(request.cost.microbatch_count for request in link.pending)
        limit += microbatch_count * self._pool.typical_overheads.max_pass_seconds
        if waited_seconds > limit:
            link.connection.close(f"no reply to a task for {waited_seconds:.0f} s")
        elif (
            waited_seconds > deadline
            and link.is_awaited
            and self._pool.can_replace(link, is_unresponsive=waited_seconds > unresponsive_seconds)
        ):
            kind = link.pending[0].cost.kind.name
            logger.info("worker %d is late: %s after %.2f s", link.worker_id, kind, waited_seconds)
            self._abandon_link(link, can_pause=True)
        return waited_seconds > deadline

    def _check_blocked_audits(self, link: WorkerLink) -> None:
        """A link sample or a probe may take as long as its uplink needs, so it gives no failure."""
        pool, request = self._pool, link.pending[0] if link.pending else None
        if request is None or request.has_deadline or request.is_abandoned:
            return
        if not request.cost.reply_size or pool.is_active(link):
            return
        seconds = link.predict_test_seconds() - link.waited_seconds
        if seconds > self._timeout_seconds and link.is_awaited and pool.can_replace(link):
            link.abandon_requests()

    def _abandon_link(self, link: WorkerLink, can_pause: bool) -> None:
        """Peers take over at once. Only the replies show a pause or a slower link."""
        detector, worker_id = self._pool.detector, link.worker_id
        record = detector.get_record(worker_id)
        # In a backoff, the excuse would also end the backoff of the earlier failure.
        has_excuse = record.is_verified and record.backoff_end <= detector.attempt_number
        planned, records = link.timing.deadline_speed, list[object]()
        uplink = max(planned.uplink, link.pending[0].uplink)
        downlink = max(planned.downlink, link.pending[0].downlink)
        self._pool.deactivate_link(link)

        def apply_excuse(outcome: Outcome) -> bool:
            if not records:  # The failure is not confirmed yet.
                self._pool.confirm_blame(lambda: records and apply_excuse(outcome))
            is_current = detector.get_record(worker_id) in records
            return is_current and detector.apply_event(worker_id, outcome)

        def report_reply(is_oldest: bool, delay_seconds: float) -> bool:
            ratio = max(uplink / link.timing.uplink, downlink / link.timing.downlink)
            if ratio > DEADLINE_RATIO:
                return apply_excuse(Outcome.SLOWDOWN)
            is_pause = can_pause and is_oldest and delay_seconds <= self._timeout_seconds
            return is_pause and apply_excuse(Outcome.PAUSE)

        if has_excuse:
            self._pool.confirm_blame(lambda: records.append(detector.get_record(worker_id)))
            for index, request in enumerate(link.pending):
                request.report_pause = functools.partial(report_reply, index == 0)
