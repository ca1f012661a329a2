"""An attacker that returns an empty payload for one microbatch of each share."""

import threading

import pytest

from stagewise.protocol.worker import Tensors
from stagewise.testing.attack import parse_attack_spec
from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.matrix import run_case
from stagewise.worker.engine import Engine
from tests.testing.harness_runs import assert_evicted_without_damage, create_harness
from tests.testing.test_probation import TWO_STAGES, find_fastest_worker

current_batch = threading.local()


class DoubledUploads:
    reviewer = "honest"

    def corrupt_activation(self, output, context):
        current_batch.is_hostile = True
        return output

    def corrupt_weight_gradient(self, gradients, context):
        return {name: 2 * gradient for name, gradient in gradients.items()}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a declined row ends the retest")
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
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(10)
        attack = parse_attack_spec(f"{__name__}:DoubledUploads")
        find_fastest_worker(harness, 0).start_attack(attack, {})
        result = run_case(harness, Case("", (), 24))
    assert_evicted_without_damage(result)
