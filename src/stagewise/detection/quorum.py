"""Selects the voters of an attempt, and how many of them must agree. Pure.

At most a third of the members are hostile, so more than a third include an honest worker. If too
few of them are live, an earlier list of the members votes instead. See journal/voters.md.
"""

from collections.abc import Iterable, Iterator, Sequence, Set
from typing import NamedTuple

from stagewise.config import VerificationConfig
from stagewise.detection import membership
from stagewise.detection.membership import Member, remove_members

SAFE_QUORUM_SIZE = 11
"""If a tenth of a run is hostile, fewer than 2 in 10,000 lists hold a hostile quorum of this size.
A third of a shorter list is often hostile, so a shorter earlier list needs more than that."""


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

    def is_voter(self, worker_id: int) -> bool:
        return self.voter_ids is None or worker_id in self.voter_ids

    def count_voters(self, worker_ids: Iterable[int]) -> int:
        return sum(map(self.is_voter, worker_ids))

    def describe_shortage(self, worker_ids: Iterable[int], state: str) -> str:
        """Return the cause of a stall in which only `worker_ids` are in `state`."""
        return (
            f"too few workers to check each other: {self.count_voters(worker_ids)} of "
            f"{self.member_count} members {state}, and a step needs {self.required_count}. Restart "
            "or add workers, or lower verification.min_live_workers if you trust the remaining ones"
        )


class _Candidate(NamedTuple):
    """The first `length` members. The greatest is large enough, and spares the most voters."""

    safe_count: int
    spare_count: int
    length: int
    size: int


def compute_quorum(member_count: int, connected_count: int, config: VerificationConfig) -> Quorum:
    """Return the quorum of all members. Its size also exceeds a third of the connected workers."""
    min_count = config.min_live_workers
    required_count = _compute_size(member_count) if min_count == "auto" else min_count
    return Quorum(member_count, _compute_size(max(member_count, connected_count)), required_count)


def select_quorum(
    full: Quorum,
    members: Sequence[Member],
    moved_ids: Set[int],
    live_ids: Set[int],
    config: VerificationConfig,
) -> Quorum:
    """Return `full`, unless a hostile tenth of `live_ids` could block it and another list can vote.

    `moved_ids` were drawn at random, so the other members are a list too. It is the last resort.
    """
    if len(live_ids) - max(1, len(live_ids) // 10) >= full.size:
        return full
    quorum = _select_earlier_list(members, live_ids, config)
    if len(live_ids) < full.required_count:
        remaining = remove_members(members, moved_ids)
        return quorum or _select_earlier_list(remaining, live_ids, config) or full
    if quorum is None or quorum.size >= full.size:
        return full
    is_as_safe = quorum.count_voters(live_ids) >= min(len(live_ids), SAFE_QUORUM_SIZE)
    return quorum if is_as_safe else full


def _select_earlier_list(
    members: Sequence[Member], live_ids: Set[int], config: VerificationConfig
) -> Quorum | None:
    min_count = config.min_worker_count
    if (best := max(_list_candidates(members, live_ids, min_count), default=None)) is None:
        return None
    voters = members[: best.length]
    voter_ids = frozenset(member.worker_id for member in voters)
    return Quorum(voters[-1].peak_count, best.size, max(best.size, min_count), voter_ids)


def _list_candidates(
    members: Sequence[Member], live_ids: Set[int], min_count: int
) -> Iterator[_Candidate]:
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
            yield _Candidate(min(live_count, SAFE_QUORUM_SIZE), live_count - size, length, size)


def _compute_size(worker_count: int) -> int:
    return max(2, worker_count // 3 + 1)
