"""The history checker accepts a real history, and rejects each altered copy of it."""

import dataclasses
from collections.abc import Callable

import pytest
from msgspec.structs import replace

from stagewise.adversaries.specification import AttackSpec
from stagewise.codecs.tokens import encode_tokens
from stagewise.detection.worker_record import WorkerRecord, decode_record, encode_record
from stagewise.protocol.records import (
    AttemptId,
    Commit,
    Enrolment,
    Epoch,
    Eviction,
    EvictionDecision,
    Evidence,
    Rebalance,
    Rollback,
    Strikes,
    WorkerMove,
)
from stagewise.protocol.worker import UploadFormat
from stagewise.testing.history.checker import (
    check_honest_workers,
    check_ownership,
    check_served_weights,
    count_attempts_to_evict,
    find_violations,
)
from stagewise.testing.history.events import (
    ChangeConfirmed,
    DetectorLoaded,
    Event,
    EvictionRecorded,
    Joined,
    OutageEnded,
    ProcessStarted,
    ResultSent,
    StatusReceived,
    StepPrepared,
    StrikeReceived,
    TaskReceived,
    TrueResultsComputed,
    UploadsSummed,
    WorkersImpaired,
    compute_digest,
)
from stagewise.testing.history.history import History
from stagewise.testing.history.strikes import check_strike_durability, check_strikes
from stagewise.verifier.audits.gross_results import GROSS_UPLOAD_DETAIL
from tests.promises.recorded_cluster import RecordedCluster, check_history

STEP = 25
"""The step that most copies alter. The attacker is evicted before it."""
EVIDENCE = Evidence("norm", STEP, STEP, 2.0, 1.0, "altered")


@pytest.fixture(scope="module")
def history(tmp_path_factory) -> History:
    directory = tmp_path_factory.mktemp("run")
    with RecordedCluster(directory, ["noise,stage=1"], workers_per_stage=4) as cluster:
        cluster.wait_for_steps(STEP + 2)
        cluster.erase_node("verifier-1")
        cluster.wait_for_more_steps(2)
    return check_history(cluster)


def get_commit(history: History, step: int = STEP) -> Commit:
    return history.timeline.steps[step].commit


def get_contributor(history: History, stage_index: int = 1) -> int:
    return get_commit(history).stages[stage_index].contributors[0]


def alter_commit(history: History, step: int = STEP, **changes) -> History:
    commit = get_commit(history, step)
    records = [replace(item, **changes) if item is commit else item for item in history.records]
    return dataclasses.replace(history, records=records)


def alter_stage(history: History, **changes) -> History:
    first, middle, last = get_commit(history).stages
    return alter_commit(history, stages=(first, replace(middle, **changes), last))


def alter_events(history: History, event_type: type, alter: Callable[..., Event]) -> History:
    events = [alter(item) if isinstance(item, event_type) else item for item in history.events]
    return dataclasses.replace(history, events=events)


def alter_results(history: History, kind: str, stage_index: int, **changes) -> History:
    """Replace fields of the results of `STEP`. Each change maps the old value to the new one."""

    def alter_result(result: ResultSent) -> ResultSent:
        is_selected = (result.kind, history.get_recorded_id(result.attempt).step) == (kind, STEP)
        if not is_selected or not result.node.startswith(f"worker-{stage_index}"):
            return result
        values = {name: change(getattr(result, name)) for name, change in changes.items()}
        return replace(result, **values)

    return alter_events(history, ResultSent, alter_result)


def alter_sums(history: History, **changes) -> History:
    """Like `alter_results`, for the sums of all stages."""

    def alter_sum(event: UploadsSummed) -> UploadsSummed:
        values = {name: change(getattr(event, name)) for name, change in changes.items()}
        is_selected = history.get_recorded_id(event.attempt).step == STEP
        return replace(event, **values) if is_selected else event

    return alter_events(history, UploadsSummed, alter_sum)


def alter_summed_upload(history: History, **changes) -> History:
    return alter_sums(history, uploads=lambda old: (replace(old[0], **changes), *old[1:]))


def corrupt_digests(digests: tuple[str, ...]) -> tuple[str, ...]:
    return ("0",) * len(digests)


def add_events(history: History, *events: Event) -> History:
    return dataclasses.replace(history, events=[*history.events, *events])


def insert_record(history: History, record, index: int | None = None) -> History:
    """By default, insert just before the commit of `STEP`."""
    records = list(history.records)
    records.insert(records.index(get_commit(history)) if index is None else index, record)
    return dataclasses.replace(history, records=records)


