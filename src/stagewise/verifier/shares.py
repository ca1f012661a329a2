"""Draws the workers of one attempt, and moves a lost worker's share to others."""

from collections.abc import Sequence

from stagewise.protocol.base import RequestError
from stagewise.verifier.link import WorkerLink
from stagewise.verifier.pool import WorkerPool
from stagewise.verifier.routing import Router
from stagewise.verifier.tasks import StageTasks, TensorRequest
from stagewise.verifier.work_items import WorkItem

NO_WORKER_CAUSE = "no verified live worker"


class Shares:
    """The current `WorkItem` of each microbatch at one stage."""

    def __init__(self, pool: WorkerPool, tasks: StageTasks) -> None:
        if not pool.active:
            raise RequestError("stalled", NO_WORKER_CAUSE)
        self.pool = pool
        self.tasks = tasks
        self.work_items: dict[int, WorkItem] = {}
        self._router = Router(pool.compute_capacities(), tasks.host.random)

    def draw_link(self) -> WorkerLink:
        while (worker_id := self._router.draw_worker()) is not None:
            if (link := self.pool.active.get(worker_id)) is not None:
                link.reliability.record_task()
                return link
            self._router.remove_worker(worker_id)
        raise RequestError("stalled", NO_WORKER_CAUSE)

    def find_complete_share(self, link: WorkerLink, microbatch_count: int) -> list[WorkItem]:
        """Return the worker's work items, or none while it will probably get more."""
        if not self.pool.is_active(link) or not self._router.is_share_complete(
            link.worker_id, microbatch_count
        ):
            return []
        return [work for work in self.work_items.values() if work.link is link]

    async def redo_forward(
        self, originals: Sequence[WorkItem], link: WorkerLink
    ) -> list[WorkItem] | None:
        """Have `link` repeat the forward pass, to rebuild the activations that a backward needs.

        Return the new work items whose outputs agree with those already handed on, or None if
        `link` did not deliver.
        """
        copies = [work.copy_for(link) for work in originals]
        if not await self._request_all(self.tasks.request_forward, copies):
            return None
        run_blocking = self.tasks.host.run_blocking
        await run_blocking(self.tasks.inspect_forward, copies)
        agreements = await run_blocking(self.tasks.compare_outputs, originals, copies)
        return self._select_agreeing(originals, copies, agreements)

    async def redo_both_passes(
        self, originals: Sequence[WorkItem], link: WorkerLink
    ) -> list[WorkItem] | None:
        """Like `redo_forward`, but repeat and compare the backward pass too."""
        copies = await self.redo_forward(originals, link)
        if not copies:
            return copies
        if not await self._request_all(self.tasks.request_backward, copies):
            return None
        by_microbatch = {work.microbatch: work for work in originals}
        originals = [by_microbatch[work.microbatch] for work in copies]
        run_blocking = self.tasks.host.run_blocking
        await run_blocking(self.tasks.inspect_backward, copies)
        agreements = await run_blocking(self.tasks.compare_input_gradients, originals, copies)
        return self._select_agreeing(originals, copies, agreements)

    async def _request_all(self, request: TensorRequest, work_items: list[WorkItem]) -> bool:
        link = work_items[0].link
        if self.pool.is_active(link) and await self.tasks.request_all(request, work_items):
            return True
        self.pool.deactivate_link(link)
        return False

    def _select_agreeing(
        self, originals: Sequence[WorkItem], copies: Sequence[WorkItem], agreements: list[bool]
    ) -> list[WorkItem]:
        """A disagreement does not show who is wrong, so it gives shadow shares and no strike."""
        agreeing = []
        for original, copy, do_agree in zip(originals, copies, agreements, strict=True):
            if do_agree:
                # The next stage computed on the original bytes, so they remain the reference.
                copy.output = original.output
                agreeing.append(copy)
            else:
                original.link.reliability.record_suspicion()
                copy.link.reliability.record_suspicion()
        return agreeing
