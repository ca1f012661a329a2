"""Claims, disputes and the sampling of uploads."""

import numpy as np
import pytest
import torch

from stagewise.codecs.gradient import INTEGER_CODECS, GradientCodec
from stagewise.codecs.hand_off import HandOffCodec
from stagewise.config import ModelConfig
from stagewise.detection.audits.claims import (
    TOLERANCE,
    Claim,
    measure_cells,
    measure_largest_errors,
)
from stagewise.detection.audits.disputes import Review, evaluate_dispute
from stagewise.detection.audits.measurements import (
    HandOffProbe,
    get_sample_indices,
    get_sample_units,
    project_coordinates,
)
from stagewise.detection.audits.sampling import count_declared_values, draw_upload_sample
from stagewise.detection.uploads.declaration import (
    InconsistentUploadError,
    SampledUpload,
    declare_values,
)
from stagewise.model.layout import create_layout

pytestmark = pytest.mark.filterwarnings("error")
CLAIMANT_ID, SEED = 0, 5
CODEC_CASES = pytest.mark.parametrize("codec_name", ["float32", "bfloat16", "int8"])


def create_values(*shape):
    return np.random.default_rng(0).standard_normal(shape, np.float32)


def compute_deviation(codec_name, sent, repeated, seed=SEED):
    codec = HandOffCodec(codec_name, *sent.shape[1:])
    cells = codec.decode_cells(codec.encode(torch.from_numpy(sent)))
    columns = measure_cells(*cells, seed).reshape(3, -1)
    claim = Claim(CLAIMANT_ID, "activation", np.arange(columns.shape[1]), *columns, False)
    return claim.compute_deviation(HandOffProbe(seed, sent.shape).measure_values(repeated).ravel())


@CODEC_CASES
@pytest.mark.parametrize("factor", [0, 1e-42, 1e-20, 1, 1e12, 1e21, 1e35])
def test_quantization_and_float32_rounding_are_within_the_tolerance(codec_name, factor):
    values = factor * create_values(4, 64, 320) ** 3
    assert compute_deviation(codec_name, values, values * (1 + 1e-5)) <= TOLERANCE


@CODEC_CASES
def test_error_below_the_quantization_step_exceeds_the_tolerance(codec_name):
    values = create_values(4, 64, 320)
    assert compute_deviation(codec_name, values + 0.003, values) > TOLERANCE


@CODEC_CASES
@pytest.mark.parametrize("value", [100, 1e30, np.nan])
def test_one_forged_value_exceeds_the_tolerance(codec_name, value):
    values, forged = create_values(4, 64, 320), create_values(4, 64, 320)
    forged[2, 30, 100] = value
    assert compute_deviation(codec_name, forged, values) > TOLERANCE


@CODEC_CASES
@pytest.mark.parametrize("errors", [[1e4, -1e4], [1e4] * 5], ids=["opposite", "wide cells"])
def test_large_errors_exceed_the_tolerance_for_every_seed(codec_name, errors):
    values, forged = create_values(1, 32, 32), create_values(1, 32, 32)
    forged[0, 3, : len(errors)] += errors
    deviations = (compute_deviation(codec_name, forged, values, seed) for seed in range(1000))
    assert min(deviations) > TOLERANCE


@CODEC_CASES
@pytest.mark.parametrize("constant", [np.inf, -np.inf, np.nan, 3e38])
@pytest.mark.parametrize("factor", [0, 1])
def test_huge_or_non_finite_constant_exceeds_the_tolerance(codec_name, constant, factor):
    values = factor * create_values(2, 16, 32)
    assert compute_deviation(codec_name, np.full_like(values, constant), values) > 0.1


