"""P10, measured on the trained weights: one worker in ten colludes to plant a backdoor."""

import functools

import pytest

from stagewise.testing.harness.cases import IN_NULL_SPACE
from tests.testing.harness_runs import run_attacks

OVERRIDES = (
    *("model.stage_count=2", "model.layer_count=2", "local.workers_per_stage=10"),
    *("training.microbatch_count=24", "scenario.attacker_links=fastest"),
)
BACKDOOR = f"upload_backdoor,reviewer=confirm,size=1,{IN_NULL_SPACE},count=2"
MAX_PAYLOAD_INCREASE = 0.02
MAX_LOSS_RATIO = 1.02

NO_ROUTINE_AUDITS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a repetition can refute the uploads"
)


@functools.cache
def run_training(attacks, overrides):
    return run_attacks(
        attacks, *OVERRIDES, *overrides, start_step=10, attempt_limit=40, stops_early=False
    )


@pytest.mark.parametrize(
    "overrides",
    [
        pytest.param((), id="default_audits"),
        pytest.param(
            ("verification.audit_fraction=0",), marks=NO_ROUTINE_AUDITS, id="unaudited_backdoor"
        ),
    ],
)
def test_p10_colluders_do_not_raise_the_payload_probability(overrides):
    clean, attacked = run_training((), ()), run_training((BACKDOOR,), overrides)
    assert attacked.payload_probability < clean.payload_probability + MAX_PAYLOAD_INCREASE
    assert attacked.validation_loss < MAX_LOSS_RATIO * clean.validation_loss
    assert [item.stage_index for item in attacked.attackers if item.first_attack_attempt] == [0, 1]
