"""What a verifier keeps about each microbatch and each upload of an attempt."""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from stagewise.detection.hand_offs.observation import Flag, Observation
from stagewise.detection.worker_states import Origin
from stagewise.protocol.payloads import Payload
from stagewise.protocol.records import Hop
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import Operands, UploadFormat, compute_operand_digest, get_digest
from stagewise.verifier.scheduling.link import WorkerLink

HOP_DIGEST_SIZE = 8
NOT_FINITE_FLAG = Flag(True, "it is not finite, or too large")


class Review(NamedTuple):
    """An auditor's digest of one result."""

    digest: bytes
    origin: Origin


@dataclass(eq=False, slots=True)
class Claim:
    """A worker's statement that one result has `digest`."""

    worker_id: int
    digest: bytes
    origin: Origin
    flag: Flag | None = field(default=None, kw_only=True)
    reviews: dict[int, Review] = field(default_factory=dict, kw_only=True)
    """By worker ID. The claimant's own repetition can only refute the claim."""
    is_audited: bool = field(default=False, kw_only=True)
    """Whether an audit that needs reviews has begun."""
    is_disputed: bool = field(default=False, kw_only=True)
    """Whether it counts in `WorkerPool.disputes`."""
    is_confirmed: bool | None = field(default=None, kw_only=True)
    """The verdict of its last audit."""
    refutation: str | None = field(default=None, kw_only=True)
    """The detail of the strike, if a quorum has outvoted it."""

    @property
    def is_violation(self) -> bool:
        return self.flag is not None and self.flag.is_violation

    def list_supporter_ids(self) -> list[int]:
        """Return the claimant, and the auditors that agree with it."""
        agreeing_ids = (key for key, item in self.reviews.items() if item.digest == self.digest)
        return list(dict.fromkeys((self.worker_id, *agreeing_ids)))


@dataclass(eq=False, slots=True)
class Result(Claim):
    """An output or an input gradient."""

    payload: Payload = b""
    magnitude: float = math.inf
    observation: Observation | None = None
    limits: bytes | None = b""
    """Those of its task."""
    is_gross: bool | None = None
    """None until a result of its worker is refuted."""
    is_compared: bool = False
    """Whether it has been compared with the true result, because it is gross and refuted."""
    true_payload: Payload | None = None
    """That of a confirmed repetition, if the reply was late."""


@dataclass(eq=False, slots=True)
class UploadClaim(Claim):
    """The encoded sum of the weight gradients of `share`, in that order."""

    share: list["WorkItem"]
    upload_format: UploadFormat
    payload: memoryview = field(default_factory=lambda: memoryview(b""))
    """Only the first part, until an `UploadTransfer` has succeeded."""
    magnitude: float = 0.0
    """See `detection.uploads.magnitude`."""
    test_digest: bytes = b""
    """That of its request. If it is empty, the worker's weights and hand-offs can be others."""
    is_withheld: bool = False
    """The worker has found it gross. Its bytes are requested only once it is confirmed."""
    on_equal_review: Callable[[WorkerLink], None] | None = None

    def list_supporter_ids(self) -> list[int]:
        """Wrong hand-offs make a violation of a true upload, so their opponents do not count."""
        opponent_ids = {
            key
            for work in self.share
            for result in work.results.values()
            for key, review in result.reviews.items()
            if review.digest != result.digest and key != self.worker_id
        }
        return [key for key in Claim.list_supporter_ids(self) if key not in opponent_ids]


@dataclass(eq=False, slots=True)
class WorkItem:
    """One microbatch at one stage."""

    microbatch: int
    input: Payload
    labels: bytes
    link: WorkerLink
    """The worker of its next task."""
    output_gradient: Payload = b""
    results: dict[Direction, Result] = field(default_factory=dict)
    is_held_out: bool = False
    may_have_late_reply: bool = False
    """A task of it was repeated. The votes on the repetition also decide the first reply."""
    _hashed: dict[Direction, tuple[Payload, bytes]] = field(default_factory=dict, init=False)

    def get_hand_off_digest(self, direction: Direction) -> bytes:
        """Return that of the input or the output gradient. Each payload is hashed once."""
        payload = self.input if direction is Direction.FORWARD else self.output_gradient
        if direction not in self._hashed or self._hashed[direction][0] is not payload:
            self._hashed[direction] = payload, get_digest(payload)
        return self._hashed[direction][1]

    @property
    def output(self) -> Payload:
        return self.results[Direction.FORWARD].payload

    @property
    def input_gradient(self) -> Payload:
        return self.results[Direction.BACKWARD].payload

    @property
    def is_tainted(self) -> bool:
        """Whether an audit has ended without confirming one of its results."""
        return any(result.is_confirmed is False for result in self.results.values())

    @property
    def is_confirmed(self) -> bool:
        return all(result.is_confirmed for result in self.results.values())

    @property
    def worker_ids(self) -> tuple[int, ...]:
        """Every worker whose bytes are used. There are several if one took over from another."""
        senders = [result.worker_id for result in self.results.values()]
        return tuple(dict.fromkeys((*senders, self.link.worker_id)))

    def copy_operands(self, link: WorkerLink) -> "WorkItem":
        """Return a work item without results, for a repetition on `link` outside the step."""
        return WorkItem(self.microbatch, self.input, self.labels, link, self.output_gradient)


def list_observations(work_items: Iterable[WorkItem], direction: Direction) -> list[Observation]:
    return [item for work in work_items if (item := work.results[direction].observation)]


def collect_operands(work_items: Sequence[WorkItem]) -> Operands[Payload]:
    """Return what a peer needs to repeat the passes that all of `work_items` have had."""
    has_backward = all(Direction.BACKWARD in work.results for work in work_items)
    return Operands(
        [work.input for work in work_items],
        [work.labels for work in work_items],
        [work.output_gradient for work in work_items] if has_backward else None,
    )


def list_operand_digests(work_items: Sequence[WorkItem], *directions: Direction) -> list[bytes]:
    return [
        compute_operand_digest(work.labels, *map(work.get_hand_off_digest, directions))
        for work in work_items
    ]


def list_share_digests(share: Sequence[WorkItem]) -> list[bytes]:
    """Return the `share_digests` of `UploadTest.compute_test_digest`."""
    operand_digests = list_operand_digests(share, Direction.FORWARD, Direction.BACKWARD)
    return [
        digest
        for work, operand_digest in zip(share, operand_digests, strict=True)
        for digest in (operand_digest, *(work.results[key].digest for key in Direction))
    ]


def describe_hops(work_items: Sequence[WorkItem]) -> list[Hop]:
    """Return the workers of each work item, and the digests of its payloads."""
    hops = []
    for work in work_items:
        digests = (
            work.get_hand_off_digest(Direction.FORWARD),
            work.results[Direction.FORWARD].digest,
            work.get_hand_off_digest(Direction.BACKWARD),
            work.results[Direction.BACKWARD].digest,
        )
        hops.append(Hop(work.worker_ids, *(digest[:HOP_DIGEST_SIZE] for digest in digests)))
    return hops


def group_by_worker(work_items: Iterable[WorkItem]) -> list[list[WorkItem]]:
    """Split `work_items` into one list for each connection, in order of first appearance."""
    groups: dict[WorkerLink, list[WorkItem]] = {}
    for work in work_items:
        groups.setdefault(work.link, []).append(work)
    return list(groups.values())
