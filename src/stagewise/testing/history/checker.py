"""Judges a history against the guarantees. Each check yields one text for each violation."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

from stagewise.protocol.records import OPERATOR_CHECK, Commit
from stagewise.testing.history.composition import check_composition
from stagewise.testing.history.events import (
    DetectorLoaded,
    Event,
    EvictionConfirmed,
    EvictionRequested,
    Joined,
    OutageEnded,
    ProgressReceived,
    RepeatReceived,
    ResultSent,
    StatusReceived,
    TaskReceived,
)
from stagewise.testing.history.history import DELIVERY_ATTACKS, History
from stagewise.testing.history.timeline import CommittedStep

MAX_ATTEMPTS_TO_EVICT = 20


class Violation(NamedTuple):
    """`guarantee` is a name from docs/guarantees.md, such as `P2`."""

    guarantee: str
    detail: str


def check_reported_steps(history: History) -> Iterator[str]:
    """Every step that anyone heard of is in the final ledger, with the same hashes and loss."""
    branches = history.timeline.select_branches()
    for steps in branches:
        if [step.commit.attempt.step for step in steps] != list(range(len(steps))):
            yield "the committed steps are not consecutive"
    max_count = max(map(len, branches))
    for event in history.events:
        if not isinstance(event, StatusReceived | ProgressReceived):
            continue
        count = event.committed_step_count
        if count > max_count:
            yield f"{event.node} heard of {count} committed steps, and the ledger has {max_count}"
        elif count and isinstance(event, StatusReceived):
            expected = [
                (tuple(stage.weights_hash for stage in commit.stages), commit.loss)
                for commit in _find_commits(history, event.attempt_count, count - 1)
            ]
            if (event.weights_hashes, event.loss) not in expected:
                yield f"the operator saw other hashes or another loss for step {count - 1}"


def _find_commits(history: History, attempt_count: int, step: int) -> list[Commit]:
    """Return the commits of `step` that no rollback before `attempt_count` had removed."""
    branches = history.timeline.select_branches(attempt_count)
    return [steps[step].commit for steps in branches if step < len(steps)]


def check_served_weights(history: History) -> Iterator[str]:
    """A worker computes only on the weights of the previous commit, also after any restart."""
    stage_indices = {item.invitation_id: item.stage_index for item in history.timeline.identities}
    for task in history.select_events(TaskReceived):
        if task.attempt.step == 0:
            continue
        if not (commits := _find_commits(history, task.attempt.number, task.attempt.step - 1)):
            yield f"{task.node} got a task of {task.attempt}, whose previous step is lost"
        elif task.replica_hash and task.node in stage_indices:
            stages = [commit.stages[stage_indices[task.node]] for commit in commits]
            if all(task.replica_hash != stage.replica_hash for stage in stages):
                yield f"{task.node} got uncommitted weights in {task.attempt}"
    for repeat in history.select_events(RepeatReceived):
        if repeat.replica_hash not in history.replica_attempt_numbers:
            yield f"{repeat.node} was asked for a second opinion on uncommitted weights"


def check_eviction_permanence(history: History) -> Iterator[str]:
    """An eviction that anyone heard of is in the ledger, and ends the worker's part in the run."""
    evictions = history.timeline.evictions
    announced = {event.worker_id for event in history.select_events(EvictionConfirmed)}
    announced.update(item.worker_id for item in history.select_events(Joined) if item.is_evicted)
    for status in history.select_events(StatusReceived):
        announced.update(status.evicted_worker_ids)
    for worker_id in sorted(announced - evictions.keys()):
        yield f"the eviction of worker {worker_id} was announced and is not in the ledger"
    for step in history.timeline.all_steps:
        for stage in step.commit.stages:
            for worker_id in step.evicted_worker_ids.intersection(stage.contributors):
                yield f"the evicted worker {worker_id} contributed to {step.commit.attempt}"
    last_attempts = {history.names.get(key): number for key, (number, _) in evictions.items()}
    for task in history.select_events(TaskReceived):
        if task.attempt.number > last_attempts.get(task.node, task.attempt.number):
            yield f"{task.node} got a task of {task.attempt} after its eviction"
    for repeat in history.select_events(RepeatReceived):
        attempt_number = history.replica_attempt_numbers.get(repeat.replica_hash, 0)
        if attempt_number > last_attempts.get(repeat.node, attempt_number):
            yield f"{repeat.node} was asked for a second opinion after its eviction"


def check_identities(history: History) -> Iterator[str]:
    """An invitation enrols one key, and a worker is admitted only under its own ID."""
    for field_name in ("worker_id", "public_key", "invitation_id"):
        counts = Counter(getattr(item, field_name) for item in history.timeline.identities)
        yield from (
            f"{field_name} {key!r} is enrolled twice" for key in counts - Counter(set(counts))
        )
    for event in history.select_events(Joined):
        if (owner := history.names.get(event.worker_id)) != event.node:
            yield f"{event.node} was admitted as worker {event.worker_id}, which is {owner}"


