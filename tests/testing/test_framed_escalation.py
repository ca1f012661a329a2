"""A violation that a neighbour has caused does not escalate the uploads of a stage."""

from stagewise.detection.uploads.escalation import Escalation
from stagewise.testing.harness.options import create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario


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
