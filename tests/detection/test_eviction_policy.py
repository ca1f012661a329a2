"""Strikes, failures and evictions, through the detector that the verifier calls."""

import numpy as np
import pytest

from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.eviction_policy import (
    BACKOFF_ATTEMPTS,
    FAILURE_DECAY_ATTEMPTS,
    MIN_COVERED_ATTEMPT_COUNT,
    DecayingScore,
    WorkerRecord,
    is_in_backoff,
)
from stagewise.model.layout import create_layout
from stagewise.protocol.records import AttemptId, Evidence

CONFIG = RunConfig()
WORKER_ID = 3


def create_detector(state=None):
    return StageDetector(create_layout(CONFIG.model, 1), CONFIG, b"secret", state)


def add_strike(detector, number, worker_id=WORKER_ID, is_admitted=False):
    detector.attempt_number = max(detector.attempt_number, number)
    attempt = AttemptId(1, number, number)
    return detector.add_strike(worker_id, attempt, "audit", "wrong", is_admitted=is_admitted)


def count_strikes_to_evict(period, suspends, passes_shares, is_admitted=False):
    """Strike periodically, with a restart of the verifier after each strike."""
    detector = create_detector()
    for index in range(100):
        assert add_strike(detector, index * period, is_admitted=is_admitted)
        if suspends:
            detector.suspend_worker(WORKER_ID)
        if passes_shares:
            detector.pass_shadow_share(WORKER_ID)
        detector = create_detector(detector.encode_state())
        for decision in detector.get_eviction_decisions():
            assert (decision.worker_id, decision.evidence.first_step) == (WORKER_ID, 0)
            return index + 1
    return None


@pytest.mark.parametrize("period", [4, 10, 19, 50])
def test_strike_during_the_probation_evicts(period):
    assert count_strikes_to_evict(period, suspends=False, passes_shares=True) == 2


@pytest.mark.parametrize("period", [4, 60, 1000])
def test_consecutive_strikes_evict_a_suspended_worker_at_any_interval(period):
    assert count_strikes_to_evict(period, suspends=True, passes_shares=False) == 5


@pytest.mark.parametrize("period", [4, 10, 19, 30, 1000])
def test_five_strikes_for_admitted_shares_evict_although_every_shadow_share_passes(period):
    assert count_strikes_to_evict(period, suspends=True, passes_shares=True, is_admitted=True) == 5


def test_suspension_begins_once_an_admitted_share_has_passed():
    detector = create_detector()
    for number in range(0, 10_000, 1000):
        add_strike(detector, number, is_admitted=True)
        detector.suspend_worker(WORKER_ID)
        detector.pass_shadow_share(WORKER_ID)
        assert not is_in_backoff(detector.get_record(WORKER_ID), number + 10)
        detector.confirm_admitted_share(WORKER_ID, AttemptId(1, number + 1, number + 1))
        assert is_in_backoff(detector.get_record(WORKER_ID), number + 10)
    assert not detector.is_evicted(WORKER_ID)


def test_failure_does_not_end_the_probation_of_admitted_work():
    detector = create_detector()
    add_strike(detector, 0, is_admitted=True)
    detector.pass_shadow_share(WORKER_ID)
    detector.attempt_number = 10
    detector.add_failure(WORKER_ID)
    detector.confirm_share(WORKER_ID, AttemptId(1, 100, 100))
    detector.pass_shadow_share(WORKER_ID)
    add_strike(detector, 300, is_admitted=True)
    assert detector.is_evicted(WORKER_ID)


@pytest.mark.parametrize(
    ("period", "expected_count"), [(4, 6), (6, 6), (10, 15), (19, 19), (30, 29), (50, None)]
)
def test_frequent_strikes_outside_admitted_shares_evict_a_suspended_worker(period, expected_count):
    assert count_strikes_to_evict(period, suspends=True, passes_shares=True) == expected_count


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it would evict for device faults too"
)
@pytest.mark.parametrize(("period", "max_count"), [(10, 5), (19, 6), (30, 9)])
def test_few_periodic_strikes_evict_a_suspended_worker(period, max_count):
    assert count_strikes_to_evict(period, suspends=True, passes_shares=True) <= max_count


def test_probation_lasts_until_a_share_has_passed():
    assert count_strikes_to_evict(1000, suspends=False, passes_shares=False) == 2
    assert count_strikes_to_evict(1000, suspends=False, passes_shares=True) is None


def test_late_verdict_on_work_of_the_probation_evicts():
    detector = create_detector()
    add_strike(detector, 0)
    detector.attempt_number = 500
    add_strike(detector, 4)
    assert detector.is_evicted(WORKER_ID)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a strike covers two attempts")
def test_fault_of_four_attempts_gives_one_strike():
    detector = create_detector()
    assert [number for number in range(5) if add_strike(detector, number)] == [0, 4]