def evict_at_end(history: History, evidence: Evidence = EVIDENCE) -> History:
    eviction = Eviction((EvictionDecision(get_contributor(history), evidence),))
    return insert_record(history, eviction, len(history.records))


def declare_attack(history: History, attack: AttackSpec) -> History:
    attacks = {**history.attacks, history.names[get_contributor(history)]: attack}
    return dataclasses.replace(history, attacks=attacks)


def starve_honest_peers(history: History) -> History:
    history = declare_attack(history, AttackSpec("zeros", target="activation"))
    events = [event for event in history.events if event.node in history.attacks]
    return dataclasses.replace(history, events=events)


def impair_all_workers(history: History) -> History:
    """An attempt that commits with a corrupt result counts, whatever the faults."""
    history = declare_attack(history, AttackSpec("zeros", target="activation"))
    names, numbers = frozenset(history.names.values()), range(history.timeline.attempt_count + 1)
    return add_events(history, *(WorkersImpaired(number, names, node="") for number in numbers))


def commit_attacker_alone(history: History) -> History:
    return alter_stage(starve_honest_peers(history), contributors=(get_contributor(history),))


def commit_flagged_microbatches(history: History) -> History:
    step = next(item for item in history.timeline.steps if item.commit.requeued)
    return alter_commit(history, step.commit.attempt.step, requeued={})


def commit_sample_twice(history: History) -> History:
    return alter_commit(history, sample_ranges=get_commit(history, STEP - 1).sample_ranges)


def skip_sample(history: History) -> History:
    *ranges, (start, stop) = get_commit(history, STEP - 8).sample_ranges
    return alter_commit(history, STEP - 8, sample_ranges=(*ranges, (start + 1, stop)))


def remove_records(history: History, record_type: type) -> History:
    records = [record for record in history.records if not isinstance(record, record_type)]
    return dataclasses.replace(history, records=records)


def evict_all_auditors(history: History) -> History:
    decisions = [EvictionDecision(key, EVIDENCE) for key in get_commit(history).stages[1].auditors]
    return insert_record(history, Eviction(tuple(decisions)))


def postpone_attack(history: History) -> History:
    attacks = dict.fromkeys(history.attacks, AttackSpec("noise", start_step=STEP))
    return dataclasses.replace(history, attacks=attacks)


def remove_forged_digests(history: History) -> History:
    def alter_result(result: ResultSent) -> ResultSent:
        is_forged = result.node in history.attacks
        return replace(result, outputs=(), result_ids=()) if is_forged else result

    return alter_events(history, ResultSent, alter_result)


def erase_strikes(history: History) -> History:
    strikes = next(item for item in history.records if isinstance(item, Strikes))
    records = dict.fromkeys(strikes.records, encode_record(WorkerRecord()))
    return insert_record(history, Strikes(records))


def repeat_last_strike(history: History, alter_attempts) -> History:
    """Append a strike with other evidence. `alter_attempts` maps the last `strike_attempts`."""
    strikes = next(item for item in history.records[::-1] if isinstance(item, Strikes))
    worker_id, data = next(iter(strikes.records.items()))
    last = decode_record(data)
    record = replace(last, strike_attempts=alter_attempts(last.strike_attempts), evidence=EVIDENCE)
    return insert_record(history, Strikes({worker_id: encode_record(record)}), len(history.records))


def reuse_invitation(history: History) -> History:
    identity = replace(history.timeline.identities[0], worker_id=1000, public_key=b"new")
    return insert_record(history, Enrolment((identity,)))


def send_task_after_eviction(history: History) -> History:
    (attacker,) = history.attacks
    task = TaskReceived("verifier-1", get_commit(history).attempt, None, node=attacker)
    return add_events(history, task)


def announce_eviction_early(history: History) -> History:
    (worker_id,), (name,) = history.timeline.evictions, history.attacks
    return add_events(
        history, Joined(worker_id, True, node=name), EvictionRecorded(worker_id, node="ledger")
    )


def serve_old_weights(history: History) -> History:
    replica_hash = get_commit(history, STEP - 6).stages[1].replica_hash
    task = ("verifier-1", get_commit(history).attempt, replica_hash)
    return add_events(history, TaskReceived(*task, node=history.names[get_contributor(history)]))


