"""Second opinions: the comparison with two precisions, and the votes of a dispute."""

import random

import numpy as np
import pytest
import torch

from stagewise.codecs.hand_off import HandOffCodec
from stagewise.verification.disputes import (
    MAX_DEFAULT_COUNT,
    MAX_DROP_DEBT,
    MAX_RESULT_COUNT,
    DisputeLog,
    compute_quorum,
)
from stagewise.verification.evidence import EvidenceState
from stagewise.verification.opinions import Opinion, form_opinion
from stagewise.verification.suspicion import Doubts
from tests.verification.test_detector import FIRST, LAST, MIDDLE, compute_results, train_pipeline

ACCUSED_ID = 0
SHARE = [10, 11, 12, 13]
CONTRADICTION, CONFIRMATION = Opinion(5.0, "too far"), Opinion(0.1, "close")
RESULTS = [
    (FIRST, "outputs"),
    (MIDDLE, "outputs"),
    (LAST, "outputs"),
    (MIDDLE, "input_gradients"),
    (LAST, "input_gradients"),
]


def get_repetitions(stage_index, name, pattern=b""):
    """Return [microbatches, precisions, ...]."""
    shares = (
        compute_results(40, 64, stage_index, dtype, pattern)
        for dtype in (torch.float32, torch.bfloat16)
    )
    return torch.stack([getattr(share, name) for share in shares], 1)


def measure_contradicted_fraction(results, repetitions):
    return np.mean([item.is_contradiction for item in map(form_opinion, results, repetitions)])


@pytest.mark.parametrize("pattern", [b"", b"a", b"ab"])
@pytest.mark.parametrize(("stage_index", "name"), RESULTS)
def test_a_device_with_other_rounding_is_not_contradicted(stage_index, name, pattern):
    operands = compute_results(40, 64, stage_index, torch.float32, pattern).operands
    if stage_index != FIRST:
        noise = torch.randn(operands.inputs.shape, generator=torch.Generator().manual_seed(0))
        operands = operands._replace(inputs=operands.inputs * (1 + 3e-4 * noise))
    share = train_pipeline(40, 64).compute_share(operands, torch.bfloat16)
    repetitions = get_repetitions(stage_index, name, pattern)
    assert measure_contradicted_fraction(getattr(share, name), repetitions) == 0


@pytest.mark.parametrize(("stage_index", "name"), RESULTS)
def test_a_scale_error_of_5_percent_is_contradicted(stage_index, name):
    repetitions = get_repetitions(stage_index, name)
    assert measure_contradicted_fraction(1.05 * repetitions[:, 0], repetitions) > 0.9


@pytest.mark.parametrize("name", ["outputs", "input_gradients"])
def test_drift_of_half_a_percent_is_contradicted(name):
    repetitions = get_repetitions(MIDDLE, name)
    honest = repetitions[:, 0]
    drifted = honest + 0.005 * honest.square().mean((1, 2), keepdim=True).sqrt()
    codec = HandOffCodec("bfloat16", *honest.shape[1:])
    assert measure_contradicted_fraction(codec.decode(codec.encode(drifted)), repetitions) > 0.9


def test_one_wrong_token_is_contradicted():
    repetitions = get_repetitions(LAST, "input_gradients")
    results = repetitions[:, 0].clone()
    results[:, 7] = results[:, 8] + results.std()
    assert measure_contradicted_fraction(results, repetitions) > 0.9


def test_degenerate_repetitions():
    assert not form_opinion(torch.zeros(4, 8), torch.zeros(2, 4, 8)).is_contradiction
    assert form_opinion(torch.ones(4, 8), torch.zeros(2, 4, 8)).is_contradiction
    assert form_opinion(torch.ones(4, 8), torch.full((2, 4, 8), torch.nan)) is None