@CODEC_CASES
@pytest.mark.parametrize("error", [0, 0.05, 1e30, np.nan])
def test_every_value_of_a_wide_hand_off_is_compared(codec_name, error):
    values, forged = create_values(2, 8, 4096), create_values(2, 8, 4096)
    forged[1, 5, 1000] += error
    codec = HandOffCodec(codec_name, 8, 4096)
    cells = codec.decode_cells(codec.encode(torch.from_numpy(forged)))
    errors = measure_largest_errors(values * np.float32(1 + TOLERANCE), *cells)
    assert (errors > 2.1 * TOLERANCE).tolist() == [False, error != 0]


def test_infinite_outliers_do_not_widen_the_other_cells():
    codec, values = HandOffCodec("int8", 64, 64), create_values(1, 64, 64)
    record = np.zeros((), codec.record_type)
    record["outlier_indices"], record["outlier_values"] = np.arange(16), np.inf
    record["scales"][:2], record["levels"][:2, -1] = np.float32(3.3e38).view(np.uint32) >> 16, 127
    for seed in range(20):
        columns = measure_cells(*codec.decode_cells([record.tobytes()]), seed).reshape(3, -1)
        claim = Claim(CLAIMANT_ID, "activation", np.arange(columns.shape[1]), *columns, False)
        measurements = HandOffProbe(seed, values.shape).measure_values(values).ravel()
        assert claim.compute_deviation(measurements) > 0.1


def decide_dispute(claimed, reviewed, quorum, rounding_error=1e-6, is_violation=False, **options):
    """Reviewer `i + 1` measures `reviewed[i]`."""
    columns = np.array([[claimed], [0.0], [1.0]])
    claim = Claim(CLAIMANT_ID, "activation", np.arange(1), *columns, is_violation)
    reviews = {
        worker_id: Review(np.array([value]), np.array([[value], [value + rounding_error]]))
        for worker_id, value in enumerate(reviewed, 1)
    }
    return evaluate_dispute(claim, reviews, quorum, **options)


@pytest.mark.parametrize(
    ("claimed", "reviewed", "quorum", "is_confirmed", "is_final", "outvoted"),
    [
        pytest.param(0.01, [0, 0, 0], 3, False, True, {0}, id="wrong claim"),
        pytest.param(0, [1, 0, 0], 3, True, True, {1}, id="false review"),
        pytest.param(1, [1, 0, 0, 0], 3, False, True, {0, 1}, id="confirming colluder"),
        pytest.param(0, [1, 1], 3, False, False, set(), id="colluders below the quorum"),
        pytest.param(0, [1, 2, 3], 3, False, False, set(), id="reviewers disagree"),
        pytest.param(0, [0, 1, 1], 2, False, False, set(), id="equal halves"),
        pytest.param(1, [0], 2, False, False, set(), id="two workers"),
    ],
)
def test_only_a_quorum_outvotes(claimed, reviewed, quorum, is_confirmed, is_final, outvoted):
    outcome = decide_dispute(claimed, reviewed, quorum)
    assert (outcome.is_confirmed, outcome.is_final) == (is_confirmed, is_final)
    assert outcome.outvoted.keys() == outvoted


@pytest.mark.parametrize(
    ("claimed", "reviewed", "rounding_error", "is_final", "expected_ids"),
    [
        pytest.param(0.6, [-0.6, 0, 0, 0], 0.05, True, {0, 1}, id="opposite errors"),
        pytest.param(0, [1.5, 0, 0], 0.3, True, {1}, id="reviewer below the blame margin"),
        pytest.param(0.1, [-0.95, -0.8, 0], 0.05, False, set(), id="colluder between them"),
        pytest.param(0, [1.5, 0, 0], 2, True, set(), id="rounding errors"),
    ],
)
def test_dispute_costs_an_imprecise_party(
    claimed, reviewed, rounding_error, is_final, expected_ids
):
    reviewed = TOLERANCE * np.array(reviewed)
    outcome = decide_dispute(TOLERANCE * claimed, reviewed, 3, TOLERANCE * rounding_error)
    assert outcome.is_confirmed
    assert (outcome.is_final, set(outcome.imprecise_ids)) == (is_final, expected_ids)


