"""Checks a history against the guarantees. Each check yields one text for each violation."""

import itertools
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

from stagewise.codecs.tokens import encode_inputs
from stagewise.protocol.records import OPERATOR_CHECK, AttemptId, Commit, Epoch, Evidence, Refusal
from stagewise.testing.history.composition import (
    check_composition,
    check_honest_participation,
    check_samples,
)
from stagewise.testing.history.events import (
    ChangeConfirmed,
    DetectorLoaded,
    EvictionConfirmed,
    EvictionRecorded,
    EvictionRequested,
    Joined,
    OutageEnded,
    OutlierLearned,
    ProgressReceived,
    ResultSent,
    StatusReceived,
    StepPrepared,
    TaskReceived,
    WorkersImpaired,
    compute_digests,
)
from stagewise.testing.history.history import History, is_delivery_attack, is_executor_replaced
from stagewise.testing.history.strikes import check_strike_durability, check_strikes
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
            expected: list[tuple[tuple[str, ...], float | None]] = [
                (tuple(stage.weights_hash for stage in commit.stages), commit.loss)
                for commit in _find_commits(history, event.attempt_count, count - 1)
            ]
            if any(change[:2] == ("rollback", count) for change in history.timeline.changes):
                # A status has no loss after a rollback past all of its `recent_steps`.
                expected += [(hashes, None) for hashes, _ in expected]
            if (event.weights_hashes, event.loss) not in expected:
                yield f"the operator saw other hashes or another loss for step {count - 1}"


def _find_commits(history: History, attempt_count: int, step: int) -> list[Commit]:
    """Return the commits of `step` that no rollback before `attempt_count` had removed."""
    branches = history.timeline.select_branches(attempt_count)
    return [steps[step].commit for steps in branches if step < len(steps)]


def check_confirmed_changes(history: History) -> Iterator[str]:
    """Each change that the operator was told of is in the ledger, at the step that it was told."""
    for event in history.select_events(ChangeConfirmed):
        if (event.kind, event.value, event.committed_step_count) not in history.timeline.changes:
            yield f"the ledger lacks {event}"


def check_served_weights(history: History) -> Iterator[str]:
    """A task has the weights that were the last committed ones when its attempt opened.

    Only a probe, which no commit uses, and its audits may have older committed ones.
    """
    timeline = history.timeline
    training_inputs = {key for item in history.select_events(ResultSent) for key in item.outputs}
    for step in timeline.all_steps:
        samples = history.get_samples(list(step.samples.values()))
        training_inputs.update(compute_digests(encode_inputs(samples)))
    for attempt, tasks in history.tasks.items():
        if history.get_min_attempt_count(attempt) > timeline.attempt_count:
            yield f"{attempt} has tasks, and the record of an earlier attempt is lost"
        outdated = [task for task in tasks if not _has_weights_of(history, task, attempt)]
        probes = [
            task
            for task in outdated
            if len(task.forward_inputs) == 1
            and training_inputs.isdisjoint(task.forward_inputs)
            and _is_probe(history, task, attempt)
        ]
        operands = {(task.replica_hash, item) for task in probes for item in task.forward_inputs}
        for task in outdated:
            audited = {(task.replica_hash, item) for item in task.audit_inputs}
            if task not in probes and not (audited and audited <= operands):
                yield f"{task.node} got uncommitted or outdated weights in {attempt}"


def _has_attack_started(history: History, name: str, evidence: Evidence) -> bool:
    """Below `start_step`, an executor attacks only if an earlier attempt has reached that step."""
    start_step, first_number = history.attacks[name].start_step, math.inf
    for event in (event for event in history.events if event.node == name):
        if is_executor_replaced(event):
            first_number = math.inf
        elif isinstance(event, TaskReceived) and event.attempt.number <= evidence.attempt_number:
            if event.attempt.step >= start_step:
                first_number = min(first_number, event.attempt.number)
            elif event.attempt.step == evidence.last_step and event.attempt.number >= first_number:
                return True
    return evidence.last_step >= start_step


def _is_probe(history: History, task: TaskReceived, attempt: AttemptId) -> bool:
    """A contributor gets a probe only on a new connection.

    A probe has weights that its verifier has served. They are thus not rolled back, and no other
    verifier has committed the stage since.
    """
    if _is_contributor(history, task.node, attempt) and not _has_rejoined(history, task):
        return False
    timeline = history.timeline
    branches = timeline.select_branches(_get_max_attempt_count(history, attempt))
    for steps, index in itertools.product(branches, timeline.list_stages(task.node)):
        for step in (item for item in reversed(steps) if item.commit.attempt < attempt):
            if step.commit.stages[index].replica_hash == task.replica_hash:
                return True
            if step.placements[index].owner != task.verifier:
                break
        else:
            if _has_initial_weights(history, task):
                return True
    return False


