"""The upload checksum on the gradients of a real model."""

import functools

import msgspec
import numpy as np
import pytest

from stagewise.config import ModelConfig, OptimizerConfig, RunConfig
from stagewise.data.sampler import Sampler
from stagewise.detection.uploads.checksum import list_checkable_codecs
from stagewise.detection.uploads.magnitude import measure_upload
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.model.parameters import EMBEDDING_NAME, Role
from stagewise.testing.shares import CORRUPTIONS, Pipeline

pytestmark = pytest.mark.filterwarnings("error")
# The checksum reads a part of the channels, and the codec's blocks do not divide the MLP's rows.
MODEL = ModelConfig(stage_count=3, layer_count=3, hidden_size=160, sequence_length=32)
SHARE_SIZE = 3
STAGE_CASES = pytest.mark.parametrize("stage_index", range(3))


def run_steps(config, step_count, change_samples=lambda samples: samples):
    pipeline, sampler = Pipeline(config), Sampler(config)
    for step in range(step_count):
        samples = sampler.get_samples(range(6 * step, 6 * (step + 1)))
        yield (batches := pipeline.run_batch(change_samples(samples)))
        pipeline.apply_batch(batches)


@functools.cache
def get_share(stage_index):
    batch = list(run_steps(RunConfig(model=MODEL), 11))[-1][stage_index]
    return batch, batch.compute_gradient(range(SHARE_SIZE))


@STAGE_CASES
def test_true_gradient_is_confirmed_under_every_checkable_codec(stage_index):
    batch, gradient = get_share(stage_index)
    names = ("float32", "bfloat16", *list_checkable_codecs(batch.codecs.layout))
    for seed, name in enumerate(names):
        assert batch.evaluate_upload(gradient, SHARE_SIZE, name, seed) is None


@STAGE_CASES
@pytest.mark.parametrize("name", CORRUPTIONS)
def test_gross_upload_is_a_violation(stage_index, name):
    batch, gradient = get_share(stage_index)
    assert batch.evaluate_upload(CORRUPTIONS[name](gradient), SHARE_SIZE, "int2").is_violation


@STAGE_CASES
def test_sum_with_another_gradient_is_a_violation_at_any_scale(stage_index):
    batch, gradient = get_share(stage_index)
    other = 3 * (batch.compute_gradient([3]) - batch.compute_gradient([4]))
    for factor in np.linspace(0.5, 1.5, 11):
        assert batch.evaluate_upload(factor * (gradient + other), SHARE_SIZE, "int4").is_violation


def test_share_of_equal_samples_is_confirmed():
    [batches] = run_steps(RunConfig(model=MODEL), 1, lambda samples: samples[:1].repeat(32, 0))
    for batch in batches:
        assert batch.evaluate_upload(batch.compute_gradient(range(32)), 32, "float32") is None


def test_dither_as_large_as_the_update_hides_no_gross_upload():
    model = ModelConfig(stage_count=8, layer_count=8, hidden_size=32, intermediate_size=64)
    [batches] = run_steps(RunConfig(model=model), 1)
    for batch in batches[1:-1]:
        gradient = batch.compute_gradient([0])
        assert batch.evaluate_upload(gradient, 1, "int4") is None
        for factor in (0, 2):
            assert batch.evaluate_upload(factor * gradient, 1, "int4").is_violation


@STAGE_CASES
def test_gradient_of_other_samples_is_flagged(stage_index):
    batch, _ = get_share(stage_index)
    for name in list_checkable_codecs(batch.codecs.layout):
        assert batch.evaluate_upload(batch.compute_gradient([3, 4, 5]), SHARE_SIZE, name), name


@pytest.mark.parametrize("architecture", ["qwen2", "qwen3"])
def test_identity_holds_with_large_biases_and_head_gains(architecture, monkeypatch):
    def create_perturbed_weights(layout, seed):
        weights, generator = create_initial_weights(layout, seed), np.random.default_rng(0)
        for tensor in layout.split(weights).values():
            if tensor.ndim == 1:
                tensor.numpy()[:] += generator.normal(0, 0.2, len(tensor))
        return weights

    monkeypatch.setattr("stagewise.training.state.create_initial_weights", create_perturbed_weights)
    model = msgspec.structs.replace(MODEL, architecture=architecture, head_size=80)
    for batch in next(run_steps(RunConfig(model=model), 1)):
        gradient = batch.compute_gradient(range(SHARE_SIZE))
        assert batch.evaluate_upload(gradient, SHARE_SIZE, "float32") is None
        for corrupt in CORRUPTIONS.values():
            assert batch.evaluate_upload(corrupt(gradient), SHARE_SIZE, "int2").is_violation


@pytest.mark.parametrize("factor", [0, 1e-20, 1e-9, 1e-5])
@pytest.mark.parametrize("size", [32, 64])
def test_tiny_first_token_gives_no_violation(factor, size):
    model = msgspec.structs.replace(MODEL, hidden_size=size, layer_count=30, sequence_length=4)
    pipeline, samples = Pipeline(RunConfig(model=model)), np.array([[0, 1, 2, 3, 4]])
    pipeline.layouts[0].split(pipeline._states[0].replica)[EMBEDDING_NAME][0] *= factor
    for batch in pipeline.run_batch(samples):
        flag = batch.evaluate_upload(batch.compute_gradient([0]), 1, "int8")
        assert not (flag and flag.is_violation)
        if factor == 1e-5:  # With smaller tokens, the damping leaves too large a residual.
            assert batch.evaluate_upload(2 * batch.compute_gradient([0]), 1, "int8").is_violation


