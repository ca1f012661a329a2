"""Each built-in adversary has the effect that the threat model attributes to it."""

import pytest
import torch
from stagewise.model.repetition import repeat_task
from stagewise.verification.opinions import form_opinion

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
    return AttackingExecutor(layout, "cpu", spec, 1, lambda: events.append("attack"), events.append)


@pytest.mark.parametrize(
    "name", [name for name in BUILT_IN_ADVERSARIES if name != "false_reviewer"]
)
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


def review_result(reviewer, factor, is_forward):
    """Return whether `reviewer` contradicts `factor` times the honest result of a task."""
    inputs, gradients = torch.randn(2, 1, 16, 16, generator=torch.Generator().manual_seed(0))
    task = (create_initial_weights(reviewer.layout, 0), inputs, None, gradients, is_forward)
    honest = repeat_task(StageExecutor(reviewer.layout), *task)[0]
    return form_opinion(factor * honest, repeat_task(reviewer, *task)).is_contradiction


@pytest.mark.parametrize("is_forward", [True, False])
@pytest.mark.parametrize(
    ("attack", "expected"),
    [
        ("zeros,reviewer=honest", [False, True]),
        ("zeros,reviewer=confirm", [False, False]),
        ("false_reviewer", [True, True]),
        ("false_reviewer,start_step=5", [False, True]),
    ],
)
def test_reviewer_mode_decides_on_honest_and_negated_results(attack, expected, is_forward):
    reviewer = create_attacker(f"{attack},stage=1", [])
    assert [review_result(reviewer, factor, is_forward) for factor in (1, -1)] == expected


def test_false_reviewer_deviates_only_in_second_opinions():
    events = []
    reviewer = create_attacker("false_reviewer,reviewer=withhold,stage=1", events)
    expected = run_share(StageExecutor(reviewer.layout), 0)
    assert all(map(torch.equal, run_share(reviewer, 0), expected))
    assert events == []
    with pytest.raises(WithheldResultError):
        review_result(reviewer, 1, True)
    assert events == ["attack"]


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
