"""Records and checks what `stagewise.testing.history` omits.

These are gradient products, redirections, delivered second opinions and provisional outliers, and
the results of stale, scaled and weight-gradient attackers.
"""

import dataclasses
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from unittest import mock

import msgspec
from msgspec.structs import replace

from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Admission, Join, ProjectGradient, Repeat, Repetition
from stagewise.testing.attack import MIXED_NAMES
from stagewise.testing.history.checker import MAX_ATTEMPTS_TO_EVICT, Violation
from stagewise.testing.history.composition import check_composition
from stagewise.testing.history.events import (
    Digest,
    Event,
    EventWriter,
    ResultSent,
    WorkerStarted,
    compute_digest,
    get_history_directory,
)
from stagewise.testing.history.history import History
from stagewise.testing.history.tap import TappedMessage
from stagewise.testing.history.timeline import CommittedStep
from stagewise.verification.judge import DirectionJudge

TASK_KINDS = {"activation": "forward", "input_gradient": "backward", "weight_gradient": "upload"}
REPEATING_ATTACKS = ("constant", "stale")
"""The first attacked tensor of each process of these is honest."""


class ProductRequested(Event, frozen=True):
    """A worker was asked for a gradient product."""

    attempt: AttemptId


class OpinionSent(Event, frozen=True):
    """A worker delivered a second opinion."""

    replica_hash: str
    is_forward: bool
    input: Digest


class Redirected(Event, frozen=True):
    """A worker that had lost its stage's owner was told of another."""


class OutlierPassed(Event, frozen=True):
    """A verifier let an outlier pass the seal provisionally."""

    attempt_number: int
    microbatch: int
    worker_id: int
    is_forward: bool


class SupplementRecorder:
    """Writes the events of one node to a subdirectory of the history."""

    def __init__(self, run_path: Path, name: str, is_durable: bool = False) -> None:
        self._name = name
        self._writer = EventWriter(get_history_directory(run_path), name, is_durable)
        self._requests: dict[tuple[int, int], Message] = {}

    def record_message(self, tapped: TappedMessage) -> None:
        """Call in the process of a worker."""
        key, message = (tapped.connection_id, tapped.call_id), tapped.message
        if isinstance(message, Repeat | Join):
            self._requests[key] = message
        elif isinstance(message, ProjectGradient):
            self._writer.write_event(ProductRequested(message.attempt, node=self._name))
        elif isinstance(message, Repetition):
            request = self._requests.pop(key)
            task = (request.replica_hash, request.is_forward, compute_digest(request.input))
            self._writer.write_event(OpinionSent(*task, node=self._name))
        elif isinstance(message, Admission):
            lost_owner = self._requests.pop(key).lost_owner
            if lost_owner not in (None, message.owner):
                self._writer.write_event(Redirected(node=self._name))

    def record_outliers(self) -> None:
        """Call in the process of a verifier. No message tells a worker of these verdicts."""
        seal_cohort = DirectionJudge.seal_cohort

        def seal_and_record(judge, observations, context, *arguments):
            flagged = seal_cohort(judge, observations, context, *arguments)
            is_forward = judge.result_name != "input gradient"
            for item in judge.sealed.provisional:
                fields = (context.attempt_number, item.microbatch, item.worker_id, is_forward)
                self._writer.write_event(OutlierPassed(*fields, node=self._name))
            return flagged

        mock.patch.object(DirectionJudge, "seal_cohort", seal_and_record).start()


def read_supplement(run_path: Path) -> list[Event]:
    decoder = msgspec.json.Decoder(ProductRequested | OpinionSent | Redirected | OutlierPassed)
    return [
        decoder.decode(line)
        for path in get_history_directory(get_history_directory(run_path)).glob("*.jsonl")
        for line in path.read_bytes().splitlines()
        if line.endswith(b"}")  # A SIGKILL can truncate an event.
    ]


def is_attacked(history: History, event: Event) -> bool:
    attack = history.attacks.get(event.node)
    if attack is None or attack.name not in MIXED_NAMES or attack.options:
        return False
    if not isinstance(event, ResultSent | ProductRequested):
        return False
    kind = event.kind if isinstance(event, ResultSent) else "upload"
    return kind == TASK_KINDS.get(attack.target) and event.attempt.step >= attack.start_step


def check_attacked_results(history: History) -> Iterator[str]:
    """Every commit is complete without the corrupt hand-offs and uploads of gross attackers."""
    events, attacking_names = [], set()
    for event in history.events:
        if isinstance(event, WorkerStarted):
            attacking_names.discard(event.node)
        if not is_attacked(history, event) or not isinstance(event, ResultSent):
            events.append(event)
        elif event.node not in attacking_names:
            attacking_names.add(event.node)
            if history.attacks[event.node].name in REPEATING_ATTACKS:
                events.append(replace(event, outputs=event.outputs[:1]))
    return check_composition(dataclasses.replace(history, events=events, attacks={}))


def list_committed_outliers(history: History) -> list[tuple[OutlierPassed, CommittedStep]]:
    steps = {step.commit.attempt.number: step for step in history.timeline.steps}
    return [
        (outlier, step)
        for outlier in history.select_events(OutlierPassed)
        if (step := steps.get(outlier.attempt_number)) and outlier.microbatch in step.samples
    ]


