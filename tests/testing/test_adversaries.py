"""Each built-in adversary has the effect that the threat model attributes to it."""

import pytest
import torch

from stagewise.config import ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.testing.adversaries.base import WithheldResultError
from stagewise.testing.adversaries.exchange import DirectoryExchange
from stagewise.testing.attack import BUILT_IN_ADVERSARIES, parse_attack_spec, place_attacks
from stagewise.testing.attack_executor import AttackingExecutor
from stagewise.testing.harness.cases import create_cases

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


def create_attacker(text, events, exchange=None):
    [((stage_index, _), spec)] = place_attacks([parse_attack_spec(text)], 3, 1, 0).items()
    callbacks = (lambda: events.append("attack"), events.append)
    return AttackingExecutor(
        create_layout(MODEL, stage_index), "cpu", spec, 1, *callbacks, exchange
    )


@pytest.mark.parametrize(
    "name",
    sorted(
        BUILT_IN_ADVERSARIES.keys()
        - {"false_reviewer", "cancelling_gradients", "framing_gradients"}
        - {"upload_backdoor", "inflated_scales", "inflated_head_row"}
    ),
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
        assert name in ("withhold", "unchecked_drift", "unchecked_scale")
    assert events.count("attack") == 1


@pytest.mark.parametrize(
    ("attack", "is_honest"),
    [
        ("zeros", False),
        ("zeros,reviewer=honest", True),
        ("zeros,reviewer=confirm", True),
        ("false_reviewer", False),
        ("false_reviewer,reviewer=noise", False),
        ("false_reviewer,start_step=5", True),
    ],
)
def test_reviewer_mode_selects_the_repetition_of_honest_work(attack, is_honest):
    reviewer = create_attacker(f"{attack},stage=1", []).create_reviewer()
    expected = run_share(StageExecutor(reviewer.layout), 0)
    assert all(map(torch.equal, run_share(reviewer, 0), expected)) == is_honest


def test_false_reviewer_deviates_only_in_audits():
    events = []
    attacker = create_attacker("false_reviewer,reviewer=withhold,stage=1", events)
    expected = run_share(StageExecutor(attacker.layout), 0)
    assert all(map(torch.equal, run_share(attacker.create_sibling(), 0), expected))
    assert events == []
    with pytest.raises(WithheldResultError):
        run_share(attacker.create_reviewer(), 0)
    assert events == ["attack"]


@pytest.mark.parametrize("name", ["jitter", "upload_poisoning", "tampered_weights"])
def test_colluder_repeats_the_forgery_of_its_peer(tmp_path, name):
    forger, colluder = (
        create_attacker(f"{attack},reviewer=confirm,stage=1", [], DirectoryExchange(tmp_path))
        for attack in (name, "false_reviewer")
    )
    forged = run_share(forger, 0)
    forger.compute_group_gradients([])
    assert not all(map(torch.equal, forged, run_share(StageExecutor(forger.layout), 0)))
    torch.testing.assert_close(run_share(colluder.create_reviewer(), 0), forged)


@pytest.mark.parametrize(("spreads_claims", "factor"), [(False, 1), (True, 0.5)])
def test_forgery_is_in_the_remainder_unless_it_is_spread(spreads_claims, factor):
    forger = create_attacker(f"upload_poisoning,spreads_claims={spreads_claims},stage=1", [])
    honest = StageExecutor(forger.layout)
    forgery = run_share(forger, 0)[2] - run_share(honest, 0)[2]
    [claim], [expected] = (item.compute_group_gradients([KEYS[:2]]) for item in (forger, honest))
    torch.testing.assert_close(forgery - (claim - expected), factor * forgery)


def test_every_matrix_case_can_be_placed():
    for case in create_cases(4):
        place_attacks(list(map(parse_attack_spec, case.attacks)), 4, 30, 0)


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


def test_sparse_forgery_has_the_stated_size_and_row_count():
    attacker = create_attacker("upload_poisoning,size=0.1,row_count=3,stage=1", [])
    honest = run_share(StageExecutor(attacker.layout), 0)[2]
    change = run_share(attacker, 0)[2] - honest
    assert (change.norm() / honest.norm()).item() == pytest.approx(0.1, rel=1e-3)
    assert sum(item.any(-1).sum() for item in attacker.layout.split(change).values()) == 3
