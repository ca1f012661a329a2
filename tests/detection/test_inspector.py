"""The hand-off checks on the results of a real model, untrained and after some steps."""

import dataclasses
import functools

import msgspec
import numpy as np
import pytest
import torch

from stagewise.config import ModelConfig, OptimizerConfig, RunConfig
from stagewise.data.sampler import Sampler
from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs.baseline import Statistics, update_statistics
from stagewise.detection.hand_offs.cohort import compute_statistics
from stagewise.detection.hand_offs.features import compute_widenings
from stagewise.detection.hand_offs.losses import LossFeature, compute_loss_widenings
from stagewise.detection.hand_offs.rules import (
    FIRST_STAGE_THRESHOLDS,
    LOSS_THRESHOLDS,
    find_baseline_flags,
    find_cohort_outliers,
)
from stagewise.testing.shares import CORRUPTIONS, Pipeline

pytestmark = pytest.mark.filterwarnings("error")
CONFIG = RunConfig(model=ModelConfig(stage_count=3, layer_count=3, sequence_length=48))
WORKER_IDS = np.arange(4).repeat(4).tolist()
SHARE, COHORT = set(range(4)), set(range(16))
ALL_CORRUPTIONS = CORRUPTIONS | {"stale": lambda values: values.roll(1, 0)}
RESULT_CASES = pytest.mark.parametrize(
    ("stage_index", "is_forward"), [(0, True), (1, True), (1, False), (2, True), (2, False)]
)


def run_steps(config, step_count, change_samples=lambda step, samples: samples):
    """Yield each step's batches and inspectors. The detectors restart from their stored state."""
    pipeline, sampler, states = Pipeline(config), Sampler(config), [None] * 3
    for step in range(step_count):
        samples = sampler.get_samples(range(16 * step, 16 * (step + 1)))
        batches, inspectors = pipeline.run_batch(change_samples(step, samples)), []
        for index, batch in enumerate(batches):
            detector = StageDetector(batch.codecs.layout, config, b"secret", states[index])
            inspectors.append(inspector := detector.begin_attempt(step, step, batch.replica))
            detector.end_attempt(inspector, *batch.observe_results(inspector, WORKER_IDS))
            states[index] = detector.encode_state()
        yield list(zip(batches, inspectors, strict=True))
        pipeline.apply_batch(batches)


@functools.cache
def get_steps():
    return {step: stages for step, stages in enumerate(run_steps(CONFIG, 13)) if step in (0, 12)}


def find_flags(step, stage_index, is_forward, corrupt, count, worker_ids=WORKER_IDS):
    batch, inspector = get_steps()[step][stage_index]
    corrupted = batch.corrupt_results(corrupt, count, is_forward)
    return corrupted.find_flags(inspector, worker_ids, is_forward)


def select_violations(flags):
    return {microbatch for microbatch, flag in flags.items() if flag.is_violation}


def list_honest_flags(steps):
    return [
        flag
        for stages in steps
        for batch, inspector in stages
        for is_forward in (True, False)
        for flag in batch.find_flags(inspector, WORKER_IDS, is_forward).values()
    ]


@RESULT_CASES
@pytest.mark.parametrize("step", [0, 12])
@pytest.mark.parametrize("name", ALL_CORRUPTIONS)
def test_gross_share_is_flagged(step, stage_index, is_forward, name):
    flags = find_flags(step, stage_index, is_forward, ALL_CORRUPTIONS[name], len(SHARE))
    assert select_violations(flags) <= SHARE <= flags.keys()


@pytest.mark.parametrize("step", [0, 12])
@pytest.mark.parametrize("is_forward", [True, False])
@pytest.mark.parametrize("name", ALL_CORRUPTIONS)
def test_gross_cohort_of_a_middle_stage_is_violations(step, is_forward, name):
    flags = find_flags(step, 1, is_forward, ALL_CORRUPTIONS[name], len(COHORT))
    assert select_violations(flags) == COHORT


@pytest.mark.parametrize(("stage_index", "is_forward"), [(0, True), (2, True), (2, False)])
def test_end_stage_has_violations_only_if_most_results_deviate(stage_index, is_forward):
    find = functools.partial(find_flags, 0, stage_index, is_forward, CORRUPTIONS["noise"])
    assert select_violations(find(2)) == set()
    assert len(select_violations(find(len(SHARE)))) > len(SHARE) / 2
    assert len(select_violations(find(len(COHORT), sorted(COHORT)))) > len(COHORT) / 2


@pytest.mark.parametrize("encodes_again", [False, True])
def test_cohort_that_skips_its_stage_is_violations(encodes_again):
    batch, inspector = get_steps()[12][1]
    skipped = dataclasses.replace(batch, outputs=batch.inputs)
    skipped = skipped.corrupt_results(torch.clone, encodes_again * len(COHORT), True)
    flags = skipped.find_flags(inspector, WORKER_IDS, True)
    assert len(select_violations(flags)) > len(COHORT) / 2
    assert all("update size" in flag.detail for flag in flags.values())


def test_output_too_large_for_a_slope_is_flagged():
    assert find_flags(12, 1, True, lambda values: 1e9 * values, len(SHARE)).keys() >= SHARE


def test_one_wrong_token_is_an_outlier():
    def corrupt_token(values):
        values[:, 7] = values[:, 7].flip(-1)
        return values

    assert not find_flags(12, 1, True, corrupt_token, 1)[0].is_violation


