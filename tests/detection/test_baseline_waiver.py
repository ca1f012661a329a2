"""The operator ends a stall on honest results that the statistics cannot tell from an attack."""

import re

import pytest

from stagewise.detection.hand_offs.features import Feature
from stagewise.protocol.base import RequestError
from stagewise.protocol.status import SetPaused, WaiveBaselines
from stagewise.verifier.attempt.inspection import Inspection
from tests.detection.test_baseline_updates import (
    SMALL_STAGES,
    run_until_baseline_is_outdated,
    shift_untrained_center,
)
from tests.testing.harness_runs import create_harness
from tests.testing.test_collusion import assert_no_damage


def follow_advice(harness):
    """Waive the baselines that the status names, and return their stages."""
    assert not harness.run_attempt()
    status = harness.get_status()
    indices = tuple(map(int, re.findall(r"--waive-baseline (\d+)", status.stalls[0].cause)))
    assert status.state == "diverged"
    harness.call_coordinator(WaiveBaselines(status.committed_step_count, indices))
    return indices


def assert_recovery(harness, step_count):
    harness.run_steps(step_count, max_refusal_count=3)
    state = harness.totals.state
    assert (state.committed_step_count, state.discarded_step_count) == (step_count, 0)
    assert not state.waived_stage_indices
    assert not any(record.false_strike for record in harness.get_worker_records())


@pytest.mark.parametrize(
    ("stage_index", "is_forward", "lowered"),
    [(1, True, [Feature.GAIN]), (2, False, [Feature.GAIN]), (2, True, [])],
    ids=["activation", "input_gradient", "loss"],
)
def test_waiver_ends_the_stall_after_an_honest_change(
    monkeypatch, stage_index, is_forward, lowered
):
    with create_harness(*SMALL_STAGES) as harness:
        run_until_baseline_is_outdated(harness, monkeypatch, stage_index, is_forward, lowered)
        assert follow_advice(harness) == (stage_index,)
        assert_recovery(harness, 9)


def test_waiver_ends_the_stall_at_step_0(monkeypatch):
    shift_untrained_center(monkeypatch, "predict_untrained_loss_centers")
    with create_harness(*SMALL_STAGES) as harness:
        assert follow_advice(harness) == (2,)
        assert_recovery(harness, 3)


def test_waiver_covers_no_other_stage_and_no_other_step(monkeypatch):
    with create_harness(*SMALL_STAGES) as harness:
        run_until_baseline_is_outdated(harness, monkeypatch, 2, is_forward=True)
        for request in (WaiveBaselines(4, (2,)), WaiveBaselines(6, (2,)), WaiveBaselines(5, (3,))):
            with pytest.raises(RequestError):
                harness.call_coordinator(request)
        harness.call_coordinator(WaiveBaselines(5, (0, 1)))
        harness.run_steps(6, max_refusal_count=3)
        assert harness.totals.step_count == 5


def test_waiver_covers_no_later_step_in_flight(monkeypatch):
    waived_steps, open_steps, initialize = set(), set(), Inspection.__init__

    def record_waiver(inspection, tasks, replica):
        initialize(inspection, tasks, replica)
        if inspection.inspector._is_waived:
            waived_steps.add(tasks.attempt.step)
        if replica.version == step:
            open_steps.add(tasks.attempt.step)

    with create_harness(*SMALL_STAGES, "training.overlap_ramp_steps=0") as harness:
        harness.run_steps(3)
        harness.call_coordinator(SetPaused(is_paused=True))
        while harness.get_status().state != "paused":
            harness.run_attempt()
        step = harness.totals.step_count
        monkeypatch.setattr(Inspection, "__init__", record_waiver)
        harness.call_coordinator(WaiveBaselines(step, (1,)))
        harness.call_coordinator(SetPaused(is_paused=False))
        harness.run_steps(step + 4)
    assert len(open_steps) > 1
    assert waived_steps == {step}


@pytest.mark.parametrize("count", [1, 3])
def test_waiver_leaves_the_audits_and_the_checksum(count):
    attack = f"scale,factor=2,target=activation,stage=1,count={count},reviewer=attack,start_step=3"
    with create_harness(*SMALL_STAGES, "verification.audit_fraction=0") as harness:
        harness.add_attacks([attack])
        harness.run_steps(3)
        harness.call_coordinator(WaiveBaselines(3, (1,)))
        harness.run_steps(4, max_refusal_count=4)
        assert harness.totals.step_count == 3 + (count == 1)
        assert_no_damage(harness)


def test_status_names_no_waiver_for_impossible_results():
    with create_harness(*SMALL_STAGES) as harness:
        harness.add_attacks(["zeros,target=activation,stage=1,count=3,reviewer=attack"])
        assert not harness.run_attempt()
        assert "--waive-baseline" not in harness.get_status().stalls[0].cause
