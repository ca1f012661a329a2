"""Open bugs of the statistical checks in honest stages."""

import pytest

from stagewise.detection.uploads.escalation import Escalation
from stagewise.testing.harness.options import create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from tests.testing.harness_runs import create_harness


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="step 0 expects a slope of 1")
def test_p9_wide_shallow_model_commits_its_first_step():
    overrides = (
        *("model.stage_count=2", "model.layer_count=2", "model.sequence_length=2048"),
        *("model.hidden_size=512", "model.intermediate_size=176"),
        *("local.workers_per_stage=2", "training.microbatch_count=2"),
    )
    with create_harness(*overrides) as harness:
        assert harness.run_attempt(), harness.totals.refusal_causes


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a later taint withdraws nothing")
def test_p7_hostile_neighbour_does_not_escalate_an_honest_stage(monkeypatch):
    is_refuted, select_repetitions = [], Escalation.select_repetitions

    def record_escalation(escalation, accepted):
        is_refuted.append(escalation.is_quorum_refuted)
        return select_repetitions(escalation, accepted)

    monkeypatch.setattr(Escalation, "select_repetitions", record_escalation)
    overrides = [
        *("model.stage_count=2", "model.layer_count=2", "model.sequence_length=32"),
        *("local.workers_per_stage=4", "training.microbatch_count=64"),
    ]
    with Harness(*create_settings("tiny", 0, overrides, Scenario())) as harness:
        harness.run_steps(10)
        harness.add_attacks(["framing_gradients,stage=1"])
        harness.run_steps(14)
    assert not any(is_refuted)