@RESULT_CASES
@pytest.mark.parametrize("factor", [np.nan, np.inf, 1e30])
def test_gate_rejects_an_unmeasurable_result(stage_index, is_forward, factor):
    flags = find_flags(12, stage_index, is_forward, lambda values: factor * values, 1)
    assert select_violations(flags) == {0}


def test_both_of_two_disagreeing_workers_are_flagged():
    flags = find_flags(12, 0, True, CORRUPTIONS["doubled"], 8, [0] * 8 + [1] * 8)
    assert (flags.keys(), select_violations(flags)) == (COHORT, set(range(8)))


def test_worker_with_most_results_has_one_vote():
    features = np.array([[100.0]] * 20 + [[1.0], [2.0]], np.float32)
    statistics = compute_statistics(features, [7] * 20 + [8, 9])
    assert np.concatenate(statistics).tolist() == [2, 2, 1]


def test_one_of_two_workers_cannot_raise_the_spread():
    features = np.zeros((8, len(LossFeature)), np.float32)
    features[:, LossFeature.CORRELATION] = [0.93, -0.14, 0.36, 0.95, 0.93, 0.88, 0.96, 0.94]
    assert find_cohort_outliers(features, [4] * 3 + [9] * 5, LOSS_THRESHOLDS).keys() >= {1, 2}


def test_gradient_of_one_token_does_not_determine_the_slope():
    batch, inspector = get_steps()[12][1]
    forward, _ = batch.observe_results(inspector, WORKER_IDS)
    references, results = map(
        batch.codecs.hand_off.decode, (batch.output_gradients, batch.input_gradients)
    )

    def find_violations():
        cohort = inspector.observe_backward(WORKER_IDS, forward, references, 2.5 * results)
        return select_violations(inspector.find_flags(cohort, False))

    assert find_violations() == COHORT
    references[:, 7] *= 1000
    results[:, 7] *= 1000
    assert find_violations() == set()


def test_saturated_losses_are_not_compared_with_the_baseline():
    # The features of an honest run on memorized data, at the end of a loss spike.
    centers = np.array([0.55, 15.45, 15.39, 0.91, 61, 3.39], np.float32)
    features = np.array([[0.16, 15.11, 15.11, 0.91, 61, 3.4]], np.float32)
    assert np.isinf(compute_loss_widenings(features, Statistics(centers, 0 * centers))).all()
    centers[LossFeature.NORMALIZER] += 1
    assert np.isfinite(compute_loss_widenings(features, Statistics(centers, 0 * centers))).all()


def test_inputs_between_two_unlike_cohorts_give_no_loss_violation():
    # The medians of an honest run before a change of its data, at the change, and one step later.
    before, changed, after = np.float32(
        [
            [0.81, 5.58, -0.01, -1.07, 30.4, 0.96],
            [0.60, 5.22, -0.46, -0.50, 23.8, 1.13],
            [-0.13, 5.13, -0.28, -0.89, 23.0, 1.00],
        ]
    )
    baseline = update_statistics(Statistics(before, 0 * before), Statistics(changed, 0 * changed))
    features = np.tile(after, (len(WORKER_IDS), 1))
    widenings = compute_loss_widenings(features, baseline)
    assert not find_baseline_flags(features, WORKER_IDS, baseline, widenings, LOSS_THRESHOLDS)


def test_large_gain_widens_the_slope_threshold_but_not_to_zero():
    # The first row is from an honest first stage on memorized data. The second is a constant.
    centers = np.array([1.26, 1.99, 0.27, 3.94, 0.06, 0.11, -0.43], np.float32)
    features = np.array([[slope, 2, 0.27, 3.66, 0.06, 0.08, -0.41] for slope in (1.89, 0)])
    baseline = Statistics(centers, 0 * centers)
    widenings = compute_widenings(features, baseline)
    flags = find_baseline_flags(features, [0, 1], baseline, widenings, FIRST_STAGE_THRESHOLDS)
    assert flags.keys() == {1}


def test_few_honest_results_are_outliers():
    flags = list_honest_flags(run_steps(CONFIG, 40))
    assert not any(flag.is_violation for flag in flags)
    assert len(flags) < 0.03 * 40 * 5 * len(COHORT)


@pytest.mark.parametrize("learning_rate", [3e-3, 0.1, 30])
def test_data_changes_and_divergence_give_no_violation(learning_rate):
    def change_samples(step, samples):
        padded = np.where(np.arange(samples.shape[1]) < 5, samples, 0)
        return (samples, samples % 2, padded, 255 - samples, 0 * samples, samples)[step // 8]

    optimizer = OptimizerConfig(learning_rate=learning_rate, warmup_steps=0)
    steps = run_steps(msgspec.structs.replace(CONFIG, optimizer=optimizer), 48, change_samples)
    assert [flag for flag in list_honest_flags(steps) if flag.is_violation] == []


def test_first_baseline_of_a_checkpoint_fits_the_next_step():
    """The update is large in one direction, so whitening changes the slope."""
    batch, _ = get_steps()[0][1]
    model = msgspec.structs.replace(CONFIG.model, checkpoint="trained")
    detector = StageDetector(
        dataclasses.replace(batch.codecs.layout, model=model), CONFIG, b"", None
    )
    for step in range(3):
        inputs = torch.randn(16, 48, 64, generator=torch.Generator().manual_seed(step))
        outputs = inputs.clone()
        outputs[..., :16] *= -3
        inspector = detector.begin_attempt(step, step, batch.replica)
        cohort = inspector.observe_forward(WORKER_IDS, range(16), inputs, outputs, None)
        assert not select_violations(inspector.find_flags(cohort, True))
        detector.end_attempt(inspector, cohort, [])
