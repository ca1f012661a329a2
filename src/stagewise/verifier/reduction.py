"""Collects, checks and sums the weight gradients of exactly the admitted microbatches.

An upload is one worker's sum over a fixed set of microbatches. If a later round removes one of
them, the whole upload is discarded and the worker sends a new one, so a microbatch is never
partly applied and never subtracted. That also makes it safe to collect uploads early, for the set
that this stage expects the coordinator to admit.
"""

import asyncio
from dataclasses import dataclass

from torch import Tensor

from stagewise.model.layout import StageLayout
from stagewise.protocol.trusted import ReduceReport
from stagewise.verification.uploads import UploadObservation
from stagewise.verifier.gradient_sum import GradientSum
from stagewise.verifier.products import check_refuted_share
from stagewise.verifier.shares import Shares
from stagewise.verifier.tasks import EncodedGradient
from stagewise.verifier.upload_requests import UploadRequests
from stagewise.verifier.work_items import WorkItem, group_by_worker

# The scan of one upload uses all cores, while others compute their final statistics on one each.
MAX_CONCURRENT_CHECK_COUNT = 3
# Every worker that redoes a part of a share sends a full-size upload.
REDO_WORKER_COUNT = 3


@dataclass(frozen=True, eq=False)
class _Contribution:
    work_items: list[WorkItem]
    encoded: EncodedGradient
    observation: UploadObservation