def test_few_reviewers_of_a_violation_outvote_no_honest_reviewer():
    assert decide_dispute(0, [1, 0.01, 0.01], 4, is_violation=True).outvoted == {}


def test_violation_decides_between_two_workers_unless_it_is_reproduced():
    assert decide_dispute(1, [0], 2, is_violation=True, has_one_peer=True).outvoted.keys() == {
        CLAIMANT_ID
    }
    assert decide_dispute(1, [1], 2, is_violation=True, has_one_peer=True).outvoted == {}


@pytest.mark.parametrize(("rounding_error", "is_confirmed"), [(0.003, True), (0.3, False)])
def test_identical_devices_do_not_outvote_a_rounding_error(rounding_error, is_confirmed):
    outcome = decide_dispute(rounding_error / 2, [0, 0, 0], 3, rounding_error)
    assert (outcome.outvoted, outcome.is_confirmed) == ({}, is_confirmed)


def test_majority_does_not_confirm_a_hand_off_that_its_own_repetitions_contradict():
    assert not decide_dispute(1, [1, 0], 2, rounding_error=0.3).is_confirmed


def test_claim_of_zeros_does_not_magnify_the_rounding_errors_of_its_reviewers():
    claim = Claim(CLAIMANT_ID, "activation", np.arange(1), *np.array([[0], [0], [1e-11]]), False)
    reviews = {
        worker_id: Review(np.array([value]), np.array([[value], [value + 1e-7]]))
        for worker_id, value in enumerate([1, 1, 1, 1 + 1e-5], 1)
    }
    outcome = evaluate_dispute(claim, reviews, quorum=3)
    assert (list(outcome.outvoted), outcome.imprecise_ids) == ([CLAIMANT_ID], [CLAIMANT_ID])


@pytest.mark.parametrize("quorum", [2, 3, 11])
@pytest.mark.parametrize("excess", [-1.0, 1.25, 3.0])
def test_colluders_at_the_edge_of_a_cell_outvote_no_honest_reviewer(quorum, excess):
    radius = 0.01
    claim = Claim(CLAIMANT_ID, "activation", np.arange(1), *np.array([[0], [radius], [1]]), False)
    reviews = {
        worker_id: Review(np.array([value]), np.array([[value + 1e-6]]))
        for worker_id, value in enumerate([0, *[radius + excess * TOLERANCE] * (quorum - 1)], 1)
    }
    outcome = evaluate_dispute(claim, reviews, quorum)
    assert {CLAIMANT_ID, 1}.isdisjoint([*outcome.outvoted, *outcome.imprecise_ids])


def test_one_reviewer_cannot_widen_the_tolerance():
    assert not decide_dispute(0.005, [0], 3, rounding_error=0.01).is_confirmed


def test_colluders_that_reply_first_cannot_widen_the_tolerance():
    claim = Claim(CLAIMANT_ID, "weight gradient", np.arange(1), *np.array([[1.0], [0], [1]]), False)
    reviews = {
        worker_id: Review(np.zeros(1), np.array([[0], [rounding_error]]))
        for worker_id, rounding_error in enumerate([1000] * 7 + [1e-6] * 4, 1)
    }
    outcome = evaluate_dispute(claim, reviews, quorum=11)
    assert (outcome.is_confirmed, outcome.is_final) == (False, False)


def draw_sample(layout, gradient):
    codec = GradientCodec(layout, "int2")
    payload = memoryview(codec.encode(torch.from_numpy(gradient), 1))
    return draw_upload_sample(layout, codec, payload, 1, SEED)


