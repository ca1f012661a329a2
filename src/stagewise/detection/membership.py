"""The members of a stage, and the quorum that follows from their number. Pure.

At most a third of the members are hostile, so every quorum includes an honest worker. An absent
worker stays a member, or colluders would be a quorum as soon as the others disconnect.
"""

from collections.abc import Mapping, Set
from typing import NamedTuple

from stagewise.config import VerificationConfig

MAX_ABSENT_COMMIT_COUNT = 1000
"""Absence is counted in commits, so a stall of any duration removes no member."""

Members = Mapping[int, int]
"""By worker ID, the run's commit count when the worker last had the weights of a step."""


class Quorum(NamedTuple):
    """How many workers of a stage must agree."""

    member_count: int
    size: int
    """Outvotes a worker."""
    required_count: int
    """Confirms a step. It is `size`, unless `verification.min_live_workers` is a number."""

    def describe_shortage(self, worker_count: int, state: str) -> str:
        """Return the cause of a stall in which only `worker_count` workers are in `state`."""
        repairs = ["Restart or add workers"]
        if self.required_count == self.size and worker_count > 1:
            repairs.append("evict those that will not return")
        repairs.append("lower verification.min_live_workers if you trust the remaining ones")
        return (
            f"too few workers to check each other: {worker_count} of {self.member_count} members "
            f"{state}, and a step needs {self.required_count}. {', or '.join(repairs)}"
        )


def compute_quorum(member_count: int, verification: VerificationConfig) -> Quorum:
    size, configured_count = max(2, member_count // 3 + 1), verification.min_live_workers
    return Quorum(member_count, size, size if configured_count == "auto" else configured_count)


def count_members(members: Members | None, eligible_ids: Set[int]) -> int:
    """`members` is None before the first commit, when every enrolled worker is a member."""
    return len(eligible_ids if members is None else eligible_ids & members.keys())


def update_members(
    members: Members | None, eligible_ids: Set[int], live_ids: Set[int], commit_count: int
) -> dict[int, int]:
    """Return the members after a commit.

    Each new member replaces the longest absent one, so turnover does not raise the quorum.
    """
    if members is None:
        members = dict.fromkeys(eligible_ids, commit_count)
    absent = sorted(
        (last_count, worker_id)
        for worker_id, last_count in members.items()
        if worker_id in eligible_ids and worker_id not in live_ids
    )
    retained = {
        worker_id: last_count
        for last_count, worker_id in absent[len(live_ids - members.keys()) :]
        if commit_count - last_count < MAX_ABSENT_COMMIT_COUNT
    }
    return retained | dict.fromkeys(sorted(live_ids), commit_count)
