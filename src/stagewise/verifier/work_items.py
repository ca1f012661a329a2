"""What a verifier keeps about each microbatch of an attempt."""

from collections.abc import Sequence
from dataclasses import dataclass

from blake3 import blake3

from stagewise.protocol.records import Hop
from stagewise.verification.observation import Observation
from stagewise.verifier.link import WorkerLink

DIGEST_SIZE = 8


@dataclass(eq=False)
class WorkItem:
    """One microbatch assigned to one worker. Payloads are kept as they were received."""

    microbatch: int
    input: bytes
    labels: bytes
    link: WorkerLink
    output: bytes = b""
    output_gradient: bytes = b""
    input_gradient: bytes = b""
    forward: Observation | None = None
    backward: Observation | None = None
    previous_worker_ids: tuple[int, ...] = ()
    """The workers that ran this microbatch before, and whose results were used."""

    @property
    def worker_ids(self) -> tuple[int, ...]:
        return (*self.previous_worker_ids, self.link.worker_id)

    def copy_for(self, link: WorkerLink) -> "WorkItem":
        """Return the same task for another worker, with no results."""
        return WorkItem(
            self.microbatch,
            self.input,
            self.labels,
            link,
            output_gradient=self.output_gradient,
            previous_worker_ids=self.worker_ids,
        )


def describe_hops(work_items: Sequence[WorkItem]) -> list[Hop]:
    """Return the workers of each work item, and the digests of its payloads."""
    hops = []
    for work in work_items:
        payloads = (work.input, work.output, work.output_gradient, work.input_gradient)
        digests = (blake3(payload).digest(DIGEST_SIZE) for payload in payloads)
        hops.append(Hop(work.worker_ids, *digests))
    return hops


def group_by_worker(work_items: Sequence[WorkItem]) -> list[list[WorkItem]]:
    """Split `work_items` into one list for each connection, in order of first appearance."""
    groups: dict[WorkerLink, list[WorkItem]] = {}
    for work in work_items:
        groups.setdefault(work.link, []).append(work)
    return list(groups.values())
