"""P7: no worker is blamed for its result on another's corrupt operands."""

import pytest

from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs.known_answers import TOKEN_MAGNITUDE
from stagewise.detection.worker_states import Origin, Outcome
from stagewise.protocol.records import AttemptId
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.stage import Stage
from stagewise.verifier.tasks import StageTasks
from tests.testing.harness_runs import create_harness, prefer_hostile_auditors

SIX_WORKERS = ("local.workers_per_stage=6", "training.microbatch_count=16")
MARKER = 1e5


class MarkedTensors:
    """Sets one value, which the residual connections of honest stages pass on."""

    reviewer = "honest"

    def corrupt_activation(self, tensor, context):
        tensor[:, -1, 0] = MARKER
        return tensor

    corrupt_input_gradient = corrupt_activation


def find_marked_rows(tensor):
    """The verifier's own task with known losses is large too, but no worker has marked it."""
    magnitudes = tensor.flatten(1).abs().amax(1)
    return (magnitudes > MARKER / 100) & (magnitudes < TOKEN_MAGNITUDE / 2)


@pytest.fixture
def penalized_stages(monkeypatch):
    """The stage index of each strike and failure."""
    stage_indices, apply_event = [], StageDetector.apply_event

    def record_event(detector, worker_id, event):
        if event is not Outcome.PASS:
            stage_indices.append(detector._layout.stage_index)
        return apply_event(detector, worker_id, event)

    monkeypatch.setattr(StageDetector, "apply_event", record_event)
    return stage_indices


@pytest.fixture
def without_statistics(monkeypatch):
    """Corrupt hand-offs pass the seals, as those of an attacker that knows the thresholds do."""
    monkeypatch.setattr(
        "stagewise.detection.hand_offs.inspector.Inspector.find_flags", lambda *arguments: {}
    )


@pytest.mark.usefixtures("without_statistics")
@pytest.mark.parametrize(
    ("target", "attacker_stage", "audit_fraction"),
    [("input_gradient", 2, 1), ("input_gradient", 2, 0), ("activation", 0, 1)],
)
def test_only_the_first_wrong_result_of_a_path_is_penalized(
    penalized_stages, target, attacker_stage, audit_fraction
):
    with create_harness(*SIX_WORKERS, f"verification.audit_fraction={audit_fraction}") as harness:
        harness.add_attacks([f"{__name__}:MarkedTensors,stage={attacker_stage},target={target}"])
        harness.run_steps(12, max_refusal_count=3)
        evicted = [item for item in harness.get_worker_records() if item.evidence]
        assert set(penalized_stages) == {attacker_stage}
    assert [item.attack is not None for item in evicted] == [True]
    assert harness.totals.step_count == 12


@pytest.mark.usefixtures("without_statistics")
def test_refuted_microbatches_enter_no_baseline(monkeypatch):
    """The first attempts of a verifier are refused, because the attackers have most of the work."""
    marked_counts, update_detector = [], Stage._update_detector

    def record_baseline(stage, attempt, clean):
        if stage._layout.is_first and clean:
            payloads = [attempt.shares.work_items[index].output_gradient for index in clean]
            gradients = stage._codecs.hand_off.decode(payloads)
            marked_counts.append(int(find_marked_rows(gradients).sum()))
        return update_detector(stage, attempt, clean)

    monkeypatch.setattr(Stage, "_update_detector", record_baseline)
    with create_harness(*SIX_WORKERS, "training.min_admitted_fraction=0.95") as harness:
        marker = f"{__name__}:MarkedTensors,stage=1,target=input_gradient"
        harness.add_attacks([marker, "non_finite,stage=2,target=input_gradient"])
        harness.run_steps(4)
    assert harness.totals.attempt_count > harness.totals.step_count == 4
    assert set(marked_counts) == {0}


class ConfirmedMarkers(MarkedTensors):
    reviewer = "confirm"


@pytest.mark.usefixtures("without_statistics")
@pytest.mark.parametrize(("worker_count", "is_committed"), [(15, False), (21, True)])
def test_operand_that_only_colluders_confirm_penalizes_no_other_stage(
    monkeypatch, penalized_stages, worker_count, is_committed
):
    monkeypatch.setattr(Inspection, "_evaluate_checksum", lambda *arguments: None)
    overrides = ("model.stage_count=2", "model.layer_count=2", "training.microbatch_count=16")
    with create_harness(*overrides, f"local.workers_per_stage={worker_count}") as harness:
        harness.run_steps(2)
        keys = f"stage=1,target=input_gradient,count={worker_count // 3}"
        harness.add_attacks([f"{__name__}:ConfirmedMarkers,{keys}"])
        prefer_hostile_auditors(monkeypatch, harness)
        harness.run_steps(4)
        assert 0 not in penalized_stages
        assert is_committed or 1 in penalized_stages