def load_detector(history: History, attempt_count: int) -> History:
    state_hash = history.timeline.detector_hashes[attempt_count].get(1)
    restart = max(history.select_events(DetectorLoaded), key=lambda load: load.min_attempt_count)
    return add_events(
        history, DetectorLoaded(1, state_hash, restart.min_attempt_count, node="verifier-1")
    )


def roll_back_ledger(history: History) -> History:
    records = history.records[: history.records.index(get_commit(history))]
    return dataclasses.replace(history, records=records)


ALTERED_HISTORIES: list[tuple[str, str, Callable[[History], History]]] = [
    ("P1", "has no honest", commit_flagged_microbatches),
    (
        "P1",
        "skips samples",
        skip_sample,
    ),
    ("P1", "again", commit_sample_twice),
    (
        "P1",
        "forward pass at stage 0",
        lambda h: alter_results(h, "forward", 0, inputs=corrupt_digests),
    ),
    (
        "P1",
        "forward pass at stage 2",
        lambda h: alter_results(h, "forward", 2, labels=corrupt_digests),
    ),
    (
        "P1",
        "backward pass at stage 0",
        lambda h: alter_results(h, "backward", 0, inputs=corrupt_digests),
    ),
    (
        "P1",
        "backward pass at stage 1",
        lambda h: alter_results(h, "backward", 1, outputs=corrupt_digests),
    ),
    (
        "P1",
        "no honest upload",
        lambda h: alter_results(h, "upload", 2, microbatches=lambda old: (*old, 99)),
    ),
    (
        "P1",
        "forward pass at stage 1",
        lambda h: declare_attack(h, AttackSpec("zeros", target="activation")),
    ),
    (
        "P1",
        "forward pass at stage 1",
        lambda h: declare_attack(h, AttackSpec("constant", target="activation", start_step=STEP)),
    ),
    ("P1", "no peer repeated", lambda h: alter_results(h, "audit", 1, result_ids=corrupt_digests)),
    ("P1", "no peer repeated", lambda h: alter_results(h, "audit", 1, outputs=corrupt_digests)),
    (
        "P5",
        "honest workers disagree",
        lambda h: alter_results(h, "transfer", 1, outputs=corrupt_digests),
    ),
    ("P1", "no honest upload", lambda h: alter_summed_upload(h, digest="0")),
    ("P1", "with the digest of its upload", lambda h: alter_summed_upload(h, digest="0")),
    (
        "P1",
        "no honest upload",
        lambda h: alter_summed_upload(h, upload_format=UploadFormat("float32", -1)),
    ),
    ("P1", "summed microbatches", lambda h: alter_sums(h, uploads=lambda old: old[1:])),
    ("P1", "summed microbatches", lambda h: alter_sums(h, uploads=lambda old: old + old[:1])),
    ("P1", "its uploads' sum", lambda h: alter_sums(h, relative_error=lambda old: 1e-5)),
    ("P1", "summed no uploads", lambda h: alter_sums(h, node=lambda old: "verifier-9")),
    (
        "P1",
        "forward pass at stage 2",
        lambda h: alter_results(h, "forward", 2, outputs=corrupt_digests),
    ),
    (
        "P5",
        "honest workers disagree",
        lambda h: alter_results(h, "upload", 0, outputs=corrupt_digests),
    ),
    ("P1", "no peer repeated", evict_all_auditors),
    (
        "P1",
        "no honest upload",
        lambda h: declare_attack(h, AttackSpec("scale", target="weight_gradient")),
    ),
    ("P2", "operator heard of", roll_back_ledger),
    ("P2", "outdated weights", serve_old_weights),
    (
        "P2",
        "other hashes",
        lambda h: alter_events(h, StatusReceived, lambda item: replace(item, weights_hashes=())),
    ),
    ("P2", "got uncommitted", lambda h: alter_stage(h, replica_hash="other")),
    ("P2", "the ledger lacks", lambda h: add_events(h, ChangeConfirmed("rollback", 0, 9, node=""))),
    ("P3", "not in the ledger", lambda h: remove_records(h, Eviction)),
    (
        "P3",
        "contributed to",
        lambda h: insert_record(h, Eviction((EvictionDecision(get_contributor(h), EVIDENCE),))),
    ),
    ("P3", "after its eviction", send_task_after_eviction),
    ("P3", "before it was confirmed", announce_eviction_early),
    ("P3", "enrolled twice", reuse_invitation),
    (
        "P3",
        "was admitted as",
        lambda h: add_events(h, Joined(get_contributor(h), False, node="worker-0-0")),
    ),
    (
        "P4",
        "sent corrupt results",
        lambda h: declare_attack(h, AttackSpec("zeros", target="activation")),
    ),
    ("P4", "sent corrupt results", starve_honest_peers),
    ("P4", "sent corrupt results", impair_all_workers),
    ("P5", "only honest results", evict_at_end),
    ("P5", "only honest results", lambda h: evict_at_end(h, replace(EVIDENCE, check="operator"))),
    ("P6", "ended in epoch", lambda h: insert_record(h, Epoch(1000, "coordinator-1"))),
    (
        "P6",
        "does not own",
        lambda h: alter_events(h, TaskReceived, lambda item: replace(item, verifier="verifier-9")),
    ),
    ("P6", "only attackers worked", commit_attacker_alone),
    ("P6", "was cut off", lambda h: add_events(h, OutageEnded(0.0, node="verifier-1"))),
    (
        "P6",
        "did not prepare",
        lambda h: alter_events(h, StepPrepared, lambda item: replace(item, node="verifier-9")),
    ),
    ("P7", "got a strike", lambda h: dataclasses.replace(h, attacks={})),
    ("P7", "got a strike", postpone_attack),
    ("P7", "got a strike", remove_forged_digests),
    ("P8", "that the ledger lacks", lambda h: remove_records(h, Strikes)),
    ("P8", "lost a strike", erase_strikes),
    # A new strike is not counted, or it is counted and an earlier one is overwritten.
    ("P8", "lost a strike", lambda h: repeat_last_strike(h, lambda attempts: attempts)),
    ("P8", "lost a strike", lambda h: repeat_last_strike(h, lambda attempts: (-1, *attempts))),
    ("P8", "detector state None", lambda h: load_detector(h, 0)),
    ("P8", "older than attempt", lambda h: load_detector(h, 5)),
    ("P9", "only honest results", lambda h: evict_at_end(declare_attack(h, AttackSpec("slow")))),
]


