"""The sequential tests: the validity of the rank e-values, and the weights of strikes."""

import numpy as np
import pytest

from stagewise.verification.drift import RANDOMIZED_BETS, TARGETABLE_BETS
from stagewise.verification.ranks import (
    compute_rank_evidence,
    count_higher_projections,
    count_higher_scores,
    create_cohort,
)
from stagewise.verification.strikes import StrikeLog, StrikeState, Tally


def estimate_e_values(shares, hostile_ids, bets, targeted_fraction=0.0):
    """Return worker 0's mean e-value for each bet, while all hostile scores are the lowest."""
    generator = np.random.default_rng(0)
    worker_ids = np.repeat(np.arange(len(shares)), shares)
    scores = generator.standard_normal((20_000, len(worker_ids)))
    is_targeted = generator.random(scores.shape) < targeted_fraction
    scores += 100 * is_targeted * np.where(worker_ids == 0, 1, -1)
    scores[:, np.isin(worker_ids, hostile_ids)] = -1000
    cohort = create_cohort(worker_ids.tolist())
    counts = count_higher_scores(cohort, scores, np.zeros(len(scores)))
    log_e_values = compute_rank_evidence(cohort, counts, len(shares), bets)
    return np.exp(log_e_values[0].reshape(-1, len(bets))).mean(0)


@pytest.mark.parametrize(
    ("shares", "hostile_ids"),
    [([3, 8, 8], [2]), ([4, 2, 8, 8], [2, 3]), ([2] * 30, range(19, 30)), ([3, 5, 1, 9, 4], [])],
)
def test_honest_e_values_average_at_most_1_with_hostile_peers(shares, hostile_ids):
    assert estimate_e_values(shares, hostile_ids, RANDOMIZED_BETS).max() < 1.03


def test_honest_e_values_average_at_most_1_with_half_of_the_inputs_targeted():
    assert estimate_e_values([4] * 12, range(7, 12), TARGETABLE_BETS, 0.5).max() < 1.03


def test_counts_match_their_definition():
    generator = np.random.default_rng(0)
    worker_ids = generator.integers(5, size=40).tolist()
    scores = generator.integers(12, size=40).astype(np.float32)
    cohort = create_cohort(worker_ids)
    ranked = [group[: cohort.rows.shape[1]] for group in cohort.groups]
    expected = [
        sum(scores[peer] >= scores[row] - 1 for other in ranked if other != rows for peer in other)
        + sum(scores[earlier] >= scores[row] for earlier in rows[:slot])
        for rows in ranked
        for slot, row in enumerate(rows)
    ]
    for counts in (
        count_higher_scores(cohort, scores[None], np.ones(1)),
        count_higher_projections(cohort, np.tile(scores, (5, 1)), np.ones(5)),
    ):
        assert counts[0][cohort.is_valid].tolist() == expected


def count_attempts_to_convict(flag_probabilities, share_size, attempt_limit, is_violation=True):
    """Return the attempts until each conviction, by worker id."""
    generator = np.random.default_rng(0)
    log = StrikeLog("activation", True, StrikeState())
    attempt_counts = {}
    for step in range(attempt_limit):
        counts = generator.binomial(share_size, flag_probabilities).tolist()
        tallies = {
            worker_id: Tally(share_size, count, count * is_violation, 0, "")
            for worker_id, count in enumerate(counts)
            if worker_id not in attempt_counts
        }
        log.add_cohort(tallies, step, is_absolute=True)
        for conviction in log.get_convictions():
            attempt_counts[conviction.worker_id] = step + 1
            log.forget_worker(conviction.worker_id)
    return attempt_counts


@pytest.mark.parametrize("flag_probability", [0.002, 0.02, 0.1, 0.3])
@pytest.mark.parametrize(("worker_count", "share_size"), [(1, 16), (3, 5), (30, 1), (30, 8)])
def test_data_that_is_an_outlier_on_every_worker_convicts_none(
    worker_count, share_size, flag_probability
):
    probabilities = [flag_probability] * worker_count
    assert count_attempts_to_convict(probabilities, share_size, 1000, is_violation=False) == {}


@pytest.mark.parametrize(("share_size", "attempt_count"), [(1, 3), (8, 2)])
def test_eight_persistent_attackers_are_convicted_together(share_size, attempt_count):
    attempt_counts = count_attempts_to_convict([1] * 8 + [0] * 22, share_size, 10)
    assert attempt_counts == dict.fromkeys(range(8), attempt_count)


@pytest.mark.parametrize(
    ("passing_step", "expected_checks"), [(0, ["activation violations"]), (1, [])]
)
def test_passes_clear_violations_only_in_a_later_step(passing_step, expected_checks):
    """The repetition of a refused attempt has the same samples, so stale results become true."""
    log = StrikeLog("activation", True, StrikeState())
    for step, violation_count in [(0, 8), (passing_step, 0), (2, 8)]:
        tally = Tally(8, violation_count, violation_count, 0, "")
        log.add_cohort({0: tally}, step, is_absolute=True)
    assert [item.evidence.check for item in log.get_convictions()] == expected_checks


def test_intermittent_attackers_are_convicted():
    assert count_attempts_to_convict([0.1] * 3 + [0] * 27, 8, 50).keys() == {0, 1, 2}
