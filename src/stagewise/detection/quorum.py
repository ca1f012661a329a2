"""Decides which sets of a stage's workers include an honest one. Pure.

At most a third of the members are hostile, so more than a third are a quorum. After a crowd has
left, too few are live for that. A quorum of an earlier list of the members then suffices too.
Every worker's digest counts in either case. See journal/voters.md.
"""

import math
from collections.abc import Iterable, Iterator, Sequence, Set
from typing import NamedTuple

from stagewise.config import VerificationConfig
from stagewise.detection import membership
from stagewise.detection.membership import Member, remove_members

SAFE_QUORUM_SIZE = 11
"""If a tenth of a run is hostile, fewer than 2 in 10,000 lists hold a hostile quorum of this size.
A third of a shorter list is often hostile, so a shorter earlier list needs more than that."""


class EarlierList(NamedTuple):
    """`total_count` of `live_ids` are a quorum if `listed_count` of them are in `listed_ids`."""

    live_ids: frozenset[int]
    """At the start of the attempt. Colluders that return later have not raised `total_count`."""
    total_count: int
    listed_ids: frozenset[int]
    listed_count: int

    @property
    def size(self) -> int:
        """The smallest number of `live_ids` that is a quorum, whoever they are."""
        return max(self.total_count, self.listed_count + len(self.live_ids - self.listed_ids))

    def is_quorum(self, voter_ids: Set[int]) -> bool:
        live_ids = self.live_ids & voter_ids
        return (
            len(live_ids) >= self.total_count
            and len(live_ids & self.listed_ids) >= self.listed_count
        )


class Quorum(NamedTuple):
    """Which workers of a stage vote, and how many of them must agree."""

    member_count: int
    size: int
    """Outvotes a worker. With `trusted_ids`, it is the number of voters that would replace them."""
    required_count: int
    """Confirms a step."""
    voter_ids: frozenset[int] | None = None
    """None stands for all workers. The others can contribute, but their digests do not count."""
    trusted_ids: frozenset[int] = frozenset()
    """Empty unless too few voters are live. One of these then confirms each result."""
    earlier_lists: tuple[EarlierList, ...] = ()

    @property
    def min_voter_count(self) -> int:
        """The fewest voters that can confirm a step."""
        return min([self.required_count, *(item.total_count for item in self.earlier_lists)])

    def is_voter(self, worker_id: int) -> bool:
        return self.voter_ids is None or worker_id in self.voter_ids

    def count_votes(self, worker_ids: Iterable[int]) -> int:
        """Each voter has one, and a quorum of an earlier list has at least `size`."""
        voter_ids = set(filter(self.is_voter, worker_ids))
        has_quorum = any(item.is_quorum(voter_ids) for item in self.earlier_lists)
        return max(len(voter_ids), self.size * has_quorum)

    def describe_shortage(self, worker_ids: Iterable[int], state: str) -> str:
        """Return the cause of a stall in which only `worker_ids` are in `state`."""
        return (
            f"too few workers to check each other: {self.count_votes(worker_ids)} of "
            f"{self.member_count} members {state}, and a step needs {self.required_count}. Restart "
            "or add workers, or lower verification.min_live_workers if you trust the remaining ones"
        )


def compute_quorum(member_count: int, connected_count: int, config: VerificationConfig) -> Quorum:
    """Return the quorum of all members. Its size also exceeds a third of the connected workers."""
    min_count = config.min_live_workers
    required_count = _compute_size(member_count) if min_count == "auto" else min_count
    return Quorum(member_count, _compute_size(max(member_count, connected_count)), required_count)


def add_earlier_lists(
    full: Quorum,
    members: Sequence[Member],
    moved_ids: Set[int],
    live_ids: Set[int],
    config: VerificationConfig,
) -> Quorum:
    """Return `full` itself, unless a hostile tenth of the members could block it.

    `moved_ids` were drawn at random. If too few members remain for `full`, they are a list too.
    """
    honest_count = len(live_ids) - math.ceil(full.member_count / 10)
    if honest_count >= full.size:
        return full
    # A list can be hostile, so it overrules no majority, and a short one at most that tenth.
    limits = honest_count, config.min_worker_count
    lists = list(_iterate_lists(members, live_ids, *limits))
    if moved_ids and len(remaining := remove_members(members, moved_ids)) < full.required_count:
        lists += _iterate_lists(remaining, live_ids, *limits)
    if not (lists := [item for item in lists if item.total_count < full.size]):
        return full
    quorum = full._replace(earlier_lists=tuple(lists))
    if (size := min(item.size for item in lists)) >= full.size:
        return quorum
    required_count = min(size, full.required_count)
    return quorum._replace(size=size, required_count=required_count, voter_ids=frozenset(live_ids))


def _iterate_lists(
    members: Sequence[Member], live_ids: Set[int], honest_count: int, min_count: int
) -> Iterator[EarlierList]:
    """A list expires once a later member has outstayed the visitors that came with it."""
    tenure = 2 * membership.MAX_VISIT_COMMIT_COUNT
    lengths = [length for length, member in enumerate(members, 1) if member.has_stayed(tenure)]
    min_length, live_count = max(lengths, default=0), 0
    for length, member in enumerate(members, 1):
        live_count += member.worker_id in live_ids
        successor = members[length] if length < len(members) else None
        is_partial = successor and successor.first_commit_count == member.first_commit_count
        if length < min_length or is_partial:
            continue
        count = member.peak_count
        size = max(_compute_size(count), min(count // 2 + 1, SAFE_QUORUM_SIZE))
        if live_count >= max(size, min_count, min(2 * count // 3 + 1, SAFE_QUORUM_SIZE)):
            majority_count = max(len(live_ids) // 2 + 1, honest_count * (size < SAFE_QUORUM_SIZE))
            total_count = max(size, min_count, majority_count)
            listed_ids = frozenset(item.worker_id for item in members[:length])
            yield EarlierList(frozenset(live_ids), total_count, listed_ids, size)


def _compute_size(worker_count: int) -> int:
    return max(2, worker_count // 3 + 1)