class Reduction:
    """The rounds of one attempt at one stage."""

    def __init__(self, layout: StageLayout, shares: Shares) -> None:
        self._layout = layout
        self._shares = shares
        self._tasks = shares.tasks
        self.upload_requests = UploadRequests(shares)
        self._contributions: list[_Contribution] = []
        self._added_workers: dict[int, list[int]] = {}
        self._rejected: list[int] = []
        self._checking = asyncio.Semaphore(MAX_CONCURRENT_CHECK_COUNT)
        self._running_sum: GradientSum | None = GradientSum(layout)
        """The sum of all contributions, added on arrival. None once one has been discarded."""
        self._early_collection: asyncio.Task[None] | None = None
        self._disputes: asyncio.Task[list[int]] | None = None
        self.admitted: list[int] = []
        self.gradient_sum: Tensor | None = None
        """The sum over `admitted`, if the last round rejected nothing."""

    def collect_early(self, expected: list[int]) -> None:
        """Start the uploads for `expected`, while the backward pass is still at earlier stages."""
        self._early_collection = asyncio.create_task(self._collect_uploads(expected))

    def set_disputes(self, disputes: asyncio.Task[list[int]]) -> None:
        """Make every round wait for `disputes`, and reject the microbatches that it returns."""
        self._disputes = disputes

    async def wait_for_disputes(self, timeout_seconds: float) -> None:
        if self._disputes is not None:
            await asyncio.wait([self._disputes], timeout=timeout_seconds)

    def cancel(self) -> None:
        if self._disputes is not None:
            self._disputes.cancel()
        self.upload_requests.cancel()
        if self._early_collection is not None:
            self._early_collection.cancel()
            self._early_collection.add_done_callback(
                lambda task: task.cancelled() or task.exception()
            )

    async def run_round(self, admitted: list[int]) -> ReduceReport:
        if self._early_collection is not None:
            await self._early_collection
        self.upload_requests.is_early = False
        self.admitted, self.gradient_sum = admitted, None
        self._rejected = sorted(set(self._rejected).intersection(admitted))
        await self._collect_uploads(self._discard_outdated(admitted))
        if self._disputes is not None:
            self._rejected += sorted(set(await self._disputes).intersection(admitted))
        scales = await self._judge_contributions()
        squared_norm = loss_sum = 0.0
        if not self._rejected:
            run_blocking = self._tasks.host.run_blocking
            total = self._running_sum
            if total is None or not scales or any(scales):
                total = await run_blocking(self._sum_contributions, scales)
            squared_norm, loss_sum = await run_blocking(self._measure_sums, total)
            self.gradient_sum = total.tensor
        convictions = self._tasks.detector.get_convictions()
        return ReduceReport(
            self._rejected, self._added_workers, squared_norm, loss_sum, convictions
        )

    def _discard_outdated(self, admitted: list[int]) -> list[int]:
        """Return the admitted microbatches that still need an upload."""
        admitted_set = set(admitted)
        valid = [
            contribution
            for contribution in self._contributions
            if all(work.microbatch in admitted_set for work in contribution.work_items)
        ]
        if len(valid) < len(self._contributions):
            self._contributions, self._running_sum = valid, None
        covered = {work.microbatch for item in valid for work in item.work_items}
        covered.update(self._rejected)
        return [index for index in admitted if index not in covered]

    async def _collect_uploads(self, microbatches: list[int]) -> None:
        work_items = [self._shares.work_items[index] for index in microbatches]
        async with asyncio.TaskGroup() as group:
            for share in group_by_worker(work_items):
                group.create_task(self._collect_share(share))

    async def _collect_share(self, work_items: list[WorkItem]) -> None:
        pool, link = self._shares.pool, work_items[0].link
        encoded = await self.upload_requests.fetch_upload(work_items)
        if encoded is None:
            pool.deactivate_link(link)
            part_count = min(REDO_WORKER_COUNT, len(work_items), max(1, len(pool.active)))
            async with asyncio.TaskGroup() as group:
                for offset in range(part_count):
                    group.create_task(self._redo_share(work_items[offset::part_count]))
            return
        async with self._checking:
            observation = await self._tasks.host.run_blocking(
                self._tasks.inspect_upload, work_items, encoded, self._running_sum
            )
        self._contributions.append(_Contribution(work_items, encoded, observation))

    async def _redo_share(self, originals: list[WorkItem]) -> None:
        copies = None
        while copies is None:
            copies = await self._shares.redo_both_passes(originals, self._shares.draw_link())
        redone = {work.microbatch: work for work in copies}
        for original in originals:
            if (copy := redone.get(original.microbatch)) is None:
                self._rejected.append(original.microbatch)
                continue
            copy.input_gradient = original.input_gradient
            self._shares.work_items[copy.microbatch] = copy
            self._added_workers.setdefault(copy.microbatch, []).append(copy.link.worker_id)
        if copies:
            await self._collect_share(copies)

    async def _judge_contributions(self) -> list[dict[str, float]]:
        """Reject the microbatches of failed uploads. Return each upload's clipping scales."""
        observations = [contribution.observation for contribution in self._contributions]
        verdicts = self._tasks.detector.seal_uploads(observations)
        refuted = []
        for contribution, verdict in zip(self._contributions, verdicts, strict=True):
            if not verdict.is_accepted:
                self._rejected += [work.microbatch for work in contribution.work_items]
                link = contribution.work_items[0].link
                link.reliability.record_suspicion()
                # Only the requests of an active worker are abandoned at their deadline.
                if contribution.observation.is_refuted and self._shares.pool.is_active(link):
                    refuted.append(check_refuted_share(self._tasks, contribution.work_items))
        await asyncio.gather(*refuted)
        return [verdict.scales for verdict in verdicts]

    def _sum_contributions(self, scales: list[dict[str, float]]) -> GradientSum:
        total = GradientSum(self._layout)
        decoders = [self._tasks.create_decoder(item.encoded) for item in self._contributions]
        total.assign_uploads(list(zip(decoders, scales, strict=True)))
        return total

    def _measure_sums(self, total: GradientSum) -> tuple[float, float]:
        """Return the squared norm of `total`, and the sum of the admitted losses."""
        squared_norm = total.compute_squared_norm()
        if not self._layout.is_last:
            return squared_norm, 0.0
        outputs = [self._shares.work_items[index].output for index in self.admitted]
        return squared_norm, float(self._tasks.codecs.decode_outputs(outputs).mean(dim=1).sum())
