"""A history: the recorded events, the final ledger, and who really attacked."""

import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from stagewise.adversaries.specification import AttackSpec
from stagewise.codecs.tokens import encode_tokens
from stagewise.config import RunConfig
from stagewise.protocol.records import AttemptId, Commit, Record, Refusal
from stagewise.testing.history.events import (
    Digest,
    Event,
    Joined,
    ProcessStarted,
    ResultSent,
    TaskReceived,
    UploadsSummed,
    compute_digest,
)
from stagewise.testing.history.timeline import Timeline

EventType = TypeVar("EventType", bound=Event)

REPEATING_ATTACKS = ("constant", "stale")
GROSS_ATTACKS = ("zeros", "noise", "non_finite", "scale", *REPEATING_ATTACKS)
DELIVERY_ATTACKS = ("withhold", "slow")
MIN_GROSS_FACTOR = 2
_TASK_KINDS = {
    "activation": "forward",
    "loss": "forward",
    "input_gradient": "backward",
    "weight_gradient": "upload",
}


def is_delivery_attack(attack: AttackSpec) -> bool:
    """Such a worker sends only honest results and audits, so it must not be evicted."""
    has_false_audits = attack.options.get("reviewer") in ("contradict", "noise", "lazy")
    return attack.name in DELIVERY_ATTACKS and not has_false_audits


def is_gross_attack(attack: AttackSpec) -> bool:
    """Return whether the worker must be evicted in time, and none of its corruption committed."""
    options = {key: value for key, value in attack.options.items() if key != "reviewer"}
    return attack.name in GROSS_ATTACKS and options in ({}, {"factor": MIN_GROSS_FACTOR})


def is_executor_replaced(event: Event) -> bool:
    """An attacker with a new executor is honest again until its `start_step`."""
    return isinstance(event, ProcessStarted) or (
        isinstance(event, Joined) and event.has_new_executor
    )


