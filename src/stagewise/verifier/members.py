"""Applies the ledger's evictions and moves, and the live workers, to a stage's members. Pure."""

from collections.abc import Set

from stagewise.config import VerificationConfig
from stagewise.detection.membership import (
    Member,
    count_members,
    create_initial_members,
    forget_absent_members,
    record_attendance,
    remove_members,
)
from stagewise.detection.quorum import Quorum, select_quorum
from stagewise.storage.ledger_state import LedgerState


class StageMembers:
    """The members of one stage, as of the last `follow_ledger`."""

    def __init__(self, stage_index: int, config: VerificationConfig) -> None:
        self._stage_index = stage_index
        self._config = config
        self._members: list[Member] = []
        self._assigned_ids = frozenset[int]()
        self.trusted_ids = frozenset[int]()
        self._commit_count = 0

    @property
    def member_count(self) -> int:
        return count_members(self._members)

    def follow_ledger(self, stored: list[Member] | None, ledger: LedgerState) -> None:
        """`stored` is None before the first commit, when every enrolled worker is a member.

        A later phase starts with the members of its predecessor, many of whose workers have left.
        """
        stage_index = self._stage_index
        self._commit_count = ledger.committed_step_count + ledger.discarded_step_count
        self._assigned_ids = frozenset(ledger.list_assigned_workers(stage_index))
        self.trusted_ids = self._assigned_ids.intersection(ledger.get_trusted_workers().values())
        if stored is None and stage_index in ledger.inherited_members:
            stored = list(map(Member._make, ledger.inherited_members[stage_index]))
        elif stored is None:
            initial_ids = ledger.list_initial_members(stage_index)
            stored = create_initial_members(initial_ids, self._commit_count)
        # An eviction at another stage removes no colluder from this one.
        evicted_ids = {
            key for key in ledger.evictions if ledger.get_assigned_stage(key) == stage_index
        }
        self._members = remove_members(stored, evicted_ids)

    def select_quorum(
        self,
        connected_ids: Set[int],
        live_ids: Set[int],
        prompt_ids: Set[int],
        suspended_ids: Set[int] = frozenset(),
    ) -> Quorum:
        """Return the quorum of the next attempt. `live_ids` are those that can take a task."""
        members = self._record_attendance(live_ids, prompt_ids)
        quorum = select_quorum(members, self._assigned_ids, connected_ids, live_ids, self._config)
        trusted_ids = (self.trusted_ids & live_ids) - suspended_ids
        if trusted_ids and not quorum.can_confirm(live_ids):
            return quorum._replace(
                size=quorum.required_count, required_count=1, trusted_ids=trusted_ids
            )
        return quorum

    def list_next_members(self, live_ids: Set[int], prompt_ids: Set[int]) -> list[Member]:
        """Return the members to store with the next commit."""
        members = self._record_attendance(live_ids, prompt_ids)
        return forget_absent_members(members, self._commit_count, self._config)

    def _record_attendance(self, live_ids: Set[int], prompt_ids: Set[int]) -> list[Member]:
        attendance = live_ids & self._assigned_ids, prompt_ids & self._assigned_ids
        return record_attendance(self._members, *attendance, self._commit_count)
