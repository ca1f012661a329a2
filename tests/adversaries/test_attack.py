"""Attack specifications, their placement, and the public adversary interface."""

import collections
import subprocess
import sys

import pytest
import torch

from stagewise.adversaries.specification import (
    AttackSpec,
    AttackSpecError,
    parse_attack_spec,
    place_attacks,
)
from stagewise.protocol.records import AttemptId
from stagewise.testing.requests import execute_requests
from tests.adversaries.workers import Worker

CUSTOM_MODULE = """
calls = []

class Recorder:
    def __init__(self, seed, gain=1.0):
        self.gain = gain

    def corrupt_activation(self, output, context):
        calls.append(("activation", context))
        return output.mul_(self.gain)

    def corrupt_input_gradient(self, gradient, context):
        calls.append(("input_gradient", context))
        return gradient

    def corrupt_weight_gradient(self, gradients, context):
        calls.append(("weight_gradient", context))
        return {name: self.gain * gradient for name, gradient in gradients.items()}

class LowLoss:
    suspends = False

    def corrupt_loss(self, loss, context):
        return 0.25
"""


@pytest.fixture
def custom_module(tmp_path, monkeypatch):
    (tmp_path / "custom_adversary.py").write_text(CUSTOM_MODULE)
    monkeypatch.syspath_prepend(tmp_path)
    yield __import__("custom_adversary")
    del sys.modules["custom_adversary"]


def place_texts(*texts, stage_count=16, workers_per_stage=30):
    return place_attacks(list(map(parse_attack_spec, texts)), stage_count, workers_per_stage, 0)


def test_parse_separates_placement_from_options():
    spec = parse_attack_spec(
        " Scale, count=3,stage=2 ,start_step=5,target=Input-Gradient,factor=2.5,"
    )
    assert spec == AttackSpec("scale", 3, 2, 5, "input_gradient", {"factor": 2.5})
    assert parse_attack_spec(str(spec)) == spec


def test_parse_does_not_import_torch():
    code = "import sys, stagewise.adversaries.specification as a; a.parse_attack_spec('zeros'); "
    subprocess.run([sys.executable, "-c", code + "assert 'torch' not in sys.modules"], check=True)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("zero", "unknown attack 'zero'"),
        ("zeros,count", "expected key=value"),
        ("zeros,count=-1", "count must be a non-negative integer"),
        ("zeros,count=1,count=2", "given twice"),
        ("zeros,target=weights", "target must be one of"),
        ("scale,factr=2", "factr"),
        ("scale,factor=large", "factor"),
        ("scale,probability=2", "probability=2"),
        ("zeros,stage=16", "below stage_count=16"),
        ("zeros,stage=0,target=input_gradient", "applies at stage 0"),
        ("zeros,stage=15,target=activation", "applies at stage 15"),
        ("zeros,stage=3,count=31", "no free worker"),
        ("missing_module:Class", "cannot load adversary"),
    ],
)
def test_bad_specification_names_its_cause(text, message):
    with pytest.raises(AttackSpecError, match=message):
        place_texts(text)


def test_placement_is_even_and_uses_only_existing_targets():
    placed = place_texts("mixed,count=40", "zeros,count=8")
    assert set(collections.Counter(stage for stage, _ in placed).values()) == {3}
    absent = {(0, "input_gradient"), (15, "activation")}
    assert not absent & {(stage, spec.target) for (stage, _), spec in placed.items()}
    assert all(spec.target and spec.name != "mixed" for spec in placed.values())
    assert placed == place_texts("mixed,count=40", "zeros,count=8")


def test_custom_class_is_placed_where_its_hooks_apply(custom_module):
    assert {stage for stage, _ in place_texts("custom_adversary:LowLoss,count=2")} == {15}


def test_custom_class_gets_all_hooks_with_the_rows_of_the_batch(custom_module):
    honest, attacker = Worker(1), Worker(1, "custom_adversary:Recorder,gain=2,start_step=4")
    for step, gain in ((3, 1), (4, 2)):
        assert not attacker.events and not custom_module.calls
        results = []
        for worker in (honest, attacker):
            share = worker.load_share(step)
            tasks = share.create_forward([0, 1, 2]), share.create_backward([2, 0])
            outputs, _, gradient = worker.decode_replies([*tasks, share.create_upload([0])])
            results.append((outputs, gradient))
        for expected, actual in zip(*results, strict=True):
            assert torch.equal(gain * expected, actual)
    contexts, operands = dict(custom_module.calls), share.operands
    inputs, gradients = map(
        attacker.engine.codecs.hand_off.decode, (operands.inputs, operands.output_gradients)
    )
    assert attacker.events == ["attack"]
    assert contexts["activation"].output_gradient is None
    for name, rows in (("input_gradient", [2, 0]), ("weight_gradient", [0])):
        context = contexts[name]
        assert (context.step, context.stage_index, context.stage_count) == (4, 1, 3)
        assert torch.equal(context.stage_input, inputs[rows])
        assert torch.equal(context.output_gradient, gradients[rows])


def test_scalar_loss_is_broadcast(custom_module):
    losses = Worker(2, "custom_adversary:LowLoss").run_share(0)[0]
    assert torch.equal(losses, torch.full((4, 16), 0.25))


def test_attack_continues_if_refusals_lower_the_expected_step():
    attacker = Worker(1, "zeros,target=activation,start_step=3")
    share = attacker.load_share(0)
    for step, attempt_number, is_honest in ((2, 4, True), (3, 5, False), (0, 7, False)):
        share.attempt = AttemptId(1, attempt_number, step)
        [reply] = execute_requests(attacker.engine, [share.create_forward([0])])
        assert any(reply.payloads[0]) == is_honest


def test_target_of_a_custom_class_survives_the_text_of_its_specification(custom_module):
    """`stagewise local` sends each worker that text."""
    [spec] = place_texts("custom_adversary:Recorder,target=input_gradient").values()
    assert Worker(1, str(spec)).attacker.spec == spec and spec.target == "input_gradient"
