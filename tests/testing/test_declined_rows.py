"""An attacker that returns an empty payload for one microbatch of each share."""

import math
import threading

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.protocol.worker import Tensors
from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.matrix import run_case
from stagewise.worker.engine import Engine
from tests.testing.harness_runs import (
    assert_evicted_without_damage,
    assert_no_blame_or_stall,
    create_harness,
    disable_final_strikes,
)
from tests.testing.test_probation import TWO_STAGES, find_fastest_worker

current_batch = threading.local()


class DoubledUploads:
    reviewer = "honest"

    def corrupt_activation(self, output, context):
        current_batch.is_hostile = True
        return output

    def corrupt_weight_gradient(self, gradients, context):
        return {name: 2 * gradient for name, gradient in gradients.items()}


class DeclinedRow:
    """Declines the first result named `tensor` of each attempt, and multiplies its uploads."""

    reviewer = "honest"
    checks_results = True

    def __init__(self, tensor="activation", factor=2.0):
        self.tensor, self.factor, self.attempt_numbers = tensor, factor, set()

    def corrupt_activation(self, output, context):
        return self.decline_row(output, context) if self.tensor == "activation" else output

    def corrupt_input_gradient(self, gradient, context):
        return self.decline_row(gradient, context) if self.tensor == "input_gradient" else gradient

    def corrupt_weight_gradient(self, gradients, context):
        return {name: self.factor * gradient for name, gradient in gradients.items()}

    def decline_row(self, rows, context):
        if context.attempt_number not in self.attempt_numbers:
            self.attempt_numbers.add(context.attempt_number)
            rows[0] = math.nan
        return rows


def test_p4_attacker_that_declines_one_row_is_evicted(monkeypatch):
    execute_batch, declined_attempts = Engine.execute_batch, set()

    def decline_first_row(engine, batch):
        current_batch.is_hostile = False
        first, *others = execute_batch(engine, batch)
        if (
            current_batch.is_hostile
            and len(first.payloads) > 1
            and batch[0].attempt not in declined_attempts
        ):
            declined_attempts.add(batch[0].attempt)
            first = Tensors([b"", *first.payloads[1:]])
        return [first, *others]

    monkeypatch.setattr(Engine, "execute_batch", decline_first_row)
    disable_final_strikes(monkeypatch)
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(10)
        attack = parse_attack_spec(f"{__name__}:DoubledUploads")
        find_fastest_worker(harness, 0).start_attack(attack, {})
        result = run_case(harness, Case("", (), 24))
    assert_evicted_without_damage(result)


def test_p4_attacker_that_declines_one_input_gradient_is_evicted():
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(10)
        attack = parse_attack_spec(f"{__name__}:DeclinedRow,tensor=input_gradient")
        find_fastest_worker(harness, 1).start_attack(attack, {})
        result = run_case(harness, Case("", (), 24))
    assert_no_blame_or_stall(result)
    assert_evicted_without_damage(result)


def test_p4_worker_that_calls_finite_results_not_finite_is_evicted():
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(10)
        attack = parse_attack_spec(f"{__name__}:DeclinedRow,factor=1.0")
        find_fastest_worker(harness, 0).start_attack(attack, {})
        result = run_case(harness, Case("", (), 24))
    assert_no_blame_or_stall(result)
    assert_evicted_without_damage(result)
