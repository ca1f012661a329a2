"""All that a verifier holds for one attempt at one stage, from its `Plan` to its ledger record."""

import asyncio
from collections import Counter
from collections.abc import Container

from stagewise.protocol.trusted import Direction, FlowReport, Plan
from stagewise.verifier.attempt.baseline_probe import widen_outdated_baselines
from stagewise.verifier.attempt.early_uploads import MIN_EARLY_UPLOAD_FRACTION
from stagewise.verifier.attempt.flow import Flow, Inbox, Sender
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.audits.gross_results import prepare_tests
from stagewise.verifier.scheduling.replica_feed import Replica
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import list_observations


class OpenAttempt:
    """Connects the parts of an attempt."""

    def __init__(
        self, plan: Plan, tasks: StageTasks, replica: Replica, inbox: Inbox, send: Sender
    ) -> None:
        self._plan = plan
        self.tasks = tasks
        self.inspection = Inspection(tasks, replica)
        prepare_tests(tasks, replica)
        self.shares = Shares(tasks, tasks.pool.begin_attempt())
        self.auditors = Auditors(tasks)
        self.reduction = Reduction(self.shares, self.auditors, self.inspection)
        self.flow = Flow(plan, self.shares, self.inspection, self.reduction, inbox, send)
        tasks.pool.upload_budget.add_attempt(plan.attempt)
        self._has_updated_baselines = False

    async def run_flow(self) -> FlowReport:
        """Run and seal both passes. Then start the uploads and the audits."""
        loop, pool = asyncio.get_running_loop(), self.tasks.pool
        start_time = loop.time()
        report = await self.flow.run()
        pool.flow_seconds = loop.time() - start_time
        pool.typical_overheads.compression_ratio = self.tasks.get_compression_ratio()
        if self.flow.first_arrival_time is not None:
            pool.capacity.lead_times.append(self.flow.first_arrival_time - start_time)
        passed = [self.shares.work_items[index] for index in report.hops]
        min_count = MIN_EARLY_UPLOAD_FRACTION * len(self._plan.sample_ids)
        self.reduction.begin_collection(passed, self.flow.held_out, len(passed) >= min_count)
        return report

    def release_uploads(self) -> None:
        """Call it once no further round can follow."""
        for check in self.reduction.uploads.list_accepted():
            check.upload.payload = memoryview(b"")
        self.tasks.pool.upload_budget.release_attempt(self._plan.attempt)

    async def find_problem(self, tainted: Container[int]) -> str | None:
        """Return why results of a refused attempt failed, or None if only the model is at fault."""
        if problem := self.auditors.problem or self.flow.problem:
            return problem
        untainted = [work for key, work in self.shares.work_items.items() if key not in tainted]
        if await widen_outdated_baselines(self.auditors, self.inspection, untainted):
            return "the baseline of the statistics was outdated, and its thresholds are now wider"
        return self.auditors.problem

    def has_baseline_violation(self, tainted: Container[int]) -> bool:
        return any(
            result.flag.is_waivable
            for key, work in self.shares.work_items.items()
            for result in work.results.values()
            if result.flag and key not in tainted
        )

    def update_baselines(self, clean: list[int]) -> None:
        """Fold the microbatches that are confirmed everywhere into the detector, at most once.

        That includes outliers. Otherwise the baselines would never learn a minority of the data,
        which would drift away from them until it is dropped.
        """
        if self._has_updated_baselines or not clean:
            return
        self._has_updated_baselines = True
        work_items = [self.shares.work_items[index] for index in clean]
        self.tasks.pool.detector.end_attempt(
            self.inspection.inspector,
            list_observations(work_items, Direction.FORWARD),
            list_observations(work_items, Direction.BACKWARD),
        )

    def count_contributions(self) -> Counter[int]:
        """Return, by worker ID, the admitted microbatches that contain its bytes."""
        return Counter(key for work in self.reduction.admitted for key in work.worker_ids)

    def close(self) -> None:
        accepted = self.reduction.uploads.list_accepted()
        self.shares.record_outcomes(check.link.worker_id for check in accepted)
        self.reduction.cancel_tasks()
        self.release_uploads()
        self.tasks.pool.end_attempt(self.shares.active)
