"""Appends the records that enrol workers and move them between stages."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable

import msgspec

from stagewise.config import RunConfig
from stagewise.coordinator.enrolment import (
    bind_invitations,
    create_identities,
    list_unpinned_workers,
)
from stagewise.coordinator.rebalancing import WorkerCensus, plan_moves
from stagewise.coordinator.renaming import RenameLimiter
from stagewise.coordinator.strikes import has_later_strike
from stagewise.protocol.records import (
    Enrolment,
    InvitationBinding,
    Rebalance,
    Renaming,
    Unpinning,
    WorkerMove,
)
from stagewise.protocol.trusted import Application, StageReport
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger import Ledger
from stagewise.storage.start_count import compute_start_count

logger = logging.getLogger(__name__)


class WorkerRegistry:
    """The stages of the workers, during one term of a leader."""

    def __init__(
        self,
        ledger: Ledger,
        generator: random.Random,
        list_stage_reports: Callable[[], list[StageReport | None]],
        get_unix_time: Callable[[], float],
    ) -> None:
        self._get_unix_time = get_unix_time
        self._ledger = ledger
        self._generator = generator
        self._list_stage_reports = list_stage_reports
        self._census = WorkerCensus()
        self._rename_limiter = RenameLimiter()
        self.has_due_moves = False

    def update_census(self, config: RunConfig) -> None:
        now, reports = asyncio.get_running_loop().time(), self._list_stage_reports()
        if self._ledger.stall_cause is not None:
            # A verifier may be cut off from its workers, and its stage cannot move now.
            reports = [None] * len(reports)
        timeout_seconds = config.scheduling.rebalance_seconds
        self._census.add_reports(self._ledger.state, reports, now, timeout_seconds)
        self.has_due_moves = bool(self._plan_moves(config))

    async def enrol_workers(self, applications: list[Application]) -> None:
        state = self._ledger.state
        # A restored run may lack the revocation of an earlier invitation.
        trusted_ids = {
            item.invitation_id
            for item in applications
            if item.trust_unix_time > max(state.restore_revision, state.min_trust_unix_time)
        }

        def select_trusted(worker_ids: dict[str, int]) -> dict[str, int]:
            return {key: item for key, item in worker_ids.items() if key in trusted_ids}

        if identities := create_identities(applications, state, self._generator):
            trusted = select_trusted({item.invitation_id: item.worker_id for item in identities})
            # A revocation may overtake this record. The other applicants are polled again.
            with contextlib.suppress(RecordError):
                await self._ledger.append(Enrolment(identities, trusted))
        if worker_ids := bind_invitations(applications, state):
            await self._ledger.append(InvitationBinding(worker_ids, select_trusted(worker_ids)))
        if names := self._rename_limiter.take_names(applications, state):
            await self._ledger.append(Renaming(names))
        if unpinned_ids := list_unpinned_workers(applications, state):
            await self._ledger.append(Unpinning(unpinned_ids))

    async def move_workers(self, config: RunConfig) -> bool:
        """Return whether any move was due. No attempt may be open."""
        if moves := self._plan_moves(config):
            logger.info("moving workers to stages: %s", {m.worker_id: m.stage_index for m in moves})
            with contextlib.suppress(RecordError):  # An eviction may overtake this record.
                await self._ledger.append(Rebalance(tuple(map(self._update_record, moves))))
        self.update_census(config)
        return bool(moves)

    def _update_record(self, move: WorkerMove) -> WorkerMove:
        """A strike can reach the ledger after the report from which `move` has its record."""
        stored = self._ledger.state.worker_records.get(move.worker_id, b"")
        record = stored if has_later_strike(stored, move.record) else move.record
        return msgspec.structs.replace(move, record=record)

    def _plan_moves(self, config: RunConfig) -> tuple[WorkerMove, ...]:
        state = self._ledger.state
        if state.is_paused or state.committed_step_count >= config.training.step_count:
            return ()
        unix_time = self._get_unix_time()
        start_count = 0 if state.attempt_count else compute_start_count(config, state, unix_time)
        min_count = max(config.verification.min_worker_count, start_count)
        reports = self._list_stage_reports()
        return plan_moves(state, reports, self._census, min_count, self._generator)