def test_one_fault_evicts_only_if_it_lasts_for_nine_attempts():
    detector, counted = create_detector(), []
    for number in range(9):
        assert not detector.is_evicted(WORKER_ID)
        counted += [number] * add_strike(detector, number)
        detector.suspend_worker(WORKER_ID)
    assert counted == [0, 2, 4, 6, 8] and detector.is_evicted(WORKER_ID)


@pytest.mark.parametrize("newest_number", [13, 17])
def test_fault_counts_once_in_all_attempts_that_were_open(newest_number):
    detector = create_detector()
    detector.attempt_number = newest_number
    numbers = (10, *range(10, newest_number + 2))
    counted = [number for number in numbers if add_strike(detector, number)]
    assert counted == [10, newest_number + 1]


def test_open_attempt_counts_if_it_had_sent_no_task_before_the_last_strike():
    detector = create_detector()
    detector.attempt_number = 13
    assert detector.add_strike(WORKER_ID, AttemptId(1, 10, 10), "audit", "wrong", 11)
    assert [number for number in (10, 11, 13, 13) if add_strike(detector, number)] == [13]


@pytest.mark.parametrize("fault_probability", [1e-3, 1e-2])
@pytest.mark.parametrize("is_admitted", [False, True])
def test_transient_faults_evict_none_of_480_workers(fault_probability, is_admitted):
    generator = np.random.default_rng(0)
    for _ in range(480):
        detector = create_detector()
        is_faulty = generator.random(10_000) < fault_probability
        for number in np.flatnonzero(is_faulty).tolist():
            if number > detector.get_record(WORKER_ID).last_strike_attempt + 1:
                detector.pass_shadow_share(WORKER_ID)
                if is_admitted:
                    detector.confirm_admitted_share(WORKER_ID, AttemptId(1, number - 1, number - 1))
            add_strike(detector, number, is_admitted=is_admitted)
            detector.suspend_worker(WORKER_ID)
            assert not detector.is_evicted(WORKER_ID)


SHORT_FAULTS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="faults explain them")


@pytest.mark.parametrize(
    ("strike_counts", "is_evicted"),
    [
        ([3, 2], False),
        ([4, 3, 2, 1], False),
        ([5], True),
        pytest.param([4, 4], True, marks=SHORT_FAULTS),
        pytest.param([4, 3, 2, 1, 1], True, marks=SHORT_FAULTS),
    ],
)
def test_fault_that_outlasts_the_self_test_counts_once_after_it_ends(strike_counts, is_evicted):
    detector = create_detector()
    for index, strike_count in enumerate(strike_counts):
        for strike_index in range(strike_count):
            number = MIN_COVERED_ATTEMPT_COUNT * (8 * index + strike_index)
            add_strike(detector, number)
            detector.suspend_worker(WORKER_ID)
        detector = create_detector(detector.encode_state())
        number += MIN_COVERED_ATTEMPT_COUNT
        detector.confirm_share(WORKER_ID, AttemptId(1, number, number))
    assert detector.is_evicted(WORKER_ID) == is_evicted


def test_correct_share_from_before_the_last_strike_does_not_interrupt_consecutive_strikes():
    detector = create_detector()
    for number in range(0, 20, 4):
        add_strike(detector, number)
        detector.suspend_worker(WORKER_ID)
        detector.confirm_share(WORKER_ID, AttemptId(1, number, number))
    assert detector.is_evicted(WORKER_ID)


@pytest.mark.parametrize("suspends", [False, True])
def test_only_a_suspension_keeps_a_worker_from_admitted_work_during_its_probation(suspends):
    detector = create_detector()
    detector.add_failure(WORKER_ID)
    add_strike(detector, 10)
    if suspends:
        detector.suspend_worker(WORKER_ID)
    record = detector.get_record(WORKER_ID)
    assert [is_in_backoff(record, number) for number in (17, 60, 100)] == [suspends, suspends, True]


def test_strike_does_not_interrupt_a_backoff():
    detector = create_detector()
    for _ in range(2):
        detector.add_failure(WORKER_ID)
        detector.pass_shadow_share(WORKER_ID)
    add_strike(detector, 10)
    assert is_in_backoff(detector.get_record(WORKER_ID), 20)


@pytest.mark.parametrize(("score", "is_evicted"), [(3.9, False), (4.9, True)])
def test_record_of_release_0_4_0_keeps_its_decision(score, is_evicted):
    detector = create_detector()
    evidence = Evidence("audit", 0, 4, score, 4, "wrong")
    detector.import_record(WORKER_ID, WorkerRecord(DecayingScore(score, 4), evidence))
    assert detector.is_evicted(WORKER_ID) == is_evicted


