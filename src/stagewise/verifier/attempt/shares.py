"""Draws the workers of one attempt, and moves a lost worker's share to others."""

import statistics
from collections import Counter
from collections.abc import Collection, Iterable

from stagewise.detection.worker_states import Outcome, State
from stagewise.protocol.base import RequestError
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pool import NO_WORKER_CAUSE, ActiveWorkers
from stagewise.verifier.scheduling.routing import Router
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import WorkItem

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
        self.work_items: dict[int, WorkItem] = {}
        self.scheduled_held_out: list[int] = []
        """The value of `ReduceReport.scheduled_held_out`."""
        detector, links = self.pool.detector, active.links
        self._share_sizes = Counter[WorkerLink]()
        self._selected_limits = {link: link.max_share_size for link in links.values()}
        self._selected_records = {key: detector.get_record(key) for key in links}
        timings = {worker_id: link.timing for worker_id, link in links.items()}
        capacities = self.pool.capacity.compute_capacities(timings)
        # A quorum audits the share of a worker with a strike, so it is no larger than the median.
        median = statistics.median_low(capacities.values())
        for key in filter(detector.count_strikes, links):
            capacities[key] = min(capacities[key], median)
        # A selected worker gets no probe, so an empty share would omit its test.
        tested_states = State.PROBATION, State.UNVERIFIED
        tested_ids = {key for key in links if detector.get_state(key) in tested_states}
        self.required_ids = tested_ids | active.selection.starved_ids
        self._router = Router(capacities, tasks.host.random, self.required_ids)
        self.delayed_links: set[WorkerLink] = set()
        """The draw omits them while a peer has room. `Rerouting` sets it."""
        microbatch_count = self.pool.config.training.microbatch_count
        for worker_id, link in self.pool.links.items():
            link.share_size = self._router.predict_share_size(worker_id, microbatch_count)

    def has_room(self, microbatch_count: int = 1) -> bool:
        """Return False if workers are active, but the limit of each excludes this many more."""
        links = self.active.links.values()
        return not links or any(self._can_accept(link, microbatch_count) for link in links)

    def has_preferred_link(self, microbatch_count: int) -> bool:
        links = self.active.links.values()
        return any(self._is_preferred(link, microbatch_count) for link in links)

    def blame_lowered_limits(self) -> None:
        """Call it if microbatches have no room. The selection relied on the declared limits."""
        for link in self.active.links.values():
            if link.max_share_size < self._selected_limits[link]:
                self.pool.add_failure(link.worker_id)

    def compute_total_limit(self) -> int:
        """Return the number of microbatches for which the active workers have memory."""
        return sum(link.max_share_size for link in self.active.links.values())

    def draw_link(self, microbatch_count: int = 1) -> WorkerLink:
        if not self.has_room(microbatch_count):
            self.blame_lowered_limits()
            raise RequestError("stalled", NO_MEMORY_CAUSE)
        links = self.active.links
        while (worker_id := self._router.draw_worker()) is not None:
            if (link := links.get(worker_id)) is None:
                self._router.remove_worker(worker_id)
            elif self._is_preferred(link, microbatch_count) or (
                self._can_accept(link, microbatch_count)
                and not self.has_preferred_link(microbatch_count)
            ):
                self._share_sizes[link] += microbatch_count
                return link
        raise RequestError("stalled", NO_WORKER_CAUSE)

    def find_complete_share(self, link: WorkerLink, microbatch_count: int) -> list[WorkItem]:
        """Return the worker's work items, or none while it will probably get more."""
        if link not in self.active or not self._router.is_share_complete(
            link.worker_id, microbatch_count
        ):
            return []
        return [work for work in self.work_items.values() if work.link is link]

    def remove_link(self, link: WorkerLink) -> None:
        """Give no more of this attempt's work to a worker that has not delivered."""
        if link in self.active:
            del self.active.links[link.worker_id]
            self.pool.add_failure(link.worker_id)

    def reassign_work(self, work_items: list[WorkItem]) -> None:
        """Give `work_items` to another worker. The results that were handed on stay valid."""
        link = self.draw_link(len(work_items))
        for work in work_items:
            work.link = link
        self.tasks.request_takeover(work_items)

    def merge_work(self, work: WorkItem, links: Collection[WorkerLink]) -> None:
        """Add `work` to the share of one of `links`, if one of them has room."""
        if candidates := [link for link in links if self._is_preferred(link, 1)]:
            weights = [link.timing.downlink for link in candidates]
            limit = statistics.median(weights)
            weights = [min(weight, limit) for weight in weights]
            [work.link] = self.tasks.host.random.choices(candidates, weights)
            self._share_sizes[work.link] += 1
            self.tasks.request_takeover([work])

    def record_outcomes(self, accepted_ids: Iterable[int]) -> None:
        """Call it at the end of the attempt, with the workers whose uploads were accepted."""
        detector = self.pool.detector
        results = [item for work in self.work_items.values() for item in work.results.values()]
        # Without a strike, a worker whose disputes stay undecided would be selected again.
        failed_ids = {
            item.worker_id for item in results if item.is_disputed and item.is_confirmed is False
        }
        for worker_id in sorted(failed_ids):
            self.pool.add_failure(worker_id)
        for worker_id in sorted(set(accepted_ids) - failed_ids):
            if detector.get_record(worker_id) == self._selected_records[worker_id]:
                detector.apply_event(worker_id, Outcome.PASS)

    def _is_preferred(self, link: WorkerLink, microbatch_count: int) -> bool:
        """A starved worker is planned with one microbatch, and most unverified ones with none."""
        worker_id, selection = link.worker_id, self.active.selection
        record, is_starved = (
            self.pool.detector.get_record(worker_id),
            worker_id in selection.starved_ids,
        )
        is_substitute = worker_id in selection.substitute_ids
        return (
            self._can_accept(link, microbatch_count)
            and link not in self.delayed_links
            and (
                record.is_verified
                or (is_substitute and record == self._selected_records[worker_id])
            )
            and not (is_starved and self._share_sizes[link] + microbatch_count > 1)
        )

    def _can_accept(self, link: WorkerLink, microbatch_count: int) -> bool:
        return self._share_sizes[link] + microbatch_count <= link.max_share_size