def _get_max_attempt_count(history: History, attempt: AttemptId) -> int:
    """Return the highest number of attempts that can have ended when `attempt` opened."""
    return min(attempt.number, history.timeline.epoch_ends.get(attempt.epoch, attempt.number))


def _has_rejoined(history: History, task: TaskReceived) -> bool:
    """Return whether the worker has joined between its other tasks of the attempt and `task`."""
    events = [
        event
        for event in history.events
        if event.node == task.node
        and (isinstance(event, Joined) or getattr(event, "attempt", None) == task.attempt)
    ]
    earlier = events[: events.index(task)]
    has_result = any(isinstance(event, ResultSent) for event in earlier)
    return has_result and isinstance(earlier[-1], Joined)


def _has_initial_weights(history: History, task: TaskReceived) -> bool:
    """Only the tasks of the first attempts show the hashes of the initial weights."""
    indices = history.timeline.list_stages(task.node)
    return any(
        item.replica_hash == task.replica_hash
        and not set(indices).isdisjoint(history.timeline.list_stages(item.node))
        and None in _find_base_commits(history, attempt)
        for attempt, items in history.tasks.items()
        for item in items
    )


def _has_weights_of(history: History, task: TaskReceived, attempt: AttemptId) -> bool:
    commits = _find_base_commits(history, attempt)
    # A worker's new stage may give it a probe of an attempt before its move.
    indices = history.timeline.list_stages(task.node)
    stages = [commit.stages[index] for commit in filter(None, commits) for index in indices]
    return None in commits or task.replica_hash in (None, *(item.replica_hash for item in stages))


def _is_contributor(history: History, name: str, attempt: AttemptId) -> bool:
    return any(
        history.names[worker_id] == name
        for record in history.records
        if isinstance(record, Commit) and record.attempt == attempt
        for stage in record.stages
        for worker_id in stage.contributors
    )


def _find_base_commits(history: History, attempt: AttemptId) -> list[Commit | None]:
    """Return the commits whose weights `attempt` may use. None stands for the initial weights."""
    commits: list[Commit | None] = []
    max_count = _get_max_attempt_count(history, attempt)
    for steps in history.timeline.select_branches(max_count):
        oldest, newest = (
            bisect_left(steps, count, key=lambda step: step.commit.attempt.number)
            for count in (history.get_min_attempt_count(attempt), max_count)
        )
        versions = set(range(oldest, newest + 1))
        if newest < len(steps) and steps[newest].commit.attempt == attempt:
            versions &= {steps[newest].commit.weight_version}
        commits += [steps[version - 1].commit if version else None for version in versions]
    return commits


def check_eviction_permanence(history: History) -> Iterator[str]:
    """An eviction that anyone heard of is in the ledger, and ends the worker's part in the run."""
    evictions = history.timeline.evictions
    announced = {event.worker_id for event in history.select_events(EvictionConfirmed)}
    announced.update(item.worker_id for item in history.select_events(Joined) if item.is_evicted)
    for status in history.select_events(StatusReceived):
        announced.update(status.evicted_worker_ids)
    for worker_id in sorted(announced - evictions.keys()):
        yield f"the eviction of worker {worker_id} was announced and is not in the ledger"
    joined_as_evicted = set()
    for event in history.events:
        if isinstance(event, Joined) and event.is_evicted:
            joined_as_evicted.add(event.worker_id)
        elif isinstance(event, EvictionRecorded) and event.worker_id in joined_as_evicted:
            yield f"worker {event.worker_id} heard of its eviction before it was confirmed"
    for step in history.timeline.all_steps:
        for stage in step.commit.stages:
            for worker_id in step.evicted_worker_ids & {*stage.contributors, *stage.auditors}:
                yield f"the evicted worker {worker_id} contributed to {step.commit.attempt}"
    counts = {history.names.get(key): count for key, (count, _) in evictions.items()}
    for task in history.select_events(TaskReceived):
        if history.get_min_attempt_count(task.attempt) > counts.get(task.node, task.attempt.number):
            yield f"{task.node} got a task of {task.attempt} after its eviction"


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
        is_slow = attack is not None and is_delivery_attack(attack)
        if evidence.check == OPERATOR_CHECK:
            is_justified = worker_id in requested
        else:
            is_justified = bool(
                attack and not is_slow and _has_attack_started(history, name, evidence)
            )
        if not is_justified:
            yield is_slow or name in absent, f"{name} sent only honest results: {evidence}"


