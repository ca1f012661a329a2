"""A history: the recorded events, the final ledger, and who really attacked."""

import functools
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from stagewise.protocol.records import AttemptId, Record
from stagewise.testing.attack import AttackSpec
from stagewise.testing.history.events import Event, ResultSent, TaskReceived, WorkerStarted
from stagewise.testing.history.timeline import Timeline, create_timeline

EventType = TypeVar("EventType", bound=Event)

DELIVERY_ATTACKS = ("withhold", "slow")
"""These workers send only honest results, so they must not be evicted."""
GROSS_ATTACKS = ("zeros", "constant", "noise", "non_finite")
"""With default options, no hand-off of these may be committed."""
_TASK_KINDS = {"activation": "forward", "input_gradient": "backward"}


@dataclass(frozen=True)
class History:
    """A worker's name is its invitation ID, and the `node` of its events."""

    events: Sequence[Event]
    records: Sequence[Record]
    attacks: Mapping[str, AttackSpec]
    get_samples: Callable[[Sequence[int]], np.ndarray]

    @functools.cached_property
    def timeline(self) -> Timeline:
        return create_timeline(self.records)

    @functools.cached_property
    def names(self) -> dict[int, str]:
        """By worker ID."""
        return {worker.worker_id: worker.invitation_id for worker in self.timeline.identities}

    @functools.cached_property
    def tasks(self) -> Mapping[AttemptId, list[TaskReceived]]:
        tasks = defaultdict(list)
        for event in self.select_events(TaskReceived):
            tasks[event.attempt].append(event)
        return tasks

    @functools.cached_property
    def results(self) -> Mapping[tuple[AttemptId, str], list[ResultSent]]:
        """By attempt and worker name."""
        results = defaultdict(list)
        for event in self.select_events(ResultSent):
            results[event.attempt, event.node].append(event)
        return results

    @functools.cached_property
    def replica_attempt_numbers(self) -> dict[str, int]:
        """By replica hash, the number of the first attempt that may use it."""
        numbers = {
            stage.replica_hash: step.commit.attempt.number + 1
            for step in reversed(self.timeline.all_steps)
            for stage in step.commit.stages
        }
        tasks = (task for task in self.select_events(TaskReceived) if task.attempt.step == 0)
        return numbers | {task.replica_hash: 0 for task in tasks if task.replica_hash}

    def select_events(self, event_type: type[EventType]) -> list[EventType]:
        return [event for event in self.events if isinstance(event, event_type)]

    def count_honest_rows(self, result: ResultSent) -> int:
        """Return the number of leading outputs. Each later one is certainly a gross corruption."""
        if not self._is_attacked(result):
            return len(result.microbatches)
        return int(result in self._first_constant_results)

    def is_corrupt(self, result: ResultSent) -> bool:
        return self.count_honest_rows(result) < len(result.microbatches)

    @functools.cached_property
    def _first_constant_results(self) -> set[ResultSent]:
        """In each of its processes, `constant` repeats its first output, which is honest."""
        first_results, attacking_names = set(), set[str]()
        for event in self.events:
            if isinstance(event, WorkerStarted):
                attacking_names.discard(event.node)
            elif isinstance(event, ResultSent) and self._is_attacked(event):
                if (
                    self.attacks[event.node].name == "constant"
                    and event.node not in attacking_names
                ):
                    first_results.add(event)
                attacking_names.add(event.node)
        return first_results

    def _is_attacked(self, result: ResultSent) -> bool:
        attack = self.attacks.get(result.node)
        return (
            attack is not None
            and attack.name in GROSS_ATTACKS
            and not attack.options
            and result.attempt.step >= attack.start_step
            and result.kind == _TASK_KINDS.get(attack.target or "")
        )