@STAGE_CASES
def test_gradient_of_ten_steps_earlier_is_flagged(stage_index):
    stale = next(run_steps(RunConfig(model=MODEL), 1))[stage_index].compute_gradient([0, 1, 2])
    assert get_share(stage_index)[0].evaluate_upload(stale, SHARE_SIZE, "int1")


@STAGE_CASES
@pytest.mark.parametrize("factor", [1e3, 1e30, np.nan])
def test_large_noise_does_not_widen_the_tolerance(stage_index, factor):
    batch, gradient = get_share(stage_index)
    upload = gradient + factor * CORRUPTIONS["noise"](gradient)
    assert batch.evaluate_upload(upload, SHARE_SIZE, "float32")


@pytest.mark.parametrize(("stage_index", "is_forward"), [(0, True), (1, True), (2, False)])
@pytest.mark.parametrize("factor", [2, 1e9])
def test_true_gradient_refutes_scaled_hand_offs(stage_index, is_forward, factor):
    batch, gradient = get_share(stage_index)
    corrupted = batch.corrupt_results(lambda values: factor * values, SHARE_SIZE, is_forward)
    assert corrupted.evaluate_upload(gradient, SHARE_SIZE, "int4").is_violation


@pytest.mark.parametrize("codec_name", ["float32", "bfloat16", "int4", "int0.5"])
def test_embedding_row_of_an_absent_token_is_detected(codec_name):
    batch, gradient = get_share(0)
    codec, forged = batch.codecs.get_gradient_codec(codec_name), gradient.clone()
    forged[255, 159] = 1e-4 * gradient.abs().max()
    measure_payload = functools.partial(measure_upload, codec, batch.codecs.layout, batch.inputs)
    assert measure_payload(codec.encode(gradient.flatten(), 0))[1] is None
    assert measure_payload(codec.encode(forged.flatten(), 0))[1].is_violation


@pytest.mark.parametrize("learning_rate", [1e-7, 0.01, 30])
@pytest.mark.parametrize("symbol_count", [1, 2, 256])
def test_degenerate_run_has_no_violation(learning_rate, symbol_count):
    model = msgspec.structs.replace(MODEL, hidden_size=32)
    optimizer = OptimizerConfig(learning_rate=learning_rate, warmup_steps=0)
    config = RunConfig(model=model, optimizer=optimizer)
    for seed, batches in enumerate(run_steps(config, 20, lambda samples: samples % symbol_count)):
        for batch in batches:
            flag = batch.evaluate_upload(batch.compute_gradient(range(6)), 6, "int1", seed)
            assert not (flag and flag.is_violation)


def test_upload_without_hand_offs_is_an_outlier():
    config = RunConfig(model=ModelConfig(stage_count=1, layer_count=1))
    (batch,) = next(run_steps(config, 1))
    assert not batch.evaluate_upload(batch.compute_gradient([0]), 1, "float32").is_violation


@pytest.mark.parametrize("codec_name", ["int2", "int4", "int8"])
def test_true_gradient_with_a_massive_inner_channel_is_confirmed(codec_name):
    config = RunConfig(model=MODEL)
    pipeline = Pipeline(config)
    weights = pipeline.layouts[1].split(pipeline._states[1].replica)
    weights["model.layers.1.mlp.up_proj.weight"][-1] *= 300
    weights["model.layers.1.mlp.down_proj.weight"][:, -1] /= 300
    batch = pipeline.run_batch(Sampler(config).get_samples(range(SHARE_SIZE)))[1]
    gradient = batch.compute_gradient(range(SHARE_SIZE))
    assert batch.evaluate_upload(gradient, SHARE_SIZE, codec_name) is None


@pytest.mark.parametrize("hidden_size", [64, 256])
def test_noise_model_holds_for_very_unequal_gains(hidden_size):
    config = RunConfig(model=msgspec.structs.replace(MODEL, hidden_size=hidden_size))
    pipeline, generator = Pipeline(config), np.random.default_rng(0)
    for layout, state in zip(pipeline.layouts, pipeline._states, strict=True):
        for name, tensor in layout.split(state.replica).items():
            if layout.parameters[name].role is Role.NORM_GAIN:
                tensor.numpy()[:] = generator.lognormal(0, 2, hidden_size)
    for batch in pipeline.run_batch(Sampler(config).get_samples(range(SHARE_SIZE))):
        gradient = batch.compute_gradient(range(SHARE_SIZE))
        coarsest_name = list_checkable_codecs(batch.codecs.layout)[0]
        for seed in range(3):
            flag = batch.evaluate_upload(gradient, SHARE_SIZE, coarsest_name, seed)
            assert not (flag and flag.is_violation)
            assert batch.evaluate_upload(gradient, SHARE_SIZE, "int8", seed) is None
        assert batch.evaluate_upload(2 * gradient, SHARE_SIZE, "int8").is_violation


@pytest.mark.parametrize("factor", [0, 0.001])
def test_p9_true_gradient_of_a_stage_near_the_identity_is_no_violation(factor):
    config = RunConfig(model=MODEL)
    pipeline, layout = Pipeline(config), create_layout(MODEL, 1)
    for name, tensor in layout.split(pipeline._states[1].replica).items():
        if layout.parameters[name].role is Role.OUTPUT_PROJECTION:
            tensor *= factor
    for start in range(12):
        batch = pipeline.run_batch(Sampler(config).get_samples([start]))[1]
        flag = batch.evaluate_upload(batch.compute_gradient([0]), 1, "int2", start)
        assert not (flag and flag.is_violation), flag