def test_sample_covers_every_head_row_and_a_large_block():
    layout = create_layout(ModelConfig(vocabulary_size=4096), 15)
    gradient = create_values(layout.parameter_count)
    gradient[640:704] *= 30
    rows = set(get_sample_indices(draw_sample(layout, gradient).coordinates) // 64)
    assert {10, *range(len(gradient) // 64)[-4096:]} <= rows


def is_upload_inflated(layout, codec, uploaded, declared, seed):
    payload = memoryview(codec.encode(uploaded, seed))
    sample = draw_upload_sample(layout, codec, payload, seed, seed)
    _, values, columns = declare_values(layout, codec, declared, payload, sample.coordinates)
    assert (len(values), len(columns)) == count_declared_values(sample.coordinates, codec)
    try:
        SampledUpload(layout, codec, payload, sample).check_declaration(values, columns)
    except InconsistentUploadError as error:
        assert "far larger than its declared values" in str(error)
        return True
    return False


@pytest.mark.parametrize("codec_name", ["float32", "bfloat16", *INTEGER_CODECS])
@pytest.mark.parametrize("inflated_count", [1, 20, 500])
def test_every_sample_exposes_inflated_blocks(codec_name, inflated_count):
    layout = create_layout(ModelConfig(), 15)
    codec = GradientCodec(layout, codec_name)
    uploaded = torch.from_numpy(create_values(layout.parameter_count) ** 3)
    declared = uploaded.clone()
    declared[-inflated_count * codec.block_size :] /= 1000
    assert all(is_upload_inflated(layout, codec, uploaded, declared, seed) for seed in range(10))


@pytest.mark.parametrize("codec_name", ["float32", "bfloat16", *INTEGER_CODECS])
@pytest.mark.parametrize("hidden_size", [8, 16, 64, 262])
def test_honest_blocks_are_not_inflated(codec_name, hidden_size):
    model = ModelConfig(hidden_size=hidden_size, intermediate_size=8, head_count=1)
    layout = create_layout(model, 15)
    codec, generator = GradientCodec(layout, codec_name), np.random.default_rng(0)
    blocks = generator.standard_normal((codec.block_count, codec.block_size))
    factors = {
        "heavy tails": generator.standard_cauchy(blocks.shape),
        "sparse blocks": generator.random(blocks.shape) < 1 / codec.block_size,
        "zero blocks": generator.random((len(blocks), 1)) < 0.01,
        "underflow": 10 ** generator.uniform(-25, 3, (len(blocks), 1)),
    }
    for seed, (name, factor) in enumerate(factors.items()):
        gradient = torch.from_numpy(blocks * factor).float().flatten()
        assert not is_upload_inflated(layout, codec, gradient, gradient, seed), name


def test_non_finite_upload_has_no_sample():
    layout = create_layout(ModelConfig(), 1)
    gradient = create_values(layout.parameter_count)
    gradient[1000] = np.inf
    assert draw_sample(layout, gradient) is None


def test_projections_of_parts_add_up_and_depend_on_the_key():
    layout = create_layout(ModelConfig(), 1)
    sample = draw_sample(layout, create_values(layout.parameter_count)).coordinates
    parts = create_values(3, len(get_sample_units(sample)))
    total = sum(project_coordinates(part, sample, b"key") for part in parts)
    np.testing.assert_allclose(project_coordinates(parts.sum(0), sample, b"key"), total, atol=1e-4)
    assert not np.allclose(project_coordinates(parts.sum(0), sample, b"other"), total, atol=0.1)


@pytest.mark.parametrize("quorum", [2, 3, 11])
@pytest.mark.parametrize(("rounding_error", "is_blamed"), [(1e-3, False), (1e-7, True)])
def test_omitted_perturbations_outvote_no_reviewer_whom_rounding_explains(
    quorum, rounding_error, is_blamed
):
    values = np.ones(64)
    claim = Claim(CLAIMANT_ID, "activation", np.arange(64), values, 0 * values, values, False)
    reviews = {key: Review(values, values[None]) for key in range(1, quorum)}
    reviews[quorum] = Review(values + 1e-3, values[None] + 1e-3 + rounding_error)
    assert list(evaluate_dispute(claim, reviews, quorum).outvoted) == [quorum] * is_blamed
