"""Forgeries on which every check without a pass has the result that it has in an honest run.

The argument and its limits are in journal/forgeries-with-an-honest-twin.md.
"""

import numpy as np
import pytest
import torch

from stagewise.config import ModelConfig, RunConfig
from stagewise.data.sampler import Sampler
from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs.known_answers import (
    are_known_losses_right,
    create_known_operands,
)
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.model.executor import StageExecutor
from stagewise.testing.shares import Pipeline

CONFIG = RunConfig(model=ModelConfig(stage_count=3, layer_count=3, hidden_size=64))
WORKER_IDS = [0, 0, 1, 1, 2, 2]
KEYS = range(len(WORKER_IDS))
SAMPLES = Sampler(CONFIG).get_samples(KEYS)
GAIN_FACTOR = 4


def multiply_layer_gains(layout, weights):
    for name, tensor in layout.split(weights).items():
        if name.endswith("layernorm.weight"):
            tensor *= GAIN_FACTOR
    return weights


def run_honest_batch(stage_index, has_large_gains):
    pipeline = Pipeline(CONFIG)
    if has_large_gains:
        multiply_layer_gains(pipeline.layouts[stage_index], pipeline._states[stage_index].replica)
    return pipeline.run_batch(SAMPLES)[stage_index]


def run_hostile_batch(monkeypatch, stage_index):
    """The verifier has the usual weights, and the stage's workers multiply the gains."""
    load_weights, layout = StageExecutor.load_weights, Pipeline(CONFIG).layouts[stage_index]
    stage_indices = iter(range(CONFIG.model.stage_count))

    def load_forged_weights(executor, weights):
        is_hostile = next(stage_indices) == stage_index
        load_weights(
            executor, multiply_layer_gains(layout, weights.clone()) if is_hostile else weights
        )

    with monkeypatch.context() as patch:
        patch.setattr(StageExecutor, "load_weights", load_forged_weights)
        return run_honest_batch(stage_index, has_large_gains=False)


def list_hand_offs(batch):
    return [batch.inputs, batch.outputs, batch.output_gradients, batch.input_gradients]


def encode_upload(batch):
    return batch.codecs.get_gradient_codec("int8").encode(batch.compute_gradient(KEYS).flatten(), 0)


def fit_upload(batch, payload):
    codec = batch.codecs.get_gradient_codec("int8")
    return UploadChecksum(batch.codecs, batch.replica, 0).fit_slope(
        *list_hand_offs(batch), codec.create_decoder(payload, 0), codec.relative_error
    )


def create_inspector(batch):
    """Return that of the first attempt on a checkpoint, which has no baseline."""
    detector = StageDetector(batch.codecs.layout, CONFIG, b"secret", None)
    return detector.begin_attempt(1, 1, batch.replica)


def list_features(batch):
    forward, backward = batch.observe_results(create_inspector(batch), WORKER_IDS)
    assert not any(item.violation for item in forward + backward)
    return [item.features.tolist() for item in forward + backward]


@pytest.mark.parametrize("stage_index", [1, 2])
def test_hostile_stage_has_the_messages_and_statistics_of_an_honest_one(monkeypatch, stage_index):
    hostile = run_hostile_batch(monkeypatch, stage_index)
    twin = run_honest_batch(stage_index, has_large_gains=True)
    assert not torch.equal(hostile.replica, twin.replica)
    assert list_hand_offs(hostile) == list_hand_offs(twin)
    assert (upload := encode_upload(hostile)) == encode_upload(twin)
    assert list_features(hostile) == list_features(twin)
    assert fit_upload(hostile, upload) == fit_upload(twin, upload)
    assert hostile.evaluate_upload(hostile.compute_gradient(KEYS), len(KEYS), "int8") is None


def test_hostile_middle_stage_has_a_scaled_update(monkeypatch):
    def measure_update(batch):
        codecs = batch.codecs
        return (codecs.decode_outputs(batch.outputs) - codecs.decode_inputs(batch.inputs)).norm()

    true_norm = measure_update(run_honest_batch(1, has_large_gains=False))
    assert measure_update(run_hostile_batch(monkeypatch, 1)) > 2 * true_norm


def test_hostile_last_stage_has_wrong_losses_and_right_known_losses(monkeypatch):
    hostile, true = run_hostile_batch(monkeypatch, 2), run_honest_batch(2, has_large_gains=False)
    losses, true_losses = (item.codecs.decode_outputs(item.outputs) for item in (hostile, true))
    assert (losses - true_losses).abs().mean() > 0.02
    operands = create_known_operands(CONFIG.model, 0)
    answers = [
        item.executor.run_forward([len(KEYS)], *map(torch.from_numpy, operands))[0].numpy()
        for item in (hostile, run_honest_batch(2, has_large_gains=True))
    ]
    np.testing.assert_array_equal(*answers)
    sketcher = create_inspector(hostile).load_sketcher()
    assert are_known_losses_right(CONFIG.model, sketcher, operands, answers[0])