def _find_wrongful_evictions(history: History) -> Iterator[tuple[bool, str]]:
    """Yield whether the worker had been slow or absent, and the violation."""
    requested = {event.worker_id for event in history.select_events(EvictionRequested)}
    absent = {event.node for event in history.select_events(OutageEnded)}
    for worker_id, (_, evidence) in history.timeline.evictions.items():
        name = history.names[worker_id]
        attack = history.attacks.get(name)
        is_slow = attack is not None and attack.name in DELIVERY_ATTACKS
        if evidence.check == OPERATOR_CHECK:
            is_justified = worker_id in requested
        else:
            is_justified = bool(attack and not is_slow and evidence.last_step >= attack.start_step)
        if not is_justified:
            yield is_slow or name in absent, f"{name} sent only honest results: {evidence}"


def check_honest_workers(history: History) -> Iterator[str]:
    """Only the operator evicts an honest worker."""
    return (detail for is_slow, detail in _find_wrongful_evictions(history) if not is_slow)


def check_slow_workers(history: History) -> Iterator[str]:
    """Neither lateness nor a disconnection leads to an eviction."""
    return (detail for is_slow, detail in _find_wrongful_evictions(history) if is_slow)


def check_fencing(history: History) -> Iterator[str]:
    """Only the current leader commits, and only each stage's owner gave the committed tasks."""
    for step in history.timeline.all_steps:
        attempt = step.commit.attempt
        if attempt.epoch != step.epoch:
            yield f"{attempt} was committed in epoch {step.epoch}"
        owners = {
            history.names.get(worker_id): placement.owner
            for stage, placement in zip(step.commit.stages, step.placements, strict=True)
            for worker_id in stage.contributors
        }
        for task in history.tasks.get(attempt, []):
            if owners.get(task.node, task.verifier) != task.verifier:
                yield f"{task.verifier} does not own the stage of {task.node} in {attempt}"


def check_outages(history: History) -> Iterator[str]:
    """A step that began and was reported during a node's outage does not depend on that node."""
    statuses = history.select_events(StatusReceived)
    for outage in history.select_events(OutageEnded):
        for step in _select_steps_within(history, statuses, outage):
            nodes = {name for stage in step.commit.stages for name in stage.holders}
            for stage in step.commit.stages:
                nodes.update(history.names.get(key, "") for key in stage.contributors)
            if outage.node in nodes:
                yield f"{step.commit.attempt} names {outage.node}, which was cut off"


def _select_steps_within(
    history: History, statuses: list[StatusReceived], outage: OutageEnded
) -> Iterator[CommittedStep]:
    """Use only times from the outage's clock. Attempt numbers order the other machines' events."""

    def is_after_start(event: Event) -> bool:
        return event.clock_id == outage.clock_id and event.monotonic_time > outage.start_time

    reported_count, open_attempt_number, has_started = 0, 0, False
    for status in statuses:
        if status.clock_id == outage.clock_id and status.monotonic_time < outage.monotonic_time:
            reported_count = max(reported_count, status.attempt_count)
            if not has_started:  # The first status in the outage bounds the attempt at its start.
                open_attempt_number = max(open_attempt_number, status.attempt_count)
            has_started = is_after_start(status)
    for step in history.timeline.all_steps:
        attempt, tasks = step.commit.attempt, history.tasks.get(step.commit.attempt)
        if attempt.number >= reported_count:
            return
        if attempt.number > open_attempt_number or (tasks and all(map(is_after_start, tasks))):
            yield step


def check_detector_state(history: History) -> Iterator[str]:
    """A verifier loads a stored detector state that is no older than the verifier's process."""
    for load in history.select_events(DetectorLoaded):
        attempt_count = load.min_attempt_count
        candidates = history.timeline.detector_hashes[attempt_count:]
        if all(hashes.get(load.stage_index) != load.state_hash for hashes in candidates):
            yield (
                f"{load.node} started stage {load.stage_index} from detector state "
                f"{load.state_hash}, which is older than attempt {attempt_count} or unknown"
            )


def check_evidence_retention(history: History) -> Iterator[str]:
    """Strikes survive restarts, so a gross attacker takes part in few committed attempts."""
    committed = {step.commit.attempt for step in history.timeline.steps}
    attempts = defaultdict(set)
    for result in history.select_events(ResultSent):
        if result.attempt in committed and history.is_corrupt(result):
            attempts[result.node].add(result.attempt)
    for name, attacked in attempts.items():
        if len(attacked) > MAX_ATTEMPTS_TO_EVICT:
            yield f"{name} sent corrupt hand-offs in {len(attacked)} attempts"


CHECKS: dict[str, tuple[Callable[[History], Iterator[str]], ...]] = {
    "P1": (check_composition,),
    "P2": (check_reported_steps, check_served_weights),
    "P3": (check_eviction_permanence, check_identities),
    "P5": (check_honest_workers,),
    "P6": (check_fencing, check_outages),
    "P8": (check_detector_state, check_evidence_retention),
    "P9": (check_slow_workers,),
}


def find_violations(history: History) -> list[Violation]:
    return [
        Violation(guarantee, detail)
        for guarantee, checks in CHECKS.items()
        for check in checks
        for detail in dict.fromkeys(check(history))
    ]
