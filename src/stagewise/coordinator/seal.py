"""Decides which microbatches of an attempt are admitted. Pure.

A microbatch is admitted if every stage passed it in both directions, the digests along its path
form an unbroken chain, and no evicted worker is on its route. The set only ever shrinks.
"""

from collections import Counter
from collections.abc import Container, Mapping, Sequence

import msgspec

from stagewise.protocol.records import Hop, is_chain_intact
from stagewise.protocol.trusted import FlowReport, ReduceReport


class AttemptSeal:
    """The admitted set of one attempt, by microbatch index."""

    def __init__(self, microbatch_count: int, reports: Sequence[FlowReport]) -> None:
        self.routes: dict[int, list[Hop]] = {}
        """One hop for each stage, for exactly the admitted microbatches."""
        self._flags = {
            index: worker for report in reports for index, worker in report.flags.items()
        }
        self._flow_hops = [report.hops for report in reports]
        self._removed_counts = Counter[int]()
        for stage_index, report in enumerate(reports):
            self._removed_counts[stage_index] += len(report.flags) + report.unflagged_drop_count
        for index in range(microbatch_count):
            route = [report.hops[index] for report in reports if index in report.hops]
            if len(route) == len(reports) and index not in self._flags and is_chain_intact(route):
                self.routes[index] = route

    @property
    def admitted(self) -> list[int]:
        return list(self.routes)

    def remove_evicted(self, evicted: Container[int]) -> None:
        workers = {hop.workers for route in self.routes.values() for hop in route}
        if not any(worker_id in evicted for group in workers for worker_id in group):
            return
        for index, route in list(self.routes.items()):
            for stage_index, hop in enumerate(route):
                if any(worker_id in evicted for worker_id in hop.workers):
                    self._remove_microbatch(index, stage_index)
                    break

    def apply_round(self, reports: Sequence[ReduceReport]) -> None:
        """Remove what the stages rejected, and add the workers that redid shares to the routes."""
        for stage_index, report in enumerate(reports):
            for index in report.rejected:
                self._remove_microbatch(index, stage_index)
            for index in report.tainted:  # Its flag is a worker's fault, and uses up no retry.
                self._flags.pop(index, None)
            for index, added in report.added_workers.items():
                if (route := self.routes.get(index)) is not None:
                    # A worker of an earlier round has no bytes in the step if its upload failed.
                    hop = self._flow_hops[stage_index][index]
                    workers = tuple(dict.fromkeys((*hop.workers, *added)))
                    route[stage_index] = msgspec.structs.replace(hop, workers=workers)

    def find_worst_stage(self) -> tuple[int, int]:
        """Return the stage that removed the most microbatches, and their count."""
        return self._removed_counts.most_common(1)[0]

    def dispose_samples(
        self,
        sample_ids: Sequence[int],
        retry_counts: Mapping[int, int],
        evicted: Container[int],
        max_retries: int,
    ) -> tuple[dict[int, int], tuple[int, ...]]:
        """Return the samples to requeue, with their retries used, and the samples to drop.

        Only a flag on a worker that is still in the run can be the sample's fault, so nothing
        else uses up a retry.
        """
        requeued, dropped = {}, []
        for index, sample_id in enumerate(sample_ids):
            if index not in self.routes:
                is_charged = index in self._flags and self._flags[index] not in evicted
                retry_count = retry_counts.get(sample_id, 0) + is_charged
                if retry_count > max_retries:
                    dropped.append(sample_id)
                else:
                    requeued[sample_id] = retry_count
        return requeued, tuple(dropped)

    def _remove_microbatch(self, index: int, stage_index: int) -> None:
        if self.routes.pop(index, None) is not None:
            self._removed_counts[stage_index] += 1