@pytest.mark.parametrize(
    ("guarantee", "expected_text", "alter_history"),
    ALTERED_HISTORIES,
    ids=[f"{guarantee} {text}" for guarantee, text, _ in ALTERED_HISTORIES],
)
def test_altered_history_is_rejected(history, guarantee, expected_text, alter_history):
    violations = find_violations(alter_history(history))
    assert any(name == guarantee and expected_text in text for name, text in violations), violations


def test_repeating_attacker_is_honest_only_in_its_first_output_and_on_a_repeated_input(history):
    name, attempts = "worker-1-9", [get_commit(history, step).attempt for step in range(4)]
    results = [
        ResultSent("forward", attempt, (0, 1), tuple(inputs), node=name)
        for attempt, inputs in zip(attempts, ("ab", "cd", "ef", "ge"), strict=True)
    ]
    events = [*results[:2], ProcessStarted(node=name), *results[2:]]
    for attack_name, expected in (("constant", [{1}, {0, 1}, {1}, {0}]), ("zeros", [{0, 1}] * 4)):
        attacks = {name: AttackSpec(attack_name, target="activation")}
        altered = dataclasses.replace(history, events=events, attacks=attacks)
        assert list(altered.corrupt_microbatches.values()) == expected


def test_repeated_upload_is_honest_for_a_share_that_was_taken_over_or_on_a_new_executor(history):
    name, attempts = "worker-1-9", [get_commit(history, step).attempt for step in range(4)]
    kinds, events = ("takeover", *["forward"] * 3), []
    for attempt, kind, digest in zip(attempts, kinds, "aabc", strict=True):
        events += [
            Joined(0, False, has_new_executor=digest == "c", node=name),
            ResultSent(kind, attempt, (0,), (digest,), node=name),
            ResultSent("upload", attempt, (0,), node=name),
        ]
    attacks = {name: AttackSpec("stale", target="weight_gradient")}
    altered = dataclasses.replace(history, events=events, attacks=attacks)
    assert [result.attempt for result in altered.corrupt_microbatches] == [attempts[2]]


