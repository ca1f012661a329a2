"""Draws the workers of one attempt, and moves a lost worker's share to others."""

from collections import Counter

from stagewise.detection.eviction_policy import is_suspect, needs_admitted_share
from stagewise.protocol.base import RequestError
from stagewise.protocol.status import DIVERGENCE_PREFIX
from stagewise.verifier.attempt.tasks import StageTasks
from stagewise.verifier.attempt.work_items import WorkItem
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pool import ActiveWorkers
from stagewise.verifier.scheduling.routing import Router
from stagewise.verifier.scheduling.workers import NO_WORKER_CAUSE

NO_MEMORY_CAUSE = (
    "the workers have no memory for all microbatches: add workers, or lower "
    "training.microbatch_count"
)


class Shares:
    """The `WorkItem` of each microbatch at one stage."""

    def __init__(self, tasks: StageTasks, active: ActiveWorkers) -> None:
        self.pool = tasks.pool
        self.tasks = tasks
        self.active = active
        active.attempt = tasks.attempt
        self.work_items: dict[int, WorkItem] = {}
        self.scheduled_held_out: list[int] = []
        """The value of `ReduceReport.scheduled_held_out`."""
        self._share_sizes = Counter[WorkerLink]()
        self._selected_limits = {link: link.max_share_size for link in active.links.values()}
        capacities = self.pool.capacity.compute_capacities(active.links)
        # A selected worker gets no shadow share, so an empty share would omit its retest.
        retested_ids = set(filter(self._needs_retest, active.links))
        self._router = Router(capacities, tasks.host.random, retested_ids | active.starved_ids)

    def has_room(self, microbatch_count: int = 1) -> bool:
        """Return False if workers are active, but the limit of each excludes this many more."""
        links = self.active.links.values()
        return not links or any(self._can_accept(link, microbatch_count) for link in links)

    def blame_lowered_limits(self) -> None:
        """Call it if microbatches have no room. The selection relied on the declared limits."""
        for link in self.active.links.values():
            if link.max_share_size < self._selected_limits[link]:
                self.pool.detector.add_failure(link.worker_id)

    def compute_total_limit(self) -> int:
        """Return the number of microbatches for which the active workers have memory."""
        return sum(link.max_share_size for link in self.active.links.values())

    def draw_link(self, microbatch_count: int = 1) -> WorkerLink:
        if not self.has_room(microbatch_count):
            self.blame_lowered_limits()
            raise RequestError("stalled", NO_MEMORY_CAUSE)
        while (worker_id := self._router.draw_worker()) is not None:
            if (link := self.active.links.get(worker_id)) is None:
                self._router.remove_worker(worker_id)
            elif self._can_accept(link, microbatch_count) and not self._should_skip_link(
                link, microbatch_count
            ):
                link.last_share_attempt = self.tasks.attempt.number
                self._share_sizes[link] += microbatch_count
                return link
        if all(link.last_error_code == "non_finite" for link in self.active.initial_links):
            raise RequestError("stalled", DIVERGENCE_PREFIX + "no weight gradient is finite")
        raise RequestError("stalled", NO_WORKER_CAUSE)

    def find_complete_share(self, link: WorkerLink, microbatch_count: int) -> list[WorkItem]:
        """Return the worker's work items, or none while it will probably get more."""
        if link not in self.active or not self._router.is_share_complete(
            link.worker_id, microbatch_count
        ):
            return []
        return [work for work in self.work_items.values() if work.link is link]

    def deactivate_link(self, link: WorkerLink) -> None:
        if link in self.active:
            self.pool.deactivate_link(link)

    def reassign_work(self, work_items: list[WorkItem]) -> None:
        """Give `work_items` to another worker. The results that were handed on stay valid."""
        link = self.draw_link(len(work_items))
        for work in work_items:
            work.link = link
        self.tasks.request_takeover(work_items)

    def _needs_retest(self, worker_id: int) -> bool:
        """An attempt that the last strike covers cannot give another, so it is no retest."""
        record, number = self.pool.detector.get_record(worker_id), self.tasks.attempt.number
        is_tested = is_suspect(record, number) or needs_admitted_share(record, number)
        return is_tested and number > record.last_strike_attempt

    def _should_skip_link(self, link: WorkerLink, microbatch_count: int) -> bool:
        """A slow device's allowance is for one microbatch, so others take the rest if they can."""
        slow_links = self.active.slow_links
        if link not in slow_links or self._share_sizes[link] + microbatch_count <= 1:
            return False
        peers = (peer for peer in self.active.links.values() if peer not in slow_links)
        return any(self._can_accept(peer, microbatch_count) for peer in peers)

    def _can_accept(self, link: WorkerLink, microbatch_count: int) -> bool:
        return self._share_sizes[link] + microbatch_count <= link.max_share_size
