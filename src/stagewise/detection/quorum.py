"""Decides which sets of a stage's workers include an honest one. Pure.

At most a third of the members are hostile, so more than a third are a quorum. After a crowd has
left, too few are live for that. A quorum of an earlier list of the members then suffices too, if it
has `SAFE_QUORUM_SIZE` of them or exceeds a third of the highest attendance. Every voter's digest
counts in either case. See journal/voters.md and journal/one-honest-voter.md.
"""

import math
from collections.abc import Iterable, Iterator, Sequence, Set
from typing import NamedTuple

from stagewise.config import VerificationConfig
from stagewise.detection import membership
from stagewise.detection.membership import Member, count_members

SAFE_QUORUM_SIZE = 11
"""If a tenth of a run is hostile, fewer than 2 in 10,000 lists hold a hostile quorum of this size.
A third of a shorter list is often hostile."""
MAX_SAFE_MEMBER_COUNT = 3 * SAFE_QUORUM_SIZE - 1
"""The largest stage in which `SAFE_QUORUM_SIZE` workers exceed a third."""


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
    live_ids: frozenset[int] = frozenset()
    """The voters that could take a task at the start of the attempt. If empty, it is unknown."""
    required_count_after_evictions: int = 0
    """`required_count` if the operator evicts all absent members. Those that moved still count."""
    total_count: int = 0
    """The live workers and all members, without the limit of `member_count`."""

    @property
    def majority_count(self) -> int:
        """Fewer voters neither give a strike nor overrule a digest."""
        return len(self.live_ids) // 2 + 1

    @property
    def decisive_count(self) -> int:
        """This many voters with one digest confirm it, and outvote any other."""
        return max(self.size, self.required_count, self.majority_count)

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

    def can_confirm(self, worker_ids: Iterable[int]) -> bool:
        """Return whether `worker_ids` may commit a result on which they all agree."""
        return self.count_votes(worker_ids) >= self.required_count

    def describe_shortage(self, worker_ids: Iterable[int], state: str) -> str:
        """Return the cause of a stall in which only `worker_ids` are in `state`."""
        count, remedy = self.count_votes(worker_ids), "lower verification.min_live_workers"
        if count >= self.required_count_after_evictions:  # An eviction cannot be undone.
            remedy = f"evict the departed members or {remedy}"
        return (
            f"too few workers to check each other: {count} of {self.member_count} members {state}, "
            f"and a step needs {self.required_count}. Restart or add workers, or run a trusted "
            f"worker. Only if you trust the remaining ones, {remedy}"
        )


def compute_quorum(member_count: int, connected_count: int, config: VerificationConfig) -> Quorum:
    """Return the quorum of all members. Its size also exceeds a third of the connected workers."""
    min_count = config.min_live_workers
    required_count = _compute_size(member_count) if min_count == "auto" else min_count
    return Quorum(member_count, _compute_size(max(member_count, connected_count)), required_count)


def select_quorum(
    members: Sequence[Member],
    assigned_ids: Set[int],
    connected_ids: Set[int],
    live_ids: Set[int],
    config: VerificationConfig,
) -> Quorum:
    """Return the quorum of `assigned_ids`. The other members have moved to another stage."""
    live_ids, connected_ids = live_ids & assigned_ids, connected_ids & assigned_ids
    member_ids = {member.worker_id for member in members}
    # A newcomer that connects during the attempt has not raised the quorum, so it has no vote.
    voter_ids = frozenset(member_ids & assigned_ids | live_ids)
    remaining = membership.remove_members(members, assigned_ids - live_ids)
    lowest = compute_quorum(_count_voters(remaining, live_ids), 0, config)
    full = compute_quorum(_count_voters(members, live_ids), len(connected_ids), config)._replace(
        voter_ids=voter_ids,
        live_ids=frozenset(live_ids),
        required_count_after_evictions=lowest.required_count,
        total_count=len(member_ids | live_ids),
    )
    attendance_size = _compute_size(max(count_members(members), len(connected_ids)))
    return _add_earlier_lists(full, members, live_ids, attendance_size, config)