def check_honest_workers(history: History) -> Iterator[str]:
    """Only the operator evicts an honest worker."""
    return (detail for is_slow, detail in _find_wrongful_evictions(history) if not is_slow)


def check_honest_digests(history: History) -> Iterator[str]:
    """Honest workers return the same bytes for the same arguments, in any role and at any time."""
    for votes in history.votes.values():
        groups = list(filter(None, (names - history.attacks.keys() for names in votes.values())))
        if len(groups) > 1:
            yield f"honest workers disagree on a result: {sorted(map(sorted, groups))}"


def check_slow_workers(history: History) -> Iterator[str]:
    """Neither lateness nor a disconnection leads to an eviction."""
    return (detail for is_slow, detail in _find_wrongful_evictions(history) if is_slow)


def check_record_order(history: History) -> Iterator[str]:
    """Only the current leader ends attempts, and each attempt ends once and in order."""
    epoch = attempt_count = 0
    for record in history.records:
        if isinstance(record, Epoch):
            if record.epoch <= epoch:
                yield f"epoch {record.epoch} follows epoch {epoch}"
            epoch = record.epoch
        elif isinstance(record, Commit | Refusal):
            if (record.attempt.epoch, record.attempt.number) != (epoch, attempt_count):
                yield f"{record.attempt} ended in epoch {epoch}, after {attempt_count} attempts"
            attempt_count += 1


def check_ownership(history: History) -> Iterator[str]:
    """Each stage's owner gave the committed tasks, and prepared the committed state."""
    prepared = {(event.node, event.stage) for event in history.select_events(StepPrepared)}
    for step in history.timeline.all_steps:
        attempt = step.commit.attempt
        for stage, placement in zip(step.commit.stages, step.placements, strict=True):
            if (placement.owner, stage) not in prepared:
                yield f"{placement.owner} did not prepare its stage of {attempt}"
        owners = {
            history.names.get(worker_id): placement.owner
            for stage, placement in zip(step.commit.stages, step.placements, strict=True)
            for worker_id in stage.contributors
        }
        for task in history.tasks.get(attempt, []):
            is_owner = owners.get(task.node, task.verifier) == task.verifier
            if not (is_owner or _is_from_next_stage(history, step, task)):
                yield f"{task.verifier} does not own the stage of {task.node} in {attempt}"


def _is_from_next_stage(history: History, step: CommittedStep, task: TaskReceived) -> bool:
    """A worker that moves can get a probe of any attempt of the last open window."""
    attempt, timeline = step.commit.attempt, history.timeline
    indices = {
        timeline.find_stage(task.node, AttemptId(attempt.epoch, attempt.number + offset + 1, 0))
        for offset in range(max(depth for *_, depth in timeline.depths))
    }
    return any(key is not None and step.placements[key].owner == task.verifier for key in indices)


def check_outages(history: History) -> Iterator[str]:
    """A step that began and was reported during a node's outage does not depend on that node."""
    statuses = history.select_events(StatusReceived)
    for outage in history.select_events(OutageEnded):
        for step in _select_steps_within(history, statuses, outage):
            nodes = {name for stage in step.commit.stages for name in stage.holders}
            for stage in step.commit.stages:
                worker_ids = (*stage.contributors, *stage.auditors)
                nodes.update(history.names.get(key, "") for key in worker_ids)
            if outage.node in nodes:
                yield f"{step.commit.attempt} names {outage.node}, which was cut off"


def _select_steps_within(
    history: History, statuses: list[StatusReceived], outage: OutageEnded
) -> Iterator[CommittedStep]:
    reported_count = max(
        (item.attempt_count for item in statuses if item.monotonic_time < outage.monotonic_time),
        default=0,
    )
    for step in history.timeline.all_steps:
        if step.commit.attempt.number < reported_count and all(
            task.monotonic_time > outage.start_time
            for task in history.tasks.get(step.commit.attempt, ())
        ):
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