def check_outlier_reviews(history: History) -> Iterator[str]:
    """A quorum, or every other contributor, repeated each committed outlier on the same weights."""
    reviewers = defaultdict(set)
    for opinion in history.select_events(OpinionSent):
        reviewers[opinion.replica_hash, opinion.is_forward, opinion.input].add(opinion.node)
    stage_indices = {item.worker_id: item.stage_index for item in history.timeline.identities}
    for outlier, step in list_committed_outliers(history):
        attempt, name = step.commit.attempt, history.names[outlier.worker_id]
        contributors = step.commit.stages[stage_indices[outlier.worker_id]].contributors
        if outlier.worker_id not in contributors:
            continue  # The outlier is of an earlier epoch's attempt with the same number.
        # The contributors are a lower bound of both the active and the enrolled workers.
        required_count = max(1, min(1 + math.ceil(len(contributors) / 3), len(contributors) - 1))
        replica_hash = next(
            task.replica_hash for task in history.tasks[attempt] if task.node == name
        )
        names = {
            reviewer
            for result in history.results[attempt, name]
            if result.kind == "forward" and outlier.microbatch in result.microbatches
            for digest in [result.inputs[result.microbatches.index(outlier.microbatch)]]
            for reviewer in reviewers[replica_hash, outlier.is_forward, digest] - {name}
        }
        if len(names) < required_count:
            yield f"{attempt} commits an outlier of {name} after {len(names)} second opinions"


def check_product_requests(history: History) -> Iterator[str]:
    """An evicted worker is asked for no gradient product in a later attempt."""
    evictions = history.timeline.evictions
    last_attempts = {history.names[key]: number for key, (number, _) in evictions.items()}
    for request in history.select_events(ProductRequested):
        if request.attempt.number > last_attempts.get(request.node, request.attempt.number):
            yield f"{request.node} was asked for a product of {request.attempt} after its eviction"


def group_attacked_attempts(history: History) -> dict[str, set[int]]:
    """Return, by attacker, the numbers of the attempts in which it sent an attacked tensor."""
    attempt_numbers = defaultdict(set)
    for event in history.events:
        if is_attacked(history, event):
            attempt_numbers[event.node].add(event.attempt.number)
    return attempt_numbers


def check_eviction_deadline(history: History) -> Iterator[str]:
    """Attempts without a result of the attacker do not count, since faults stop attackers too."""
    for name, numbers in group_attacked_attempts(history).items():
        if len(numbers) > MAX_ATTEMPTS_TO_EVICT:
            yield f"{name} attacked in {len(numbers)} attempts"


CHECKS = (
    ("P1", check_attacked_results),
    ("P1", check_outlier_reviews),
    ("P3", check_product_requests),
    ("P4", check_eviction_deadline),
)


def find_supplement_violations(history: History) -> list[Violation]:
    return [Violation(name, detail) for name, check in CHECKS for detail in check(history)]


def check_supplement(history: History) -> dict[str, int]:
    """Raise on a violation. Return the result of `count_features`."""
    assert not (violations := find_supplement_violations(history)), violations[:10]
    return count_features(history)


def list_attempts_to_evict(history: History) -> list[int]:
    """For each evicted attacker, count all attempts from its first attacked tensor."""
    attempt_numbers = group_attacked_attempts(history)
    return [
        number - min(attempt_numbers[history.names[worker_id]]) + 1
        for worker_id, (number, _) in history.timeline.evictions.items()
        if history.names[worker_id] in attempt_numbers
    ]


def count_shadow_shares(history: History) -> int:
    """Count the workers of each step that ran only on inputs of an earlier committed step."""
    earlier_inputs, share_count = set(), 0
    stage_indices = {item.invitation_id: item.stage_index for item in history.timeline.identities}
    for step in history.timeline.steps:
        attempt, committed_inputs = step.commit.attempt, set()
        contributors = {
            history.names[key] for stage in step.commit.stages for key in stage.contributors
        }
        for name in {task.node for task in history.tasks.get(attempt, [])}:
            results = history.results.get((attempt, name), [])
            inputs = {key for item in results if item.kind == "forward" for key in item.inputs}
            if name in contributors:
                committed_inputs |= inputs
            elif inputs and stage_indices[name] > 0:  # At stage 0, a retry has the same input.
                share_count += inputs <= earlier_inputs
        earlier_inputs |= committed_inputs
    return share_count


def count_features(history: History) -> dict[str, int]:
    """Show which mechanisms the history exercised."""
    steps, counts = history.timeline.steps, Counter(map(type, history.events))
    snapshot_counts = [
        sum(
            old.snapshot != new.snapshot
            for old, new in zip(earlier.commit.stages, later.commit.stages, strict=True)
        )
        for earlier, later in pairwise(steps)
    ]
    return {
        "products": counts[ProductRequested],
        "opinions": counts[OpinionSent],
        "redirections": counts[Redirected],
        "outliers": counts[OutlierPassed],
        "committed outliers": len(list_committed_outliers(history)),
        "shadow shares": count_shadow_shares(history),
        "joint snapshots": sum(count > 1 for count in snapshot_counts),
        "evicted attackers": len(list_attempts_to_evict(history)),
        "most attempts to evict": max(list_attempts_to_evict(history), default=0),
    }
