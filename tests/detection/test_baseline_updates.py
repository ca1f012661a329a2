"""Which results of a run enter the baselines, and how a run replaces an outdated one."""

from unittest.mock import Mock

import msgspec
import pytest

from stagewise.detection.hand_offs import inspector as inspector_module
from stagewise.detection.hand_offs.baseline import Statistics, widen_spreads
from stagewise.detection.hand_offs.features import Feature
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.hand_offs.observation import Flag
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.model.executor import StageExecutor
from stagewise.verifier.attempt import baseline_probe
from stagewise.verifier.attempt.reduction import Reduction
from tests.testing.harness_runs import create_harness

SMALL_STAGES = ("local.workers_per_stage=3", "training.microbatch_count=6")
HAND_OFF_CASES = pytest.mark.parametrize(
    ("stage_index", "is_forward"), [(0, True), (1, True), (1, False), (2, False)]
)


@pytest.mark.parametrize("is_violation", [False, True])
def test_reproduced_outlier_enters_the_baselines_but_no_violation(monkeypatch, is_violation):
    update_baseline, microbatches = Inspector.update_baseline, set()

    def record_update(inspector, baseline, clean, is_forward):
        microbatches.update(item.microbatch for item in clean)
        return update_baseline(inspector, baseline, clean, is_forward)

    monkeypatch.setattr(Inspector, "find_flags", lambda *_: {0: Flag(is_violation, "unusual")})
    monkeypatch.setattr(Inspector, "update_baseline", record_update)
    with create_harness(*SMALL_STAGES) as harness:
        harness.run_steps(2)
    assert microbatches == set(range(int(is_violation), 6))


def run_until_baseline_is_outdated(
    harness, monkeypatch, stage_index, is_forward, lowered=(), step_count=4
):
    """Commit a step whose baseline makes every slope of one kind of hand-off a violation."""
    update_baseline = Inspector.update_baseline

    def shift_slope(inspector, baseline, clean, direction):
        baseline = update_baseline(inspector, baseline, clean, direction)
        if (inspector._layout.stage_index, direction) != (stage_index, is_forward):
            return baseline
        centers = baseline.statistics.centers.copy()
        centers[Feature.SLOPE] += 3
        centers[list(lowered)] -= 2
        return msgspec.structs.replace(baseline, statistics=Statistics(centers, 0 * centers))

    harness.run_steps(step_count)
    with monkeypatch.context() as patch:
        patch.setattr(Inspector, "update_baseline", shift_slope)
        harness.run_steps(step_count + 1)


def shift_untrained_center(monkeypatch, name):
    predict_centers = getattr(inspector_module, name)

    def shift_first_center(*arguments):
        centers = predict_centers(*arguments)
        centers[0] += 3
        return centers

    monkeypatch.setattr(inspector_module, name, shift_first_center)


@HAND_OFF_CASES
def test_honest_run_recovers_from_an_outdated_baseline(monkeypatch, stage_index, is_forward):
    with create_harness(*SMALL_STAGES) as harness:
        run_until_baseline_is_outdated(harness, monkeypatch, stage_index, is_forward)
        assert not harness.run_attempt()
        assert harness.get_status().state != "diverged"
        harness.run_steps(8, max_refusal_count=2)
        assert harness.totals.step_count == 8
        assert not any(record.false_strike for record in harness.get_worker_records())


@HAND_OFF_CASES
@pytest.mark.parametrize("attack", ["noise", "scale,factor=2", "scale,factor=1.3"])
def test_hostile_stage_cannot_widen_its_baseline(monkeypatch, stage_index, is_forward, attack):
    target = "activation" if is_forward else "input_gradient"
    keys = f"target={target},stage={stage_index},count=3,reviewer=confirm,start_step=5"
    with create_harness(*SMALL_STAGES) as harness:
        harness.run_steps(1)
        harness.add_attacks([f"{attack},{keys}"])
        run_until_baseline_is_outdated(harness, monkeypatch, stage_index, is_forward)
        monkeypatch.setattr(baseline_probe, "widen_spreads", widen := Mock(wraps=widen_spreads))
        harness.run_steps(6, max_refusal_count=5)
        assert (harness.totals.step_count, widen.call_count) == (5, 0)


