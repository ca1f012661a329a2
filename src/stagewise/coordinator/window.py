"""The open attempts of a leader. Their flows overlap, and they end in order.

An attempt gets its step number when it commits, so a refusal cancels no later attempt. After a
refusal, one attempt may be open, and one more for each commit.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable

from stagewise.config import RunConfig
from stagewise.coordinator.attempt import Attempt, AttemptPlan
from stagewise.coordinator.validation import count_held_out_samples
from stagewise.protocol.records import AttemptId
from stagewise.protocol.status import Stall
from stagewise.storage.ledger_state import LedgerState


class AttemptWindow:
    """A refusal releases its samples and its step number, and cancels no later attempt."""

    def __init__(self, on_end: Callable[[Stall | None], None]) -> None:
        """`on_end` gets None after each commit, and the reason after each refusal."""
        self._on_end = on_end
        self._attempts: deque[Attempt] = deque()
        self._last_end: asyncio.Future[None] | None = None
        self._commits_since_refusal = math.inf
        self._recovered_attempts: set[Attempt] = set()
        """The open attempts whose refusals do not limit the window."""
        self._last_measuring_attempt: Attempt | None = None

    def __len__(self) -> int:
        return len(self._attempts)

    @property
    def oldest(self) -> Attempt | None:
        return self._attempts[0] if self._attempts else None

    @property
    def is_recovering(self) -> bool:
        """Whether a refusal forbids another attempt. Each commit since then allows one more.

        An attempt after a refusal thus sees its strikes, and a fault that recurs refuses few.
        """
        attempts = (item for item in self._attempts if item not in self._recovered_attempts)
        has_failed_attempt = any(attempt.refusal is not None for attempt in attempts)
        return has_failed_attempt or len(self) > self._commits_since_refusal

    @property
    def can_commit(self) -> bool:
        """False if each open attempt is refused, and only waits for its audits or its record."""
        return any(attempt.refusal is None for attempt in self._attempts)

    def end_recovery(self) -> None:
        """A lost verifier explains the refusals until now, and those of the open attempts.

        New attempts may thus overlap their audits, and fill the window without waiting for commits.
        """
        self._commits_since_refusal, self._recovered_attempts = math.inf, set(self._attempts)

    def plan_attempt(
        self, state: LedgerState, config: RunConfig, typical_uplink: float | None
    ) -> AttemptPlan:
        """Plan on the newest committed weights, assuming that every open attempt commits."""
        # The oldest attempt stays in the window for a moment after its record is confirmed.
        plans = [item.plan for item in self._attempts if item.plan.id.number >= state.attempt_count]
        reserved = {sample_id for plan in plans for sample_id in plan.sample_ids}
        version = state.committed_step_count
        measuring_steps = [plan.id.step for plan in plans if plan.held_out_count]
        measured_step = max([self._find_measured_step(state), *measuring_steps])
        return AttemptPlan(
            AttemptId(state.epoch, state.attempt_count + len(plans), version + len(plans)),
            version,
            tuple(stage.replica_hash if stage else "" for stage in state.stages),
            state.plan_samples(config.training.microbatch_count, reserved),
            typical_uplink,
            count_held_out_samples(config, version + len(plans), measured_step),
        )

    def _find_measured_step(self, state: LedgerState) -> int:
        """Return the planned step of the last held-out loss. The ledger has only a lower bound."""
        if not state.validations:
            return 0
        validation = state.validations[-1]
        for attempt in (self.oldest, self._last_measuring_attempt):
            if attempt is not None and attempt.validation == validation:
                return attempt.plan.id.step
        return validation.step_count

    def open_attempt(self, attempt: Attempt, group: asyncio.TaskGroup) -> None:
        self._attempts.append(attempt)
        self._last_end = group.create_task(self._run_attempt(attempt, self._last_end))

    async def _run_attempt(
        self, attempt: Attempt, predecessor: asyncio.Future[None] | None
    ) -> None:
        await attempt.run_flow(predecessor)
        if predecessor is not None:
            await asyncio.shield(predecessor)
        await attempt.commit_or_refuse()
        self._attempts.popleft()
        if attempt.validation is not None and attempt.refusal is None:
            self._last_measuring_attempt = attempt
        if attempt.refusal is None:
            self._commits_since_refusal += 1
        elif attempt not in self._recovered_attempts:
            self._commits_since_refusal = 0
        self._recovered_attempts.discard(attempt)
        self._on_end(attempt.refusal)