class Stage:
    """Disputes the share of `ACCUSED_ID` in each attempt."""

    def __init__(self, active_count=30, enrolled_count=30):
        self.log = DisputeLog("activation", EvidenceState())
        self.capacities = dict.fromkeys(range(active_count), 1.0)
        self.enrolled_count = enrolled_count
        self.generator = random.Random(0)
        self.request_count = self.backoff_count = 0

    def run_attempt(self, get_opinion, doubted_ids=(), implausible_ids=()):
        """Return the dropped microbatches. `get_opinion` takes a reviewer's ID."""
        doubts = Doubts(list(doubted_ids), np.zeros(0), list(implausible_ids))
        arguments = (doubts, [ACCUSED_ID], self.capacities, self.enrolled_count, self.generator)
        [dispute] = self.log.open_disputes({ACCUSED_ID: SHARE}, *arguments, is_forward=True)
        while requests := dispute.create_requests():
            for reviewer_id, microbatch in requests:
                assert reviewer_id != ACCUSED_ID
                dispute.add_opinion(reviewer_id, microbatch, get_opinion(reviewer_id))
                self.request_count += 1
        self.ruling = self.log.settle_dispute(dispute, 0)
        return self.ruling.dropped


def test_an_honest_result_costs_one_repetition():
    stage = Stage()
    assert stage.run_attempt(lambda _: CONFIRMATION) == []
    assert (stage.request_count, stage.log.get_peak_evidence()) == (1, {})


@pytest.mark.parametrize(("is_gross", "expected_count"), [(False, 3), (True, 1)])
def test_a_wrong_share_is_dropped_at_once_and_convicts(is_gross, expected_count):
    stage, attempt_count = Stage(), 0
    while not stage.log.get_convictions():
        assert stage.run_attempt(lambda _: CONTRADICTION._replace(is_gross=is_gross)) == SHARE
        attempt_count += 1
    [conviction] = stage.log.get_convictions()
    assert (conviction.worker_id, attempt_count) == (ACCUSED_ID, expected_count)
    assert "29 of 29 workers" in conviction.evidence.detail


@pytest.mark.parametrize("active_count", [2, 5, 11, 16, 30])
def test_p7_a_hostile_third_gives_no_evidence_even_if_no_honest_reviewer_answers(active_count):
    stage = Stage(active_count)
    for _ in range(50):
        stage.run_attempt(lambda reviewer_id: CONTRADICTION if reviewer_id <= 10 else None)
    assert stage.log.get_peak_evidence() == {}


def test_p7_hostile_reviewers_drop_nothing_and_are_asked_last():
    stage = Stage()
    for _ in range(100):
        assert not stage.run_attempt(
            lambda reviewer_id: CONTRADICTION if reviewer_id <= 8 else CONFIRMATION
        )
    assert stage.request_count <= 100 + MAX_RESULT_COUNT * 29


def test_p5_a_lying_reviewer_cannot_starve_its_only_peer():
    stage = Stage(2, 2)
    drops = [stage.run_attempt(lambda _: CONTRADICTION) for _ in range(50)]
    assert drops.count(SHARE) == MAX_DROP_DEBT


def test_colluders_that_block_the_quorum_are_dropped_and_backed_off():
    stage = Stage(17)
    for _ in range(50):
        dropped = stage.run_attempt(
            lambda reviewer_id: CONFIRMATION if reviewer_id < 8 else CONTRADICTION, [ACCUSED_ID]
        )
        if stage.ruling.needs_backoff:
            assert dropped == SHARE
            stage.backoff_count += 1
    assert stage.backoff_count >= 45
    assert stage.log.get_peak_evidence() == {}


def test_one_colluding_reviewer_does_not_clear_a_doubted_share():
    stage = Stage(5, 5)
    for _ in range(3):
        stage.log.forget_worker(ACCUSED_ID)
        dropped = stage.run_attempt(
            lambda reviewer_id: CONFIRMATION if reviewer_id == 1 else CONTRADICTION, [ACCUSED_ID]
        )
        assert dropped == SHARE


@pytest.mark.parametrize(("enrolled_count", "expected_count"), [(1, 0), (4, MAX_DEFAULT_COUNT)])
def test_implausible_losses_of_a_lone_worker_wait_for_a_reviewer(enrolled_count, expected_count):
    stage = Stage(1, enrolled_count)
    drops = [
        stage.run_attempt(None, [ACCUSED_ID], [ACCUSED_ID]) for _ in range(2 * MAX_DEFAULT_COUNT)
    ]
    assert drops == [SHARE] * expected_count + [[]] * (len(drops) - expected_count)
    assert stage.log.get_peak_evidence() == {}


def test_workers_that_left_do_not_raise_the_quorum_beyond_the_active_ones():
    assert [compute_quorum(30, count) for count in (30, 60, 3000)] == [11, 21, 21]
