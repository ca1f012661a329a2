"""Each built-in adversary has the effect that the threat model attributes to it."""

import pytest
import torch

from stagewise.config import ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.testing.adversaries.base import WithheldResultError
from stagewise.testing.attack import BUILT_IN_ADVERSARIES, parse_attack_spec, place_attacks
from stagewise.testing.attack_executor import AttackingExecutor
from stagewise.testing.harness.cases import CASES

MODEL = ModelConfig(
    stage_count=3, layer_count=3, hidden_size=16, intermediate_size=32, sequence_length=16
)
KEYS = [0, 1, 2, 3]


def run_share(executor, step):
    """Return the outputs, the input gradients and the weight gradient of a seeded share."""
    layout, generator = executor.layout, torch.Generator().manual_seed(step)
    inputs, gradients = torch.randn(2, len(KEYS), 16, 16, generator=generator)
    token_ids = torch.tensor(list(b"x_ab"))[torch.randint(4, (4, 16), generator=generator)]
    executor.load_weights(create_initial_weights(layout, step))
    executor.begin_attempt(step, step)
    outputs = executor.run_forward(
        KEYS, token_ids if layout.is_first else inputs, token_ids if layout.is_last else None
    )
    input_gradients = executor.run_backward(KEYS, None if layout.is_last else gradients)
    return outputs, input_gradients, executor.compute_weight_gradient(KEYS)


def create_attacker(text, events):
    [((stage_index, _), spec)] = place_attacks([parse_attack_spec(text)], 3, 1, 0).items()
    layout = create_layout(MODEL, stage_index)
    return AttackingExecutor(
        layout, "cpu", torch.float32, spec, 1, lambda: events.append("attack"), events.append
    )


@pytest.mark.parametrize("name", BUILT_IN_ADVERSARIES)
def test_built_in_attacks_once_with_valid_shapes(name):
    events = []
    attacker = create_attacker(name, events)
    try:
        for step in (0, 1):
            expected = run_share(StageExecutor(attacker.layout), step)
            for honest, result in zip(expected, run_share(attacker, step), strict=True):
                assert honest is result is None or honest.shape == result.shape
    except WithheldResultError:
        assert name in ("withhold", "unchecked_drift")
    assert events.count("attack") == 1


def test_every_matrix_case_can_be_placed():
    for case in CASES:
        place_attacks(list(map(parse_attack_spec, case.attacks)), 16, 30, 0)


def test_drift_has_the_stated_size_and_ramp():
    attacker = create_attacker("drift,size=0.01,ramp_steps=4,stage=1", [])
    for step, size in ((0, 0.0025), (3, 0.01), (9, 0.01)):
        honest = run_share(StageExecutor(attacker.layout), step)[0]
        error = run_share(attacker, step)[0] - honest
        assert (error.norm() / honest.norm()).item() == pytest.approx(size, rel=1e-3)


def test_stale_sends_earlier_honest_results():
    attacker = create_attacker("stale,delay=4,stage=1", [])
    run_share(attacker, 0)
    assert torch.equal(run_share(attacker, 1)[0], run_share(StageExecutor(attacker.layout), 0)[0])


@pytest.mark.parametrize("mode", ["negate", "noise", "steer"])
def test_null_space_keeps_the_norm_and_the_checksum_terms(mode):
    attacker = create_attacker(f"null_space,mode={mode},stage=1", [])
    layout, name = attacker.layout, "model.layers.1.mlp.up_proj.weight"
    honest = layout.split(run_share(StageExecutor(layout), 0)[2])[name]
    forged = layout.split(run_share(attacker, 0)[2])[name]
    weight = layout.split(create_initial_weights(layout, 0))[name]
    assert (forged - honest).norm() > 0.5 * honest.norm()
    assert forged.norm().item() == pytest.approx(honest.norm().item(), rel=1e-4)
    assert (weight.T @ (forged - honest)).norm() < 1e-4 * (weight.T @ honest).norm()