def check_baselines(history: History) -> Iterator[str]:
    """An outlier in a baseline is not wrong, and a peer has confirmed its digest before."""
    results: defaultdict[int, list[ResultSent]] = defaultdict(list)
    for event in history.events:
        if isinstance(event, ResultSent):
            results[event.attempt.number].append(event)
        elif isinstance(event, OutlierLearned):
            name, items = history.names[event.worker_id], results[event.attempt_number]
            audits = [item for item in items if item.kind == "audit" and item.node != name]
            audited = {claim for item in audits for claim in item.list_claims()}
            if not any(
                item.list_claims()[item.microbatches.index(event.microbatch)] in audited
                and event.microbatch not in history.find_wrong_microbatches(item)
                for item in items
                if item.kind in ("forward", "backward")
                and item.node == name
                and event.microbatch in item.microbatches
            ):
                yield f"an unconfirmed outlier of {name} entered a baseline: {event}"


def count_attempts_to_evict(history: History) -> dict[str, int]:
    """Count each gross attacker's attempts from its first corrupt result to its eviction.

    Without an eviction, count to the end of the ledger. An attempt is exempt only if an injected
    fault had stopped the attacker, or the faults and attacks had left no honest quorum. One with a
    corrupt result of the attacker is never exempt if it committed, or if two honest peers answered.
    """
    timeline, impaired = history.timeline, _collect_impaired_names(history)
    last_numbers = {
        history.names[key]: max(count, evidence.attempt_number)
        for key, (count, evidence) in timeline.evictions.items()
    }
    results = sorted(history.corrupt_microbatches, key=lambda result: -result.attempt.number)
    attacked = _collect_attacked_attempts(history)
    counts = {}
    for name, first in {result.node: result.attempt for result in results}.items():
        names = {
            peer
            for peer in history.names.values()
            if timeline.find_stage(peer, first) == timeline.find_stage(name, first)
        }
        honest_names, quorum = names - history.attacks.keys(), max(2, len(names) // 3 + 1)
        counts[name] = sum(
            (name not in impaired[number] and len(honest_names - impaired[number]) >= quorum)
            or (name, number) in attacked
            for number in range(first.number, last_numbers.get(name, timeline.attempt_count) + 1)
        )
    return counts


def _collect_attacked_attempts(history: History) -> set[tuple[str, int]]:
    """Return the sender and attempt number of each corrupt result that no fault exempts."""
    find_stage = history.timeline.find_stage
    committed = {step.commit.attempt.number for step in history.timeline.all_steps}
    senders = {(result.node, result.attempt) for result in history.select_events(ResultSent)}
    honest_counts = Counter(
        (find_stage(name, attempt), attempt)
        for name, attempt in senders
        if name not in history.attacks
    )
    return {
        (result.node, result.attempt.number)
        for result in history.corrupt_microbatches
        if result.attempt.number in committed
        or honest_counts[find_stage(result.node, result.attempt), result.attempt] > 1
    }


def _collect_impaired_names(history: History) -> defaultdict[int, set[str]]:
    """Return, by attempt number, the nodes that the fault injector reports as stopped."""
    impaired = defaultdict[int, set[str]](set)
    for event in history.select_events(WorkersImpaired):
        impaired[event.attempt_number] |= event.names
    tasks = history.select_events(TaskReceived)
    for outage, task in itertools.product(history.select_events(OutageEnded), tasks):
        if outage.start_time <= task.monotonic_time <= outage.monotonic_time:
            impaired[task.attempt.number].add(outage.node)
    return impaired


def check_eviction_deadline(history: History) -> Iterator[str]:
    """Refused attempts count, and so do those in which the attacker or its peers got no task."""
    for name, count in count_attempts_to_evict(history).items():
        if count > MAX_ATTEMPTS_TO_EVICT:
            yield f"{name} sent corrupt results, and remained for {count} attempts"


CHECKS: dict[str, tuple[Callable[[History], Iterator[str]], ...]] = {
    "P1": (check_samples, check_composition),
    "P2": (check_reported_steps, check_confirmed_changes, check_served_weights),
    "P3": (check_eviction_permanence, check_identities),
    "P4": (check_eviction_deadline,),
    "P5": (check_honest_workers, check_honest_digests),
    "P6": (check_record_order, check_ownership, check_outages, check_honest_participation),
    "P7": (check_strikes,),
    "P8": (check_detector_state, check_strike_durability, check_baselines),
    "P9": (check_slow_workers,),
}


def find_violations(history: History) -> list[Violation]:
    return [
        Violation(guarantee, detail)
        for guarantee, checks in CHECKS.items()
        for check in checks
        for detail in dict.fromkeys(check(history))
    ]