def test_work_stays_audited_after_a_strike_has_decayed():
    detector = create_detector()
    assert detector.count_extra_auditors(WORKER_ID) == 0
    add_strike(detector, 0)
    assert detector.is_suspect(WORKER_ID)
    detector.attempt_number = 50_000
    assert not detector.is_suspect(WORKER_ID)
    assert detector.count_extra_auditors(WORKER_ID) == 1


def test_failures_lengthen_the_backoff_but_never_evict():
    detector, backoffs = create_detector(), []
    for number in (*range(20), 20 + len(BACKOFF_ATTEMPTS) * FAILURE_DECAY_ATTEMPTS):
        detector.attempt_number = number
        detector.add_failure(WORKER_ID)
        detector.add_failure(WORKER_ID)
        backoffs.append(detector.get_record(WORKER_ID).backoff_end - number)
        detector.pass_shadow_share(WORKER_ID)
    assert tuple(backoffs[: len(BACKOFF_ATTEMPTS)]) == BACKOFF_ATTEMPTS
    assert backoffs[-2:] == [BACKOFF_ATTEMPTS[-1], BACKOFF_ATTEMPTS[0]]
    assert detector.get_eviction_decisions() == []


@pytest.mark.parametrize(("is_admitted", "has_backoff"), [(False, False), (True, True)])
def test_lasting_fault_lengthens_the_backoff_only_by_its_admitted_shares(is_admitted, has_backoff):
    detector = create_detector()
    for number in (0, 2, 4):
        add_strike(detector, number, is_admitted=is_admitted or number == 0)
        detector.suspend_worker(WORKER_ID)
    assert is_in_backoff(detector.get_record(WORKER_ID), 60) == has_backoff


def test_durable_eviction_deletes_the_record():
    detector = create_detector()
    for number in range(5):
        add_strike(detector, number)
    detector.follow_ledger(5, {WORKER_ID})
    assert detector.state.records == {}
    assert detector.is_evicted(WORKER_ID)


@pytest.mark.parametrize(("fault_count", "duration", "period"), [(3, 3, 8), (2, 5, 10), (5, 1, 5)])
def test_burst_of_faults_with_correct_shares_in_between_evicts_no_worker(
    fault_count, duration, period
):
    detector = create_detector()
    for number in range(fault_count * period):
        if number % period < duration:
            add_strike(detector, number)
            detector.suspend_worker(WORKER_ID)
        else:
            detector.confirm_share(WORKER_ID, AttemptId(1, number, number))
    assert not detector.is_evicted(WORKER_ID)


def test_one_passed_share_does_not_cancel_four_consecutive_strikes():
    detector = create_detector()
    for number in (0, 2, 4, 6):
        add_strike(detector, number)
        detector.suspend_worker(WORKER_ID)
    detector.pass_shadow_share(WORKER_ID)
    add_strike(detector, 10)
    assert detector.is_evicted(WORKER_ID)


@pytest.mark.parametrize(("number", "is_tested"), [(5, True), (30, False)])
def test_early_failure_lengthens_the_backoff_but_admitted_tests_continue(number, is_tested):
    detector = create_detector()
    add_strike(detector, 0, is_admitted=True)
    detector.suspend_worker(WORKER_ID)
    detector.pass_shadow_share(WORKER_ID)
    detector.attempt_number = number
    detector.add_failure(WORKER_ID)
    record = detector.get_record(WORKER_ID)
    assert is_in_backoff(record, number + 1) != is_tested and is_in_backoff(record, 200)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="three faults explain its results")
def test_p4_attacker_whose_restarts_give_correct_shares_is_evicted():
    detector = create_detector()
    for number in range(0, 20, 2):
        if number % 8 == 6:
            detector.pass_shadow_share(WORKER_ID)
        else:
            add_strike(detector, number)
            detector.suspend_worker(WORKER_ID)
    assert detector.is_evicted(WORKER_ID)


def test_worker_with_wrong_shadow_shares_returns_to_them_after_an_admitted_strike():
    detector = create_detector()
    for number in (0, 2):
        add_strike(detector, number, is_admitted=number == 0)
        detector.suspend_worker(WORKER_ID)
    detector.pass_shadow_share(WORKER_ID)
    add_strike(detector, 8, is_admitted=True)
    assert detector.get_record(WORKER_ID).needs_shadow_share


@pytest.mark.parametrize("fails_task", [False, True])
def test_strike_does_not_postpone_the_backoff_of_an_earlier_strike(fails_task):
    detector = create_detector()
    detector.add_failure(WORKER_ID)
    add_strike(detector, 10)
    detector.pass_shadow_share(WORKER_ID)
    detector.attempt_number = 62
    detector.confirm_share(WORKER_ID, AttemptId(1, 61, 61))
    if fails_task:
        detector.add_failure(WORKER_ID)
    add_strike(detector, 61 if fails_task else 60, is_admitted=True)
    assert is_in_backoff(detector.get_record(WORKER_ID), 70)
