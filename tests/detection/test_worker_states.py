"""The state machine of a worker."""

import itertools

import pytest

from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.worker_record import WorkerRecord, decode_record, encode_record
from stagewise.detection.worker_states import (
    MAX_BACKOFF_ATTEMPTS,
    MIN_BACKOFF_ATTEMPTS,
    PROBATION_ATTEMPTS,
    STRIKE_LIFETIME_ATTEMPTS,
    Origin,
    Outcome,
    State,
    Strike,
    apply_event,
    count_strikes,
    get_state,
)
from stagewise.model.layout import create_layout
from stagewise.protocol.eviction_text import describe_evidence
from stagewise.protocol.records import AttemptId


def create_strike(number, known_count):
    return Strike(Origin(AttemptId(1, number, number), known_count), "audit", "a test", number)


def add_strike(record, number):
    """The worker had been told of all earlier strikes."""
    return apply_event(record, create_strike(number, len(record.strike_attempts)), number)


def add_strikes_and_passes(numbers):
    record = WorkerRecord()
    for number in numbers:
        record = apply_event(add_strike(record, number), Outcome.PASS, number)
    return record


NOW = 100
RECORDS = {
    State.ACTIVE: WorkerRecord(),
    State.PROBATION: add_strikes_and_passes([NOW - 5]),
    State.BACKOFF: WorkerRecord(backoff_end=NOW + 1, backoff_length=4),
    State.UNVERIFIED: WorkerRecord(is_verified=False),
    State.EVICTED: add_strikes_and_passes([0, 2, 4]),
}


@pytest.mark.parametrize("state", State)
def test_transitions_follow_the_table(state):
    record = RECORDS[state]
    results = [add_strike(record, NOW), *(apply_event(record, event, NOW) for event in Outcome)]
    expected = {
        State.EVICTED: [State.EVICTED] * 6,
        State.UNVERIFIED: [*[State.UNVERIFIED] * 2, State.ACTIVE, *[State.UNVERIFIED] * 3],
    }.get(state, [State.UNVERIFIED, State.UNVERIFIED, *[state] * 4])
    assert get_state(record, NOW) is state
    assert [get_state(item, NOW) for item in results] == expected
    assert [decode_record(encode_record(item)) for item in results] == results


@pytest.mark.parametrize("period", [2, 7, 60, STRIKE_LIFETIME_ATTEMPTS // 2 - 1])
def test_p4_three_strikes_evict_whatever_passes_in_between(period):
    assert get_state(add_strikes_and_passes([0, period]), period) is State.PROBATION
    record = add_strikes_and_passes([0, period, 2 * period])
    assert get_state(record, 2 * period) is State.EVICTED
    assert (record.evidence.first_step, record.evidence.last_step) == (0, 2 * period)


def test_expired_strikes_do_not_evict_but_stay_in_the_record():
    numbers = range(0, 5 * STRIKE_LIFETIME_ATTEMPTS, STRIKE_LIFETIME_ATTEMPTS // 2)
    record = add_strikes_and_passes(numbers)
    assert get_state(record, numbers[-1] + PROBATION_ATTEMPTS) is State.ACTIVE
    assert (count_strikes(record, numbers[-1]), len(record.strike_attempts)) == (2, 10)


def test_p9_results_from_before_the_notice_give_one_strike():
    record = WorkerRecord()
    for number in range(8):
        record = apply_event(record, create_strike(number, known_count=0), 8)
    assert record.strike_attempts == (0,)


@pytest.mark.parametrize(("attempt_count", "is_evicted"), [(4, False), (5, True)])
def test_p9_fault_that_the_worker_misses_must_last_five_attempts(attempt_count, is_evicted):
    record = WorkerRecord()
    for number, _ in itertools.product(range(attempt_count), range(3)):
        record = add_strike(record, number)
    assert (get_state(record, attempt_count) is State.EVICTED) == is_evicted


def test_repeated_failures_lengthen_the_backoff_up_to_its_limit_and_never_evict():
    record, lengths = WorkerRecord(), []
    for _ in range(6):
        number = record.backoff_end
        for event in (Outcome.FAILURE, Outcome.FAILURE, Outcome.PASS):
            record = apply_event(record, event, number)
        lengths.append(record.backoff_end - number)
    assert lengths == [MIN_BACKOFF_ATTEMPTS, 32, 256, *[MAX_BACKOFF_ATTEMPTS] * 3]
    assert get_state(record, record.backoff_end) is State.ACTIVE
    assert apply_event(record, Outcome.FAILURE, 10**4).backoff_length == MIN_BACKOFF_ATTEMPTS


@pytest.mark.parametrize("quiet_count", [0, 30, 100, 300, 500])
def test_p9_no_schedule_sustains_a_failure_in_every_400_attempts(quiet_count):
    record, failure_count = WorkerRecord(), 0
    while (number := record.backoff_end + quiet_count) < 50_000:
        record = apply_event(apply_event(record, Outcome.FAILURE, number), Outcome.PASS, number)
        failure_count += 1
    assert failure_count < 50_000 / 400


@pytest.mark.parametrize("quiet_count", [0, 20, 44, 100])
def test_p9_no_schedule_sustains_a_pause_in_every_40_attempts(quiet_count):
    record, pause_count = WorkerRecord(), 0
    while (number := record.backoff_end + quiet_count) < 50_000:
        for event in (Outcome.FAILURE, Outcome.PAUSE, Outcome.PASS):
            record = apply_event(record, event, number)
        pause_count += 1
    assert pause_count < 50_000 / 40


def test_failure_does_not_end_the_probation():
    record = add_strikes_and_passes([0])
    for event in [Outcome.FAILURE, Outcome.PASS] * 3:
        record = apply_event(record, event, 3)
    states = [get_state(record, number) for number in (PROBATION_ATTEMPTS - 1, PROBATION_ATTEMPTS)]
    assert states == [State.PROBATION, State.BACKOFF]


@pytest.mark.parametrize("state", State)
def test_p4_final_strike_evicts_even_if_the_last_strike_covers_its_result(state):
    strike = create_strike(NOW, known_count=7)._replace(is_final=True)
    assert get_state(apply_event(RECORDS[state], strike, NOW), NOW) is State.EVICTED


def test_durable_eviction_deletes_the_record():
    config = RunConfig()
    detector = StageDetector(create_layout(config.model, 1), config, b"", None)
    detector.import_record(3, RECORDS[State.EVICTED])
    assert [item.worker_id for item in detector.get_eviction_decisions()] == [3]
    detector.follow_ledger(5, {3})
    assert detector.is_evicted(3) and not detector.state.records


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the third strike evicts")
def test_p4_attacker_that_stops_after_two_strikes_is_evicted():
    assert get_state(add_strikes_and_passes([0, 10]), 20) is State.EVICTED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an attacker sends the same")
def test_p9_undetected_fault_of_five_attempts_does_not_evict():
    assert get_state(add_strikes_and_passes([0, 2, 4]), 5) is not State.EVICTED


def test_evidence_lists_its_steps_in_ascending_order():
    record = WorkerRecord()
    for known_count, step in enumerate([1, 1, 0]):
        number = 2 * known_count
        origin = Origin(AttemptId(1, number, step), known_count)
        record = apply_event(record, Strike(origin, "audit", "a test", number), number)
    assert "steps 0 to 1," in describe_evidence(record.evidence)
