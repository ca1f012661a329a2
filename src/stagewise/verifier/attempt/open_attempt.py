"""All that a verifier holds for one attempt at one stage, from its `Plan` to its ledger record."""

import asyncio
import dataclasses
from collections import Counter

from stagewise.protocol.trusted import Direction, FlowReport, Plan, ReduceReport
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.baseline_probe import widen_outdated_baselines
from stagewise.verifier.attempt.flow import Flow, Inbox, Sender
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.attempt.shadow_shares import MAX_SOURCE_COUNT, ShadowSources
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.tasks import StageTasks
from stagewise.verifier.attempt.upload_requests import MIN_EARLY_UPLOAD_FRACTION
from stagewise.verifier.attempt.work_items import list_observations


class OpenAttempt:
    """Connects the parts of an attempt."""

    def __init__(self, plan: Plan, tasks: StageTasks, inbox: Inbox, send: Sender) -> None:
        self._plan = plan
        self.tasks = tasks
        self.shares = Shares(tasks, tasks.pool.begin_attempt())
        self.auditors = Auditors(tasks)
        self.reduction = Reduction(self.shares, self.auditors)
        self.flow = Flow(plan, self.shares, self.reduction.upload_requests, inbox, send)
        tasks.pool.upload_budget.add_attempt(plan.attempt)
        self._has_updated_baselines = False
        self._flow_end_time = 0.0

    async def run_flow(self) -> FlowReport:
        """Run and seal both passes. Then start the uploads and the audits."""
        loop, pool = asyncio.get_running_loop(), self.tasks.pool
        start_time = loop.time()
        report = await self.flow.run()
        self._flow_end_time = loop.time()
        pool.flow_seconds = self._flow_end_time - start_time
        pool.capacity.compression_ratio = self.tasks.get_compression_ratio()
        if self.flow.first_arrival_time is not None:
            pool.capacity.lead_times.append(self.flow.first_arrival_time - start_time)
        min_count = MIN_EARLY_UPLOAD_FRACTION * len(self._plan.sample_ids)
        self.reduction.begin_collection(
            list(report.hops), self.flow.held_out, len(report.hops) >= min_count
        )
        return report

    async def run_round(self, admitted: list[int]) -> ReduceReport:
        if not self.reduction.admitted:
            spare_seconds = asyncio.get_running_loop().time() - self._flow_end_time
            self.tasks.pool.capacity.spare_times.append(spare_seconds)
        return await self.reduction.run_round(admitted)

    def release_uploads(self) -> None:
        """Call it once no further round can follow."""
        for audit in self.reduction.accepted:
            audit.encoded = dataclasses.replace(audit.encoded, payload=memoryview(b""))
        self.tasks.pool.upload_budget.release_attempt(self._plan.attempt)

    async def find_problem(self, timeout_seconds: float) -> str | None:
        """End the attempt. Return why results failed, or None if only the model can be at fault."""
        is_complete = await self.reduction.finish_audits(timeout_seconds)
        self.reduction.cancel()
        if problem := self.auditors.problem or self.flow.problem:
            return problem
        if not is_complete:
            return "their audits did not finish"
        if await widen_outdated_baselines(self.shares, self.auditors):
            return "the baseline of the statistics was outdated, and its thresholds are now wider"
        return self.auditors.problem

    def update_baselines(self, clean: list[int]) -> ShadowSources | None:
        """Fold the microbatches that passed everywhere into the detector, at most once.

        An outlier counts once peers have reproduced it. Otherwise the baselines would never learn
        a minority of the data, which would drift away from them until it is dropped.
        """
        accepted = self.reduction.accepted
        confirmed = {work for audit in accepted for work in audit.share}
        work_items = [self.shares.work_items[index] for index in clean]
        work_items = [work for work in work_items if work in confirmed or not work.is_flagged]
        if self._has_updated_baselines or not work_items:
            return None
        self._has_updated_baselines = True
        self.tasks.pool.detector.end_attempt(
            self.tasks.inspector,
            list_observations(work_items, Direction.FORWARD),
            list_observations(work_items, Direction.BACKWARD),
            list({audit.link: audit.claim_log_norm for audit in accepted}.values()),
        )
        return self.create_shadow_sources([work.microbatch for work in work_items])

    def create_shadow_sources(self, microbatches: list[int]) -> ShadowSources:
        generator = self.tasks.host.random
        work_items = [self.shares.work_items[index] for index in microbatches]
        cases = [case for audit in self.reduction.accepted for case in audit.list_cases()]
        return ShadowSources(
            generator.sample(work_items, min(MAX_SOURCE_COUNT, len(work_items))),
            generator.sample(cases, min(1, len(cases))),
            len(self._plan.sample_ids) / len(self.shares.active.initial_links),
        )

    def count_contributions(self) -> Counter[int]:
        """Return, by worker ID, the admitted microbatches that contain its bytes."""
        work_items = (self.shares.work_items[index] for index in self.reduction.admitted)
        return Counter(worker_id for work in work_items for worker_id in work.worker_ids)

    def count_audits(self) -> dict[int, int]:
        """Return, by worker ID, the microbatches that it repeated and the step relies on.

        An auditor that was evicted after the last round stays, so the ledger refuses the commit.
        """
        is_evicted, counts = self.tasks.pool.detector.is_evicted, self.auditors.credited_counts
        auditor_ids = self.reduction.auditor_ids
        return {key: counts[key] for key in counts if key in auditor_ids or not is_evicted(key)}

    def close(self) -> None:
        self.reduction.cancel()
        self.release_uploads()
        self.tasks.pool.end_attempt(self.shares.active)