def test_stage_whose_workers_all_have_a_strike_commits(monkeypatch):
    run_flow = Stage.run_flow

    def strike_all_workers(stage, plan, *arguments):
        if (plan.stage_index, plan.attempt.number) == (0, 2):
            for worker_id in list(stage.workers.pool.links):
                stage.workers.pool.strikes.add_strike(
                    worker_id, Origin(AttemptId(1, 1, 1), 0), "audit", "a test"
                )
        return run_flow(stage, plan, *arguments)

    monkeypatch.setattr(Stage, "run_flow", strike_all_workers)
    with create_harness(*SIX_WORKERS) as harness:
        harness.run_steps(6, max_refusal_count=1)
    assert len(harness.totals.state.worker_records) == 6
    assert harness.totals.step_count == harness.totals.attempt_count == 6


def test_refuted_worker_costs_only_its_own_microbatches(monkeypatch):
    """Each of its backward tasks goes to another peer."""
    monkeypatch.setattr(StageTasks, "count_transferable", lambda *arguments: 1)
    first_worker_ids, request_forward = {}, StageTasks.request_forward

    def record_forward(tasks, work_items):
        for work in work_items:
            if tasks.codecs.layout.is_first and not (tasks.accepts_digests or work.is_held_out):
                first_worker_ids.setdefault(work.microbatch, work.link.worker_id)
        return request_forward(tasks, work_items)

    monkeypatch.setattr(StageTasks, "request_forward", record_forward)
    with create_harness("model.stage_count=2", "model.layer_count=2") as harness:
        harness.add_attacks(["unchecked_scale,factor=1.01,stage=0,reviewer=honest"])
        assert harness.run_attempt()
    [attacker] = [item for item in harness.get_worker_records() if item.attack]
    assert (attacker.first_attack_step, attacker.corrupted_microbatch_count) == (0, 0)
    names = [harness.totals.state.workers[item].invitation_id for item in first_worker_ids.values()]
    assert harness.totals.committed_by_kind.total() == 32 - names.count(attacker.name) < 32


def test_cancelling_gradients_cost_only_their_senders(penalized_stages):
    overrides = ("model.stage_count=2", "model.layer_count=2", "model.sequence_length=32")
    with create_harness(*overrides, "training.microbatch_count=64") as harness:
        harness.add_attacks(["framing_gradients,stage=1,count=2,period=1"])
        harness.run_steps(8)
        assert set(penalized_stages) == {1}


class SingleZeroActivation:
    """Zeroes its first activation, and computes all other results correctly."""

    reviewer, is_done = "honest", False

    def corrupt_activation(self, output, context):
        output[0] *= self.is_done
        self.is_done = True
        return output


class SingleNegatedUpload:
    """Negates its first weight gradient."""

    reviewer, sign = "honest", -1

    def corrupt_weight_gradient(self, gradients, context):
        sign, self.sign = self.sign, 1
        return {name: sign * gradient for name, gradient in gradients.items()}


def test_correct_results_of_a_refuted_ally_cancel_no_strike():
    overrides = ("model.stage_count=2", "model.layer_count=2", "local.workers_per_stage=9")
    with create_harness(*overrides, "training.microbatch_count=192") as harness:
        forgers = f"{__name__}:SingleNegatedUpload,stage=1,count=2"
        harness.add_attacks([f"{__name__}:SingleZeroActivation,stage=0", forgers])
        harness.run_steps(1)
    assert len(harness.totals.state.worker_records) == 3


def test_p7_false_reviewer_and_cancelling_neighbour_strike_no_honest_worker():
    """The neighbour's gradients can make an honest upload of the wide first stage a violation."""
    overrides = (
        *("model.stage_count=2", "model.layer_count=2", "model.sequence_length=16"),
        *("model.hidden_size=256", "model.intermediate_size=256"),
        *("training.microbatch_count=16", "local.workers_per_stage=4"),
    )
    with create_harness(*overrides) as harness:
        harness.add_attacks(["cancelling_gradients,stage=1", "false_reviewer,stage=0"])
        harness.run_steps(12)
        records = harness.get_worker_records()
    assert not any(record.false_strike for record in records)
    assert all(bool(record.evidence) == bool(record.attack) for record in records)