@pytest.mark.parametrize(
    ("impaired_slice", "is_exempt"),
    [(slice(0, 1), True), (slice(1, 2), False), (slice(1, 3), True)],
)
def test_only_injected_faults_exempt_an_attempt_from_the_deadline(
    history, impaired_slice, is_exempt
):
    """No peer has a result in this history."""
    (attacker,), attempt = history.attacks, get_commit(history).attempt
    names = [attacker, *sorted({f"worker-1-{slot}" for slot in range(4)} - {attacker})]
    events = [
        ResultSent("forward", attempt, (0,), ("a",), node=attacker),
        WorkersImpaired(attempt.number + 1, frozenset(names[impaired_slice]), node=""),
    ]
    altered = dataclasses.replace(remove_records(history, Eviction), events=events)
    expected_count = history.timeline.attempt_count - attempt.number + 1 - is_exempt
    assert count_attempts_to_evict(altered) == {attacker: expected_count}


@pytest.mark.parametrize(("peer_count", "is_exempt"), [(1, True), (2, False)])
def test_fault_exempts_no_attacked_attempt_with_two_honest_peers(history, peer_count, is_exempt):
    (attacker,) = history.attacks
    attempt = AttemptId(history.timeline.epoch, history.timeline.attempt_count, STEP)
    peers = sorted({f"worker-1-{slot}" for slot in range(4)} - {attacker})[:peer_count]
    events = [
        ResultSent("forward", attempt, (0,), ("a",), node=name) for name in (attacker, *peers)
    ]
    events.append(WorkersImpaired(attempt.number, frozenset([attacker]), node=""))
    altered = dataclasses.replace(remove_records(history, Eviction), events=events)
    assert count_attempts_to_evict(altered) == {attacker: 1 - is_exempt}


@pytest.mark.parametrize("is_record_reset", [False, True])
def test_each_strike_adds_to_the_earlier_ones(history, is_record_reset):
    numbers, records = (), [Enrolment(tuple(history.timeline.identities))]
    for number in (0, 4, 8):
        numbers = (number,) if is_record_reset else (*numbers, number)
        record = WorkerRecord(numbers, replace(EVIDENCE, last_step=number))
        records.append(Strikes({0: encode_record(record)}))
    altered = dataclasses.replace(history, events=[], records=records)
    assert any(check_strike_durability(altered)) == is_record_reset


@pytest.mark.parametrize(
    ("attack", "kind", "is_violation"),
    [
        (AttackSpec("noise"), "upload", False),
        (AttackSpec("noise"), "audit", True),
        (AttackSpec("noise", start_step=STEP + 1), "upload", True),
        (AttackSpec("slow", options={"reviewer": "contradict"}), "upload", True),
    ],
)
def test_strike_for_a_gross_upload_needs_an_attacked_upload(history, attack, kind, is_violation):
    attempt, name = get_commit(history).attempt, "worker-2-9"
    events = [
        TaskReceived("verifier-2", attempt, None, node=name),
        TrueResultsComputed(attempt.number, ("b" if attack.name == "slow" else "a",), node=name),
        ResultSent(kind, attempt, (0,), outputs=("b",), result_ids=("x",), node=name),
        StrikeReceived(detail=GROSS_UPLOAD_DETAIL, node=name),
    ]
    altered = dataclasses.replace(history, events=events, attacks={name: attack})
    assert any(check_strikes(altered)) == is_violation


@pytest.mark.parametrize(
    ("true_outputs", "is_violation"), [("ab", True), ("", True), ("a", False), ("b", False)]
)
def test_strike_for_a_gross_upload_needs_a_wrong_digest(history, true_outputs, is_violation):
    attempt, name = get_commit(history).attempt, "worker-2-9"
    events = [
        TaskReceived("verifier-2", attempt, None, node=name),
        *(TrueResultsComputed(attempt.number, (item,), node=name) for item in true_outputs),
        ResultSent("forward", attempt, (0,), outputs=("a",), result_ids=("x",), node=name),
        ResultSent("upload", attempt, (0,), outputs=("b",), result_ids=("y",), node=name),
        StrikeReceived(detail=GROSS_UPLOAD_DETAIL, node=name),
    ]
    altered = dataclasses.replace(history, events=events, attacks={name: AttackSpec("noise")})
    assert any(check_strikes(altered)) == is_violation
    earlier_strike = [events[0], events[-1], *events[1:-1]]
    assert any(check_strikes(dataclasses.replace(altered, events=earlier_strike)))


