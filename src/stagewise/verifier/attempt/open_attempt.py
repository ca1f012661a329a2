"""All that a verifier holds for one attempt at one stage, from its `Plan` to its ledger record."""

import asyncio
import contextlib
import dataclasses
import math
from collections import Counter
from collections.abc import Callable, Iterable

import msgspec

from stagewise.protocol.paths import AuditPaths, PathReport
from stagewise.protocol.trusted import Direction, FlowReport, Plan, ReduceReport
from stagewise.verifier.attempt.audit_cases import MAX_GROUP_SIZE, AuditCase
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.baseline_probe import list_violations, widen_outdated_baselines
from stagewise.verifier.attempt.flow import Flow, Inbox, Sender
from stagewise.verifier.attempt.path_audit import PathAudit
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.attempt.shadow_shares import MAX_SOURCE_COUNT, ShadowSources
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.tasks import StageTasks
from stagewise.verifier.attempt.upload_requests import MIN_EARLY_UPLOAD_FRACTION
from stagewise.verifier.attempt.work_items import (
    WorkItem,
    list_observations,
    select_confirmed_operands,
)
from stagewise.verifier.scheduling.routing import MAX_SHARE_RATIO


class OpenAttempt:
    """Connects the parts of an attempt."""

    def __init__(self, plan: Plan, tasks: StageTasks, inbox: Inbox, send: Sender) -> None:
        self._plan = plan
        self.tasks = tasks
        self.shares = Shares(tasks, tasks.pool.begin_attempt())
        self.auditors = Auditors(tasks)
        self.reduction = Reduction(self.shares, self.auditors)
        self.path_audit = PathAudit(self.shares, self.auditors)
        self.flow = Flow(plan, self.shares, self.reduction.upload_requests, inbox, send)
        tasks.pool.upload_budget.add_attempt(plan.attempt)
        self.passed: list[int] = []
        """The microbatches that passed both seals of this stage."""
        self._has_updated_baselines = False
        self._has_requested_sources = self._has_requested_violations = False
        self._are_audits_complete: bool | None = None
        """None until a refusal has ended the audits."""
        self._audited_prefix_lengths: dict[int, int] = {}
        """Of the last `AuditPaths`, unless it had a timeout."""
        self._flow_end_time = 0.0

    async def run_flow(self) -> FlowReport:
        """Run and seal both passes. Then start the uploads and the audits."""
        loop, pool = asyncio.get_running_loop(), self.tasks.pool
        start_time = loop.time()
        report = await self.flow.run()
        self.passed = list(report.hops)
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

    async def run_round(
        self, admitted: list[int], needs_sources: Callable[[], bool]
    ) -> ReduceReport:
        """`needs_sources` returns whether shadow shares need an audit of whole paths."""
        if not self.reduction.admitted:
            spare_seconds = asyncio.get_running_loop().time() - self._flow_end_time
            self.tasks.pool.capacity.spare_times.append(spare_seconds)
        await self.reduction.run_round(admitted)
        passes = self._list_required_operands()
        if not self._has_requested_violations:
            self._has_requested_violations = True
            passes += self._list_violations()
        prefix_lengths = self.path_audit.compute_prefix_lengths(passes)
        source_count = 0
        if not self._has_requested_sources and needs_sources():
            self._has_requested_sources = True
            source_count = self._compute_source_count()
        report = await self.reduction.create_report(not (prefix_lengths or source_count))
        return msgspec.structs.replace(
            report,
            requested_prefix_lengths=prefix_lengths,
            requested_source_count=source_count,
            are_results_confirmed=self.path_audit.are_results_confirmed(admitted),
        )

    async def audit_paths(
        self, request: AuditPaths, timeout_seconds: float, has_sources: bool
    ) -> PathReport:
        timeout = timeout_seconds if request.has_timeout else None
        if request.is_refused:
            await self._finish_audits(timeout)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self.path_audit.audit_prefixes(request.prefix_lengths)
        self._audited_prefix_lengths = {} if request.has_timeout else request.prefix_lengths
        passes = self._list_required_operands()
        for direction in Direction:
            # These are the candidates of the baseline probe, and of `create_fallback_sources`.
            work_items = list_violations(self.shares, direction)
            if not has_sources:
                work_items += [
                    work
                    for work in self.shares.work_items.values()
                    if direction is Direction.FORWARD or direction in work.results
                ]
            passes += [(work, direction) for work in work_items[:MAX_GROUP_SIZE]]
        prefix_lengths = self.path_audit.compute_prefix_lengths(passes)
        return PathReport(self.path_audit.list_confirmed(), prefix_lengths)

    def settle_penalties(self, prefix_lengths: dict[int, int]) -> None:
        self.path_audit.confirm_prefixes(prefix_lengths)
        self.tasks.violations.settle_violations(self._are_operands_audited)
        self.tasks.blame.settle_penalties()
        self.auditors.discard_unproven_refutations()
        self.reduction.settle_postponed_shares()

    def list_excused_violations(self) -> list[int]:
        """Return the value of `Settled.excused_violations`."""
        refuted_ids = {key: self.path_audit.collect_refuted_ids(key) for key in Direction}
        return [
            work.microbatch
            for work, direction in self._list_violations()
            if direction not in work.confirmed_operands
            or work.results[direction].worker_id in refuted_ids[direction]
        ]

    def has_failed_results(self) -> bool:
        work_items = self.shares.work_items.values()
        return bool(self._list_violations()) or any(work.is_refuted for work in work_items)

    def _list_violations(self) -> list[tuple[WorkItem, Direction]]:
        return [(work, key) for key in Direction for work in list_violations(self.shares, key)]

    def _are_operands_audited(self, work: WorkItem, direction: Direction) -> bool:
        [length] = self.path_audit.compute_prefix_lengths([(work, direction)]).values()
        return length <= self._audited_prefix_lengths.get(work.microbatch, 0)

    def _list_required_operands(self) -> list[tuple[WorkItem, Direction]]:
        return self.tasks.blame.list_required_operands() + self.reduction.list_required_operands()

    async def _finish_audits(self, timeout_seconds: float | None) -> None:
        if self._are_audits_complete is None:
            self._are_audits_complete = await self.reduction.finish_audits(timeout_seconds)
            self.reduction.cancel()

    def release_uploads(self) -> None:
        """Call it once no further round can follow."""
        for audit in self.reduction.accepted:
            audit.release_upload()
        self.tasks.pool.upload_budget.release_attempt(self._plan.attempt)

    async def find_problem(self, timeout_seconds: float) -> str | None:
        """End the attempt. Return why results failed, or None if only the model can be at fault."""
        await self._finish_audits(timeout_seconds)
        if problem := self.auditors.problem or self.flow.problem:
            return problem
        if not self._are_audits_complete:
            return "their audits did not finish"
        if await widen_outdated_baselines(self.shares, self.auditors):
            return "the baseline of the statistics was outdated, and its thresholds are now wider"
        return self.auditors.problem

    def update_baselines(self, clean: list[int]) -> None:
        """Fold the microbatches that passed everywhere into the detector, at most once.

        An outlier counts once peers have reproduced it. Otherwise the baselines would never learn
        a minority of the data, which would drift away from them until it is dropped.
        """
        accepted = self.reduction.accepted
        confirmed = {work for audit in accepted for work in audit.share}
        work_items = [self.shares.work_items[index] for index in clean]
        work_items = [work for work in work_items if work in confirmed or not work.is_flagged]
        if self._has_updated_baselines or not work_items:
            return
        self._has_updated_baselines = True
        # A refusal leaves uploads accepted whose operands another stage has refuted.
        accepted = [audit for audit in accepted if set(audit.share).issubset(work_items)]
        self.tasks.pool.detector.end_attempt(
            self.tasks.inspector,
            list_observations(work_items, Direction.FORWARD),
            list_observations(work_items, Direction.BACKWARD),
            list({audit.link: audit.claim_log_norm for audit in accepted}.values()),
        )

    def create_shadow_sources(self, microbatches: Iterable[int]) -> ShadowSources | None:
        """Return those of `microbatches` whose whole path is confirmed, if there are any."""
        confirmed = self.path_audit.confirmed_microbatches.intersection(microbatches)
        cases = [
            case
            for audit in self.reduction.accepted
            if all(work.microbatch in confirmed for work in audit.share)
            for case in audit.list_cases()
        ]
        # A sample of paths often contains no whole share, and a false reviewer still needs a test.
        cases = cases or [
            case
            for case in self.path_audit.cases
            if all(work.microbatch in confirmed for work in case.work_items)
        ]
        work_items = [self.shares.work_items[index] for index in sorted(confirmed)]
        return self._sample_sources(work_items, cases, True) if work_items else None

    def create_fallback_sources(self) -> ShadowSources:
        """Return the operands that are confirmed as far as this stage.

        They test a suspect that keeps every microbatch from completing its path.
        """
        work_items = [work for work in self.shares.work_items.values() if not work.is_held_out]
        complete = [work for work in work_items if Direction.BACKWARD in work.results]
        sources = select_confirmed_operands(complete, Direction.BACKWARD) or [
            dataclasses.replace(work, confirmed_operands={Direction.FORWARD})
            for work in select_confirmed_operands(work_items, Direction.FORWARD)
        ]
        return self._sample_sources(sources, [], False)

    async def create_random_sources(self) -> ShadowSources:
        """They test a suspect while no confirmed input reaches this stage."""
        links = self.shares.active.initial_links
        work_items = [
            await self.tasks.create_random_work(index, links[index % len(links)])
            for index in range(self._compute_source_count())
        ]
        return dataclasses.replace(self._sample_sources(work_items, [], False), is_random=True)

    def _sample_sources(
        self, work_items: list[WorkItem], cases: list[AuditCase], has_whole_paths: bool
    ) -> ShadowSources:
        generator = self.tasks.host.random
        return ShadowSources(
            generator.sample(work_items, min(MAX_SOURCE_COUNT, len(work_items))),
            generator.sample(cases, min(1, len(cases))),
            self._compute_mean_share_size(),
            has_whole_paths,
            self._plan.attempt.number,
        )

    def _compute_source_count(self) -> int:
        """Return the size of the largest shadow share."""
        return min(MAX_SOURCE_COUNT, math.ceil(MAX_SHARE_RATIO * self._compute_mean_share_size()))

    def _compute_mean_share_size(self) -> float:
        return len(self._plan.sample_ids) / len(self.shares.active.initial_links)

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
        self.tasks.violations.end_attempt()
        self.reduction.confirm_passed_shares()
        self.reduction.cancel()
        self.release_uploads()
        self.tasks.pool.end_attempt(self.shares.active)
