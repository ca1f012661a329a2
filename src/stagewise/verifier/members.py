"""Applies the ledger's evictions and a step's live workers to the members of a stage. Pure."""

from collections.abc import Set

from stagewise.config import VerificationConfig
from stagewise.detection.membership import (
    compute_min_member_count,
    compute_quorum,
    count_members,
    restore_members,
    update_members,
)
from stagewise.detection.state import DetectorState
from stagewise.protocol.records import OPERATOR_CHECK
from stagewise.storage.ledger_state import LedgerState


class StageMembers:
    """The members of `state` after the evictions in `ledger`."""

    def __init__(self, state: DetectorState, ledger: LedgerState, stage_index: int) -> None:
        self._state = state
        self._initial_ids = ledger.list_initial_members(stage_index)
        self._commit_count = ledger.committed_step_count + ledger.discarded_step_count
        # An eviction at another stage removes no colluder from this one. It counts only if
        # all remaining workers are no quorum, so that evicting the absent ones ends a stall.
        count = count_members(state.members, self._initial_ids)
        quorum = compute_quorum(count, 0, VerificationConfig())
        has_quorum = len(ledger.eligible_worker_ids[stage_index]) >= quorum.size
        if not has_quorum:
            self._initial_ids -= ledger.evictions.keys()
        self._evicted_ids = {
            key
            for key in ledger.evictions.keys() & {*(state.members or ()), *state.replaced_members}
            if ledger.workers[key].stage_index == stage_index or not has_quorum
        }
        operator_evicted_ids = {
            key
            for key in self._evicted_ids
            if ledger.evictions[key].evidence.check == OPERATOR_CHECK
        }
        self._members = state.members and restore_members(
            state.members,
            state.replaced_members,
            ledger.eligible_worker_ids[stage_index],
            self._evicted_ids,
            operator_evicted_ids,
        )
        self.member_count = count_members(self._members, self._initial_ids)

    def update_state(
        self, live_ids: Set[int], prompt_ids: Set[int], config: VerificationConfig
    ) -> None:
        """Store the members after the next commit."""
        members = self._state.members = update_members(
            self._members,
            self._initial_ids,
            live_ids,
            prompt_ids,
            self._commit_count,
            forgets_absent=config.min_live_workers != "auto",
            min_count=compute_min_member_count(config),
        )
        self._state.replaced_members = {
            key: count
            for key, count in (self._state.replaced_members | (self._members or {})).items()
            if key not in members and key not in self._evicted_ids
        }
