"""Strikes, failures and evictions, through the detector that the verifier calls."""

import numpy as np
import pytest

from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.eviction_policy import BACKOFF_ATTEMPTS, FAILURE_DECAY_ATTEMPTS
from stagewise.model.layout import create_layout
from stagewise.protocol.records import AttemptId

CONFIG = RunConfig()
WORKER_ID = 3


def create_detector(state=None):
    return StageDetector(create_layout(CONFIG.model, 1), CONFIG, b"secret", state)


def add_strike(detector, number, worker_id=WORKER_ID):
    detector.attempt_number = max(detector.attempt_number, number)
    return detector.add_strike(worker_id, AttemptId(1, number, number), "audit", "wrong")


@pytest.mark.parametrize(("period", "strike_count"), [(1, 5), (10, 5), (19, 6), (30, 9)])
def test_periodic_strikes_evict_across_restarts(period, strike_count):
    detector = create_detector()
    for index in range(strike_count - 1):
        add_strike(detector, index * period)
        detector.pass_shadow_share(WORKER_ID)
        detector = create_detector(detector.encode_state())
        assert not detector.is_evicted(WORKER_ID)
    add_strike(detector, (strike_count - 1) * period)
    (decision,) = detector.get_eviction_decisions()
    assert (decision.worker_id, decision.evidence.first_step) == (WORKER_ID, 0)


def test_fault_counts_once_in_all_attempts_that_were_open():
    detector = create_detector()
    detector.attempt_number = 13
    counted = [number for number in (10, 10, 11, 12, 13, 14) if add_strike(detector, number)]
    assert counted == [10, 14]


def test_open_attempt_counts_if_it_had_sent_no_task_before_the_last_strike():
    detector = create_detector()
    detector.attempt_number = 13
    assert detector.add_strike(WORKER_ID, AttemptId(1, 10, 10), "audit", "wrong", 11)
    assert [number for number in (10, 11, 13, 13) if add_strike(detector, number)] == [13]


def test_transient_faults_evict_none_of_480_workers():
    generator = np.random.default_rng(0)
    for _ in range(480):
        detector = create_detector()
        for number in np.flatnonzero(generator.random(10_000) < 1e-3).tolist():
            add_strike(detector, number)
            assert not detector.is_evicted(WORKER_ID)


def add_fault(detector, first_number, strike_count):
    """Add consecutive strikes, a restart of the verifier, and a correct share."""
    for number in range(first_number, first_number + strike_count):
        add_strike(detector, number)
    detector = create_detector(detector.encode_state())
    detector.confirm_share(WORKER_ID, AttemptId(1, number + 1, number + 1))
    return detector


@pytest.mark.parametrize(
    ("strike_counts", "is_evicted"),
    [
        ([3, 2], False),
        ([4, 3, 2, 1], False),
        ([5], True),
        ([4, 4], True),
        ([4, 3, 2, 1, 1], True),
    ],
)
def test_fault_that_outlasts_the_self_test_counts_once_after_it_ends(strike_counts, is_evicted):
    detector = create_detector()
    for index, strike_count in enumerate(strike_counts):
        detector = add_fault(detector, 8 * index, strike_count)
    assert detector.is_evicted(WORKER_ID) == is_evicted


def test_correct_share_from_before_the_last_strike_merges_nothing():
    detector = create_detector()
    for number in range(5):
        add_strike(detector, number)
        detector.confirm_share(WORKER_ID, AttemptId(1, number, number))
    assert detector.is_evicted(WORKER_ID)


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


def test_durable_eviction_deletes_the_record():
    detector = create_detector()
    for number in range(5):
        add_strike(detector, number)
    detector.follow_ledger(5, {WORKER_ID})
    assert detector.state.records == {}
    assert detector.is_evicted(WORKER_ID)