@pytest.mark.parametrize("factor", [2, -1])
def test_last_stage_cannot_scale_both_sides_of_the_checksum(monkeypatch, factor):
    def scale_result(method):
        def run_scaled(executor, *arguments):
            result = method(executor, *arguments)
            return factor * result if executor.layout.is_last else result

        return run_scaled

    with create_harness(*SMALL_STAGES) as harness:
        run_until_baseline_is_outdated(harness, monkeypatch, 2, is_forward=False)
        monkeypatch.setattr(baseline_probe, "widen_spreads", widen := Mock(wraps=widen_spreads))
        for name in ("run_backward", "compute_weight_gradient"):
            monkeypatch.setattr(StageExecutor, name, scale_result(getattr(StageExecutor, name)))
        harness.run_steps(6, max_refusal_count=5)
        assert (harness.totals.step_count, widen.call_count) == (5, 0)


def test_forged_checksum_needs_a_quorum_to_widen_the_baseline(monkeypatch):
    attack = "scale,factor=1.3,target=input_gradient,stage=1,count=3,reviewer=honest,start_step=5"
    with create_harness(*SMALL_STAGES) as harness:
        harness.run_steps(1)
        harness.add_attacks([attack])
        run_until_baseline_is_outdated(harness, monkeypatch, 1, is_forward=False)
        monkeypatch.setattr(baseline_probe, "widen_spreads", widen := Mock(wraps=widen_spreads))
        # Every upload passes the checksum, and no earlier audit refutes a violation.
        monkeypatch.setattr(UploadChecksum, "evaluate_upload", lambda *_: None)
        monkeypatch.setattr(Reduction, "_audit_shares", Mock())
        assert not harness.run_attempt()
        assert widen.call_count == 0


@pytest.mark.parametrize("stage_index", [0, 1])
def test_stage_cannot_hide_a_scaled_activation_behind_one_changed_token(monkeypatch, stage_index):
    with create_harness(*SMALL_STAGES) as harness:
        harness.run_steps(1)
        keys = f"stage={stage_index},count=3,start_step=10"
        harness.add_attacks([f"{__name__}:ScaledStage,{keys}"])
        harness.run_steps(11, max_refusal_count=12)
        assert harness.totals.step_count == 10


class ScaledStage:
    """Scales the activation and the output gradient alike, so that the checksum holds."""

    def __init__(self, seed):
        pass

    def corrupt_activation(self, tensor, context):
        tensor = 3 * tensor
        tensor[:, -1] *= -1
        return tensor

    corrupt_output_gradient = corrupt_activation


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A stage of attackers sends the same results."
)
@pytest.mark.parametrize(
    ("stage_index", "lowered"), [(1, [Feature.GAIN]), (2, [])], ids=["gain", "loss"]
)
def test_honest_run_recovers_from_a_change_that_looks_like_an_attack(
    monkeypatch, stage_index, lowered
):
    with create_harness(*SMALL_STAGES) as harness:
        run_until_baseline_is_outdated(harness, monkeypatch, stage_index, True, lowered)
        harness.run_steps(8, max_refusal_count=3)
        assert harness.totals.attempt_count > harness.totals.step_count == 8


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A stage of attackers sends the same results."
)
@pytest.mark.parametrize("name", ["predict_untrained_centers", "predict_untrained_loss_centers"])
def test_honest_run_recovers_from_a_step_0_that_looks_like_an_attack(monkeypatch, name):
    shift_untrained_center(monkeypatch, name)
    with create_harness(*SMALL_STAGES) as harness:
        harness.run_steps(3, max_refusal_count=5)
        assert harness.totals.attempt_count > harness.totals.step_count == 3