@dataclass(frozen=True)
class History:
    """A worker's name is its invitation ID, and the `node` of its events."""

    config: RunConfig
    events: Sequence[Event]
    records: Sequence[Record]
    attacks: Mapping[str, AttackSpec]
    get_samples: Callable[[Sequence[int]], np.ndarray]

    @functools.cached_property
    def timeline(self) -> Timeline:
        return Timeline(self.records)

    @functools.cached_property
    def names(self) -> dict[int, str]:
        """By worker ID."""
        return {worker.worker_id: worker.invitation_id for worker in self.timeline.identities}

    @functools.cached_property
    def tasks(self) -> Mapping[AttemptId, list[TaskReceived]]:
        tasks = defaultdict(list)
        for event in self.select_events(TaskReceived):
            tasks[self.get_recorded_id(event.attempt)].append(event)
        return tasks

    @functools.cached_property
    def results(self) -> Mapping[tuple[AttemptId, str], list[ResultSent]]:
        """By attempt and worker name."""
        results = defaultdict(list)
        for event in self.select_events(ResultSent):
            results[self.get_recorded_id(event.attempt), event.node].append(event)
        return results

    @functools.cached_property
    def sums(self) -> Mapping[tuple[AttemptId, int, str], list[UploadsSummed]]:
        """By attempt, stage index and verifier name."""
        sums = defaultdict(list)
        for event in self.select_events(UploadsSummed):
            sums[self.get_recorded_id(event.attempt), event.stage_index, event.node].append(event)
        return sums

    @functools.cached_property
    def corrupt_microbatches(self) -> dict[ResultSent, set[int]]:
        """The microbatches for which a result is certainly a gross corruption.

        A repeating attacker's first result of each executor is honest. It can also be right when
        it gets the same input on the same weights again, as it does after a refusal.
        """
        corrupt, attacking_names, repeated = {}, set[str](), set()
        first_uses: dict[tuple[str, str | None, str], tuple[AttemptId, int]] = {}
        first_numbers = defaultdict[str, float](lambda: math.inf)
        for event in self.events:
            if is_executor_replaced(event):
                attacking_names.discard(event.node)
                first_numbers.pop(event.node, None)
            if not isinstance(event, ResultSent) or event.node not in self.attacks:
                continue
            name, attempt = event.node, event.attempt
            if event.kind in ("forward", "takeover"):
                for index, digest in zip(event.microbatches, event.inputs, strict=True):
                    task = (name, event.replica_hash, digest)
                    if first_uses.setdefault(task, (attempt, index)) != (attempt, index):
                        repeated.add((name, attempt, index))
            if self._is_attacked(event, first_numbers[name]):
                indices = list(event.microbatches)
                if self.attacks[name].name in REPEATING_ATTACKS:
                    if name not in attacking_names:
                        indices = [] if event.kind == "upload" else indices[1:]
                    indices = [index for index in indices if (name, attempt, index) not in repeated]
                elif self.attacks[name].name == "noise" and event.labels:
                    rows = zip(indices, event.labels, strict=True)
                    indices = [index for index, key in rows if key not in self._constant_labels]
                attacking_names.add(name)
                if indices:
                    corrupt[event] = set(indices)
                    first_numbers[name] = min(first_numbers[name], attempt.number)
        return corrupt

    @functools.cached_property
    def votes(self) -> Mapping[Digest, Mapping[Digest, set[str]]]:
        """By result ID and digest, the workers that have sent it."""
        votes = defaultdict[Digest, dict[Digest, set[str]]](dict)
        for result in self.select_events(ResultSent):
            for result_id, digest in result.list_claims():
                votes[result_id].setdefault(digest, set()).add(result.node)
        return votes

    def is_refuted(self, result_id: Digest, digest: Digest) -> bool:
        """Return whether an honest worker has sent another digest of the result."""
        votes = self.votes[result_id]
        return any(not votes[other] <= self.attacks.keys() for other in votes.keys() - {digest})

    def find_wrong_microbatches(self, result: ResultSent) -> set[int]:
        """Return those whose result is a gross corruption, or differs from an honest worker's."""
        refuted = [self.is_refuted(*claim) for claim in result.list_claims()]
        indices = itertools.compress(result.microbatches, itertools.cycle(refuted))
        return {*indices, *self.corrupt_microbatches.get(result, ())}

    def select_events(self, event_type: type[EventType]) -> list[EventType]:
        return [event for event in self.events if isinstance(event, event_type)]

    def get_min_attempt_count(self, attempt: AttemptId) -> int:
        """Return the number of attempts that had certainly ended when `attempt` opened."""
        start, depth = [
            (attempt_count, depth)
            for epoch, attempt_count, depth in self.timeline.depths
            if epoch <= attempt.epoch and attempt_count <= attempt.number
        ][-1]
        return max(start, attempt.number - depth + 1)

    def get_recorded_id(self, attempt: AttemptId) -> AttemptId:
        """A task has the expected step number, and a record the assigned one."""
        return self._recorded_ids.get((attempt.epoch, attempt.number), attempt)

    @functools.cached_property
    def _recorded_ids(self) -> dict[tuple[int, int], AttemptId]:
        attempts = [item.attempt for item in self.records if isinstance(item, Commit | Refusal)]
        return {(attempt.epoch, attempt.number): attempt for attempt in attempts}

    @functools.cached_property
    def _constant_labels(self) -> set[Digest]:
        """A sample of one repeated token has equal losses, so `noise` leaves them unchanged."""
        model = self.config.model
        labels = np.arange(model.vocabulary_size)[:, None].repeat(model.sequence_length, axis=1)
        return set(map(compute_digest, encode_tokens(labels)))

    def _is_attacked(self, result: ResultSent, first_number: float) -> bool:
        """An attack continues from attempt `first_number`, even if the expected step falls."""
        attack = self.attacks[result.node]
        return (
            is_gross_attack(attack)
            and (result.attempt.step >= attack.start_step or result.attempt.number >= first_number)
            and result.kind == _TASK_KINDS.get(attack.target or "")
        )