def test_noise_does_not_change_the_losses_of_one_repeated_token(history):
    samples = history.get_samples([0, 0])[:, 1:].copy()
    samples[0], samples[1, :2] = 32, (1, 2)
    labels, name = tuple(map(compute_digest, encode_tokens(samples))), "worker-2-9"
    result = ResultSent(
        "forward", get_commit(history).attempt, (0, 1), ("a", "b"), labels, node=name
    )
    attacks = {name: AttackSpec("noise", target="loss")}
    altered = dataclasses.replace(history, events=[result], attacks=attacks)
    assert altered.corrupt_microbatches == {result: {1}}


def test_another_verifier_may_give_a_task_only_to_a_worker_that_moves_to_its_stage(history):
    worker_id, commit = get_contributor(history), get_commit(history)
    task = TaskReceived("verifier-0", commit.attempt, None, node=history.names[worker_id])
    for stage_index, expected_count in ((0, 0), (2, 1)):
        record = Rebalance((WorkerMove(worker_id, stage_index, b""),))
        moved = insert_record(add_events(history, task), record, history.records.index(commit) + 1)
        assert len(list(check_ownership(moved))) == expected_count


def test_only_a_probe_and_its_audits_may_have_older_weights(history):
    old_hash = get_commit(history, STEP - 6).stages[1].replica_hash
    task = TaskReceived("verifier-1", get_commit(history).attempt, old_hash, node="")
    [name], peer = history.attacks, history.names[get_contributor(history)]
    probe = replace(task, forward_inputs=("a",), node=name)
    audit = replace(task, audit_inputs=("a",), node=peer)

    def list_reported_names(*added):
        events = [event for event in history.events if not isinstance(event, Joined)]
        details = check_served_weights(dataclasses.replace(history, events=[*events, *added]))
        return [detail.split()[0] for detail in details if str(task.attempt) in detail]

    assert list_reported_names(probe, audit) == []
    hand_off = next(item for item in history.select_events(ResultSent) if item.outputs).outputs[:1]
    sample = history.get_samples(list(history.timeline.steps[STEP].samples.values()))[:1, :-1]
    for inputs in (("a", "b"), hand_off, (compute_digest(*encode_tokens(sample)),)):
        assert list_reported_names(replace(probe, forward_inputs=inputs)) == [name]
    for replica_hash in ("uncommitted", get_commit(history, STEP - 6).stages[0].replica_hash):
        assert list_reported_names(replace(probe, replica_hash=replica_hash)) == [name]
    first_tasks = history.tasks[get_commit(history, 0).attempt]
    for item in (item for item in first_tasks if item.replica_hash):
        names = list_reported_names(replace(probe, replica_hash=item.replica_hash))
        assert names == ([] if item.node.startswith("worker-1-") else [name])
    assert list_reported_names(probe, replace(audit, audit_inputs=("a", "b"))) == [peer]
    assert list_reported_names(probe, replace(probe, node=peer)) == [peer]
    assert list_reported_names(Joined(0, False, node=peer), replace(probe, node=peer)) == []


def test_probe_has_no_weights_that_were_rolled_back_or_that_another_verifier_served(history):
    old, attempt = get_commit(history, STEP - 6), get_commit(history).attempt
    [name], replica_hash = history.attacks, old.stages[1].replica_hash
    probe = TaskReceived("verifier-1", attempt, replica_hash, ("a",), node=name)

    def is_reported(history, probe):
        details = check_served_weights(add_events(history, probe))
        return f"{name} got uncommitted or outdated weights in {attempt}" in details

    assert not is_reported(history, probe)
    assert is_reported(history, replace(probe, verifier="verifier-0"))
    rollback = Rollback(STEP - 6, 0.0)
    assert is_reported(insert_record(history, rollback, history.records.index(old) + 1), probe)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_attack_continues_below_its_start_step_only_in_the_same_process(history, has_restarted):
    name = history.names[get_contributor(history)]
    attempts = AttemptId(1, 30, STEP), AttemptId(1, 34, STEP - 3)
    events = []
    for attempt in attempts:
        events += [ProcessStarted(node=name)] * has_restarted
        events.append(TaskReceived("verifier-1", attempt, None, node=name))
        events.append(ResultSent("forward", attempt, (0,), ("a",), node=name))
    attacks = {name: AttackSpec("zeros", target="activation", start_step=STEP)}
    altered = dataclasses.replace(remove_records(history, Eviction), events=events, attacks=attacks)
    altered = evict_at_end(altered, replace(EVIDENCE, last_step=STEP - 3, attempt_number=34))
    assert any(check_honest_workers(altered)) == has_restarted
    assert (events[-1] in altered.corrupt_microbatches) != has_restarted
