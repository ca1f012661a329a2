"""What a verifier keeps about each microbatch of an attempt."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from blake3 import blake3

from stagewise.detection.hand_offs.observation import Flag, Observation
from stagewise.protocol.records import Hop
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import Operands
from stagewise.verifier.scheduling.link import WorkerLink

DIGEST_SIZE = 8


@dataclass(eq=False)
class Result:
    """An output or an input gradient, as it was received."""

    worker_id: int
    payload: bytes
    observation: Observation | None = None
    flag: Flag | None = None
    magnitude: float = 0.0
    """The largest absolute value in `payload`, or NaN."""
    is_confirmed: bool = False
    """Whether a quorum, which includes its worker, agrees on it."""
    is_refuted: bool = False
    """Whether a dispute has ended without confirming it."""
    is_excused: bool = False
    """Whether it is a violation on operands that have failed their audit."""

    @property
    def is_violation(self) -> bool:
        return self.flag is not None and self.flag.is_violation


@dataclass(eq=False)
class WorkItem:
    """One microbatch at one stage."""

    microbatch: int
    input: bytes
    labels: bytes
    link: WorkerLink
    """The worker of its next task."""
    output_gradient: bytes = b""
    results: dict[Direction, Result] = field(default_factory=dict)
    is_audited: bool = False
    is_held_out: bool = False
    gradient_log_ratio: float = 0.0
    """The base-2 logarithm of a flagged input gradient's magnitude over the cohort's median."""
    confirmed_operands: set[Direction] = field(default_factory=set)
    """The passes before which every hand-off of the microbatch has passed an audit."""

    @property
    def output(self) -> bytes:
        return self.results[Direction.FORWARD].payload

    @property
    def input_gradient(self) -> bytes:
        return self.results[Direction.BACKWARD].payload

    @property
    def is_flagged(self) -> bool:
        return any(result.flag for result in self.results.values())

    @property
    def is_refuted(self) -> bool:
        return any(result.is_refuted for result in self.results.values())

    @property
    def worker_ids(self) -> tuple[int, ...]:
        """Every worker whose bytes are used. There are several if one took over from another."""
        senders = [result.worker_id for result in self.results.values()]
        return tuple(dict.fromkeys((*senders, self.link.worker_id)))

    def copy_operands(self, link: WorkerLink) -> "WorkItem":
        """Return a work item without results, for a repetition on `link` outside the step."""
        work = WorkItem(self.microbatch, self.input, self.labels, link, self.output_gradient)
        work.confirmed_operands.update(self.confirmed_operands)
        return work


def select_confirmed_operands(
    work_items: Iterable[WorkItem], direction: Direction
) -> list[WorkItem]:
    return [work for work in work_items if direction in work.confirmed_operands]


def list_observations(work_items: Sequence[WorkItem], direction: Direction) -> list[Observation]:
    return [item for work in work_items if (item := work.results[direction].observation)]


def collect_operands(work_items: Sequence[WorkItem]) -> Operands:
    """Return what a peer needs to repeat the passes that all of `work_items` have had."""
    has_backward = all(Direction.BACKWARD in work.results for work in work_items)
    return Operands(
        [work.input for work in work_items],
        [work.labels for work in work_items],
        [work.output_gradient for work in work_items] if has_backward else None,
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
