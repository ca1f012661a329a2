"""The members of a stage, and the quorum that follows from their number. Pure.

At most a third of the members are hostile, so every quorum includes an honest worker. An absent or
moved worker stays a member until a newcomer replaces it, or colluders would become a quorum when
the others leave.
"""

from collections.abc import Collection, Container, Mapping, Set
from typing import NamedTuple

from stagewise.config import VerificationConfig

MAX_ABSENT_COMMIT_COUNT = 1000
"""Applies only while the operator vouches for the remaining workers with `min_live_workers`."""

Members = Mapping[int, int]
"""By worker ID, the run's commit count when the worker last had the weights of a step."""


class Quorum(NamedTuple):
    """How many workers of a stage must agree."""

    member_count: int
    size: int
    """Outvotes a worker. It is also more than a third of the connected workers."""
    required_count: int
    """Confirms a step."""

    def describe_shortage(self, worker_count: int, state: str) -> str:
        """Return the cause of a stall in which only `worker_count` workers are in `state`."""
        return (
            f"too few workers to check each other: {worker_count} of {self.member_count} members "
            f"{state}, and a step needs {self.required_count}. Restart or add workers, or lower "
            "verification.min_live_workers if you trust the remaining ones"
        )


def compute_quorum(member_count: int, connected_count: int, config: VerificationConfig) -> Quorum:
    min_count = config.min_live_workers
    required_count = _compute_size(member_count) if min_count == "auto" else min_count
    return Quorum(member_count, _compute_size(max(member_count, connected_count)), required_count)


def _compute_size(worker_count: int) -> int:
    return max(2, worker_count // 3 + 1)


def count_members(
    members: Members | None, eligible_ids: Set[int], evicted_ids: Container[int] = ()
) -> int:
    """`members` is None before the first commit, when every enrolled worker is a member."""
    if members is None:
        return len(eligible_ids)
    return sum(worker_id not in evicted_ids for worker_id in members)


def update_members(
    members: Members | None,
    eligible_ids: Set[int],
    live_ids: Set[int],
    prompt_ids: Set[int],
    commit_count: int,
    evicted_ids: Container[int] = (),
    forgets_absent: bool = False,
    min_count: int = 0,
) -> dict[int, int]:
    """Return the members after a commit.

    A worker joins once it is in `prompt_ids`, so that slow newcomers delay no step, and stays
    while it is in `live_ids`. It replaces the longest absent member, so that turnover does not
    raise the quorum. `forgets_absent` leaves at least `min_count` members.
    """
    if members is None:
        members = dict.fromkeys(eligible_ids, commit_count)
    present_ids = prompt_ids | (live_ids & members.keys())
    absent = sorted(
        (last_count, worker_id)
        for worker_id, last_count in members.items()
        if worker_id not in evicted_ids and worker_id not in present_ids
    )
    del absent[: len(present_ids - members.keys())]
    if forgets_absent:
        expired_count = sum(commit_count - count >= MAX_ABSENT_COMMIT_COUNT for count, _ in absent)
        del absent[: max(0, min(expired_count, len(absent) + len(present_ids) - min_count))]
    retained = {worker_id: last_count for last_count, worker_id in absent}
    return retained | dict.fromkeys(sorted(present_ids), commit_count)


def compute_min_member_count(config: VerificationConfig) -> int:
    """Return the fewest members whose quorum is `min_live_workers`."""
    count = config.min_worker_count
    return 3 * (count - 1) if count > _compute_size(0) else 0


def restore_members(
    members: Members,
    replaced: Members,
    eligible_ids: Set[int],
    evicted_ids: Collection[int],
    operator_evicted_ids: Container[int],
) -> dict[int, int]:
    """Return `members`, with one of `replaced` in the place of each of `evicted_ids`.

    The operator evicts absent workers to lower the quorum. So that this works, those evictions
    restore no worker that has moved away.
    """
    restored = {key: count for key, count in members.items() if key not in evicted_ids}
    # The moved workers come first, and the eligible ones last.
    candidates = sorted(replaced.keys() - evicted_ids, key=lambda key: (key in eligible_ids, key))
    for worker_id in sorted(members.keys() - restored.keys()):
        is_by_operator = worker_id in operator_evicted_ids
        if candidates and (not is_by_operator or candidates[-1] in eligible_ids):
            candidate = candidates.pop(-1 if is_by_operator else 0)
            restored[candidate] = replaced[candidate]
    return restored