def _count_voters(members: Sequence[Member], live_ids: Set[int]) -> int:
    """A member that has moved counts like an absent one.

    Turnover and slow newcomers add voters without raising the attendance. They raise the quorum
    only to `SAFE_QUORUM_SIZE`, or every long run would stall.
    """
    total_count = len({member.worker_id for member in members} | live_ids)
    return max(count_members(members), min(total_count, MAX_SAFE_MEMBER_COUNT))


def _add_earlier_lists(
    full: Quorum,
    members: Sequence[Member],
    live_ids: Set[int],
    attendance_size: int,
    config: VerificationConfig,
) -> Quorum:
    """Return `full` itself, unless a hostile tenth of the members could block it.

    All members and `live_ids` are a list too, in case downloading workers have raised `full.size`.
    `attendance_size` exceeds a third of the highest attendance, which turnover does not raise.
    """
    honest_count = len(live_ids) - math.ceil(full.member_count / 10)
    if honest_count >= full.size:
        return full
    # A list can be hostile, so it overrules no majority.
    min_count = max(config.min_worker_count, full.majority_count)
    lists = [
        EarlierList(frozenset(live_ids), max(size, min_count), listed_ids, size)
        for listed_ids, size in _iterate_lists(members, full.size)
        if len(listed_ids & live_ids) >= size
    ]
    lists += [
        EarlierList(frozenset(live_ids), max(size, min_count, attendance_size), listed_ids, size)
        for listed_ids, size in _iterate_prefixes(members)
        if len(listed_ids & live_ids) >= size
    ]
    all_ids = frozenset(member.worker_id for member in members) | live_ids
    count = len(all_ids)
    size = max(_compute_size(count), min(count // 2 + 1, SAFE_QUORUM_SIZE))
    if len(live_ids) >= max(size, min(2 * count // 3 + 1, SAFE_QUORUM_SIZE)):
        total_count = max(size, min_count, honest_count * (size < SAFE_QUORUM_SIZE))
        lists.append(EarlierList(frozenset(live_ids), total_count, all_ids, size))
    if not (lists := [item for item in lists if item.total_count < full.size]):
        return full
    quorum = full._replace(earlier_lists=tuple(lists))
    if (size := min(item.size for item in lists)) >= full.size:
        return quorum
    required_count = min(size, full.required_count)
    return quorum._replace(size=size, required_count=required_count, voter_ids=frozenset(live_ids))


def _iterate_lists(
    members: Sequence[Member], full_size: int
) -> Iterator[tuple[frozenset[int], int]]:
    """Yield the worker IDs and the quorum of each earlier list.

    A list has the members up to some arrival. A second one adds those that joined after the crowd
    had left. Both expire once a later member has outstayed the visitors that came with it.
    """
    if full_size <= SAFE_QUORUM_SIZE:
        return
    tenure = 2 * membership.MAX_VISIT_COMMIT_COUNT
    lengths = [length for length, member in enumerate(members, 1) if member.has_stayed(tenure)]
    for length in range(max([SAFE_QUORUM_SIZE, *lengths]), len(members)):
        last, later = members[length - 1], members[length:]
        if later[0].first_commit_count == last.first_commit_count:
            continue
        listed_ids, count = frozenset(item.worker_id for item in members[:length]), last.peak_count
        yield listed_ids, max(SAFE_QUORUM_SIZE, _compute_size(count))
        if added_ids := {item.worker_id for item in later if item.own_peak_count <= count}:
            size = max(SAFE_QUORUM_SIZE, _compute_size(count + len(added_ids)))
            yield listed_ids | added_ids, size


def _iterate_prefixes(members: Sequence[Member]) -> Iterator[tuple[frozenset[int], int]]:
    """Yield the worker IDs and the quorum of the members before each later arrival.

    See journal/visitors-raise-the-quorum.md.
    """
    for length in range(1, min(len(members), MAX_SAFE_MEMBER_COUNT)):
        if members[length].first_commit_count != members[length - 1].first_commit_count:
            yield frozenset(item.worker_id for item in members[:length]), _compute_size(length)


def _compute_size(worker_count: int) -> int:
    return max(2, worker_count // 3 + 1)
