"""Outliers that recur, with fences that flag every result whose first feature exceeds 1."""

import numpy as np
import pytest
import torch

from stagewise.verification.context import AttemptContext
from stagewise.verification.fences import Fences, Flag, Tolerances
from stagewise.verification.judge import DirectionJudge, JudgeState
from stagewise.verification.observation import Observation
from stagewise.verification.opinions import Opinion
from stagewise.verification.reviews import DirectionReview

SHARE_SIZE = 4
CONFIRMATION, CONTRADICTION = Opinion(0.0, ""), Opinion(2.0, "")


class ThresholdFences(Fences):
    max_weight_change = 1.0
    feature_count = 1
    ranked_names = ("value",)

    def __init__(self, is_violation, is_absolute):
        self.flag = Flag(is_violation, "")
        self.has_absolute_rules = is_absolute

    def get_tie_breakers(self, baseline):
        return baseline

    def get_rank_tolerances(self, current):
        return Tolerances(np.array([np.inf], np.float32))

    def find_flags(self, features, *arguments):
        return self.find_shadow_flags(features, None)

    def find_shadow_flags(self, features, baseline):
        return dict.fromkeys(np.flatnonzero(features[:, 0] > 1).tolist(), self.flag)


class Direction:
    """Worker `i` gets the `SHARE_SIZE` microbatches from `i * SHARE_SIZE`."""

    def __init__(self, is_violation=False, is_absolute=False, worker_count=9):
        self.worker_count = worker_count
        fences = ThresholdFences(is_violation, is_absolute)
        self.judge = DirectionJudge("activation", fences, b"", JudgeState(), is_randomized=True)
        self.review = DirectionReview(self.judge, b"", None, is_forward=True)
        self.step = 0

    def run_step(self, values, get_opinion=lambda reviewer_id: CONFIRMATION):
        """Return the flagged microbatches, and those that are dropped without a flag."""
        self.step += 1
        microbatches, worker_ids = range(self.worker_count * SHARE_SIZE), range(self.worker_count)
        context = AttemptContext(
            self.step, self.step, microbatches, worker_ids, torch.ones(1), torch.ones(1)
        )
        observations = [
            Observation(index // SHARE_SIZE, index, self.step, index, None)
            for index in microbatches
        ]
        for item in observations:
            item.features = np.array([values.get(item.microbatch, 0)], np.float32)
        self.judge.begin_attempt(np.ones(1, np.float32))
        flagged = self.judge.seal_cohort(observations, context, is_untrained=False)
        passed, capacities = set(microbatches) - flagged, dict.fromkeys(worker_ids, 1.0)
        for dispute in self.review.open_disputes(passed, lambda _: False, capacities, context):
            while requests := dispute.create_requests():
                for reviewer_id, microbatch in requests:
                    dispute.add_opinion(reviewer_id, microbatch, get_opinion(reviewer_id))
            self.review.settle_dispute(dispute, self.step)
        filtered = self.judge.get_filtered_microbatches() - flagged
        self.judge.end_attempt(passed - filtered, self.step)
        return flagged, filtered


@pytest.mark.parametrize("is_violation", [False, True])
def test_confirmed_outlier_passes_in_later_steps_while_it_drifts(is_violation):
    direction = Direction(is_violation)
    assert direction.run_step({0: 5.0}) == ({0}, set())
    for step in range(1, 20):
        assert direction.run_step({step: 5 * 1.1**step}) == (set(), set())
    assert direction.run_step({0: 2.0}) == ({0}, set())


def test_every_provisional_result_of_a_share_is_reviewed():
    direction = Direction()
    direction.run_step({0: 5.0})
    assert direction.run_step(dict.fromkeys(range(SHARE_SIZE), 5.0)) == (set(), set())


@pytest.mark.parametrize("opinion", [CONTRADICTION, None])
def test_provisional_result_is_dropped_unless_it_is_confirmed_again(opinion):
    direction = Direction()
    direction.run_step({0: 5.0})
    assert direction.run_step({9: 5.0}, lambda _: opinion) == (set(), {9})
    assert direction.run_step({9: 5.0}, lambda _: opinion) == ({9}, set())


def test_quorum_confirms_outliers_despite_lying_reviewers():
    def get_opinion(reviewer_id):
        return CONTRADICTION if reviewer_id in (1, 2, 3) else CONFIRMATION

    direction = Direction()
    assert direction.run_step({0: 5.0}, get_opinion) == ({0}, set())
    for _ in range(10):
        assert direction.run_step({0: 5.0}, get_opinion) == (set(), set())


def test_colluders_below_the_quorum_cannot_pass_an_outlier():
    direction = Direction()
    for _ in range(5):
        flagged, filtered = direction.run_step(
            {0: 5.0}, lambda reviewer_id: CONFIRMATION if reviewer_id in (1, 2, 3) else None
        )
        assert flagged | filtered == {0}


def test_flags_that_nobody_can_review_count_once_until_a_reviewer_joins():
    direction = Direction(worker_count=1)
    outliers = dict.fromkeys(range(SHARE_SIZE), 5.0)
    for _ in range(30):
        assert direction.run_step(outliers) == (set(outliers), set())
    assert not direction.judge.strikes.get_convictions()
    direction.worker_count = 2
    for _ in range(2):
        direction.run_step(outliers, lambda _: CONTRADICTION)
    assert [item.worker_id for item in direction.judge.strikes.get_convictions()] == [0]


def test_absolute_violation_never_passes():
    direction = Direction(is_violation=True, is_absolute=True)
    for _ in range(2):
        assert direction.run_step({0: 5.0}) == ({0}, set())


@pytest.mark.parametrize(("is_absolute", "attempt_count"), [(True, 2), (False, 3)])
def test_one_attempt_of_violations_does_not_convict(is_absolute, attempt_count):
    direction = Direction(is_violation=True, is_absolute=is_absolute)
    while not direction.judge.strikes.get_convictions() and direction.step < 5:
        direction.run_step(dict.fromkeys(range(SHARE_SIZE), 5.0), lambda _: None)
    assert direction.step == attempt_count
