"""Tells the reload of the stages after a rollback or a change of settings from a stall. Pure."""

from collections.abc import Sequence
from typing import NamedTuple

from stagewise.protocol.records import Record
from stagewise.protocol.status import LOADING_CAUSE, Stall
from stagewise.protocol.trusted import StageReport

REJOIN_SECONDS = 15.0
"""A reload disconnects the workers. For this long, their absence is no fault."""


class AppliedChange(NamedTuple):
    """A confirmed record after which the stages may restart."""

    record: Record
    attempt_count: int
    monotonic_time: float

    def are_workers_rejoining(self, now: float) -> bool:
        return now < self.monotonic_time + REJOIN_SECONDS

    def explains_stalls(
        self,
        stalls: Sequence[Stall],
        reports: Sequence[StageReport | None],
        attempt_count: int,
        now: float,
    ) -> bool:
        """Return whether the run waits only for the effects of this change."""
        stalled = [
            None if item.stage_index is None else reports[item.stage_index] for item in stalls
        ]
        return attempt_count == self.attempt_count and all(
            report is not None and self._explains_report(report, now) for report in stalled
        )

    def _explains_report(self, report: StageReport, now: float) -> bool:
        if not report.is_loaded:
            return report.stall_cause == LOADING_CAUSE
        states = [worker.state for worker in report.workers if worker.state != "offline"]
        awaits_downloads = "downloading" in states and len(states) >= report.required_worker_count
        return awaits_downloads or self.are_workers_rejoining(now)
