"""The members of a stage in the order of their arrival, and the size of each earlier list. Pure.

A list counts as its highest attendance. Absence therefore does not lower its quorum, and turnover
does not raise it. See journal/voters.md.
"""

from collections.abc import Iterable, Sequence, Set
from typing import NamedTuple

from stagewise.config import VerificationConfig

MAX_VISIT_COMMIT_COUNT = 10_000
"""A newcomer that stayed for less is forgotten after an absence of this length. At 10 s a step, it
is more than a day."""
MAX_ABSENT_COMMIT_COUNT = 1000
"""Applies only while the operator vouches for the remaining workers with `min_live_workers`."""


class Member(NamedTuple):
    """A worker that has kept up with the stage's weights, or was enrolled at its first commit."""

    worker_id: int
    peak_count: int
    """The highest attendance of this member and the earlier ones."""
    first_commit_count: int | None
    """The run's commit count when it joined. None for an initial member."""
    last_commit_count: int
    own_peak_count: int = 0
    """Like `peak_count`, but only since this member joined."""

    def has_stayed(self, commit_count: int) -> bool:
        first_count = self.first_commit_count
        return first_count is None or self.last_commit_count - first_count >= commit_count


def create_initial_members(worker_ids: Iterable[int], commit_count: int) -> list[Member]:
    return [
        Member(worker_id, count, None, commit_count)
        for count, worker_id in enumerate(sorted(worker_ids), 1)
    ]


def count_members(members: Sequence[Member]) -> int:
    return members[-1].peak_count if members else 0


def remove_members(members: Sequence[Member], worker_ids: Set[int]) -> list[Member]:
    """Lower the attendance only as far as the remaining members cannot have reached it."""
    remaining: list[Member] = []
    for member in members:
        if member.worker_id not in worker_ids:
            max_count = count_members(remaining) + 1
            is_lowered = member.peak_count > max_count
            remaining.append(member._replace(peak_count=max_count) if is_lowered else member)
    return remaining


def record_attendance(
    members: Sequence[Member], live_ids: Set[int], prompt_ids: Set[int], commit_count: int
) -> list[Member]:
    """A worker joins once it is in `prompt_ids`, so a slow one counts only while it is live."""
    new_ids = sorted(prompt_ids - {member.worker_id for member in members})
    newcomers = [Member(key, count_members(members), commit_count, commit_count) for key in new_ids]
    updated, live_count = [], 0
    for worker_id, peak_count, first_count, last_count, own_count in (*members, *newcomers):
        if worker_id in live_ids:
            live_count, last_count = live_count + 1, commit_count
        peak_count, own_count = max(peak_count, live_count), max(own_count, live_count)
        updated.append(Member(worker_id, peak_count, first_count, last_count, own_count))
    return updated


def forget_absent_members(
    members: Sequence[Member], commit_count: int, config: VerificationConfig
) -> list[Member]:
    visitor_ids = {
        member.worker_id
        for member in members
        if commit_count - member.last_commit_count >= MAX_VISIT_COMMIT_COUNT
        and not member.has_stayed(MAX_VISIT_COMMIT_COUNT)
    }
    if visitor_ids:
        members = _recompute_peak_counts(remove_members(members, visitor_ids))
    if config.min_live_workers == "auto":
        return list(members)
    # The quorum of the remaining members must not fall below `min_live_workers`.
    min_count = 3 * (config.min_live_workers - 1) if config.min_live_workers > 2 else 0
    oldest = sorted(members, key=lambda member: -member.last_commit_count)[min_count:]
    expiry = commit_count - MAX_ABSENT_COMMIT_COUNT
    expired_ids = {member.worker_id for member in oldest if member.last_commit_count <= expiry}
    return remove_members(members, expired_ids)


def _recompute_peak_counts(members: Sequence[Member]) -> list[Member]:
    """A newcomer's `peak_count` can include forgotten visitors that had left before it joined."""
    updated: list[Member] = []
    for member in members:
        peak_count, previous_count = member.peak_count, count_members(updated)
        if member.first_commit_count is not None:
            peak_count = previous_count + (member.own_peak_count > previous_count)
        updated.append(member._replace(peak_count=peak_count))
    return updated
