"""P7: no worker is blamed for a result whose operands have not passed their own audits."""

from unittest import mock

import pytest

from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs.known_answers import TOKEN_MAGNITUDE
from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.shadow_shares import ShadowShares
from stagewise.verifier.attempt.tasks import StageTasks
from stagewise.verifier.stage import Stage
from stagewise.worker.attempt import WorkerAttempt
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
    stage_indices = []

    def observe_method(name):
        method = getattr(StageDetector, name)

        def record_call(detector, *arguments):
            stage_indices.append(detector._layout.stage_index)
            return method(detector, *arguments)

        monkeypatch.setattr(StageDetector, name, record_call)

    observe_method("add_strike")
    observe_method("add_failure")
    return stage_indices


@pytest.fixture
def without_statistics(monkeypatch):
    """Corrupt hand-offs pass the seals, as those of an attacker that knows the thresholds do."""
    monkeypatch.setattr(
        "stagewise.detection.hand_offs.inspector.Inspector.find_flags", lambda *arguments: {}
    )


def make_marked_operands_irreproducible(monkeypatch, stage_index, direction):
    """On a marked operand, honest workers of the stage differ from their auditors by 5%."""
    name = "run_forward" if direction is Direction.FORWARD else "run_backward"
    run_tasks = getattr(WorkerAttempt, name)

    def run_with_error(attempt, tasks):
        run_pass = getattr(attempt.executor, name)

        def run_perturbed_pass(keys, operands, *arguments):
            if attempt.executor.layout.stage_index == stage_index:
                operands = operands.clone()
                operands[find_marked_rows(operands), :, ::2] *= 1.05
            return run_pass(keys, operands, *arguments)

        with mock.patch.object(attempt.executor, name, run_perturbed_pass):
            return run_tasks(attempt, tasks)

    monkeypatch.setattr(WorkerAttempt, name, run_with_error)


@pytest.mark.usefixtures("without_statistics")
@pytest.mark.parametrize(
    ("direction", "attacker_stage", "victim_stage", "audit_fraction"),
    [
        (Direction.BACKWARD, 2, 1, 1),
        (Direction.BACKWARD, 2, 0, 1),
        (Direction.BACKWARD, 2, 0, 0),
        (Direction.FORWARD, 0, 2, 1),
    ],
)
def test_only_the_first_wrong_result_of_a_path_is_penalized(
    monkeypatch, penalized_stages, direction, attacker_stage, victim_stage, audit_fraction
):
    make_marked_operands_irreproducible(monkeypatch, victim_stage, direction)
    target = "activation" if direction is Direction.FORWARD else "input_gradient"
    with create_harness(*SIX_WORKERS, f"verification.audit_fraction={audit_fraction}") as harness:
        harness.add_attacks([f"{__name__}:MarkedTensors,stage={attacker_stage},target={target}"])
        harness.run_steps(12, max_refusal_count=3)
        evicted = [item for item in harness.get_worker_records() if item.evidence]
        assert set(penalized_stages) == {attacker_stage}
    assert [item.attack is not None for item in evicted] == [True]
    assert harness.totals.step_count == 12


@pytest.mark.usefixtures("without_statistics")
def test_refuted_microbatches_enter_no_shadow_share_and_no_baseline(monkeypatch):
    """The first attempts of a verifier are refused, because the attackers have most of the work."""
    marked_counts = {"shadow share": [], "baseline": []}
    draw_share, update_detector = ShadowShares._draw_share, Stage._update_detector

    def record_operands(name, codecs, work_items):
        if codecs.layout.is_first and work_items:
            gradients = codecs.hand_off.decode([work.output_gradient for work in work_items])
            marked_counts[name].append(int(find_marked_rows(gradients).sum()))

    def record_share(shares, link):
        share = draw_share(shares, link)
        if Direction.BACKWARD in share[0].confirmed_operands:
            record_operands("shadow share", shares._tasks.codecs, share)
        return share

    def record_baseline(stage, attempt, clean):
        work_items = [attempt.shares.work_items[index] for index in clean]
        record_operands("baseline", stage._codecs, work_items)
        return update_detector(stage, attempt, clean)

    monkeypatch.setattr(ShadowShares, "_draw_share", record_share)
    monkeypatch.setattr(Stage, "_update_detector", record_baseline)
    with create_harness(*SIX_WORKERS, "training.min_admitted_fraction=0.95") as harness:
        marker = f"{__name__}:MarkedTensors,stage=1,target=input_gradient"
        harness.add_attacks([marker, "non_finite,stage=2,target=input_gradient"])
        harness.run_steps(4)
    assert harness.totals.attempt_count > harness.totals.step_count == 4
    assert {name: set(counts) for name, counts in marked_counts.items()} == {
        "shadow share": {0},
        "baseline": {0},
    }


class ConfirmedMarkers(MarkedTensors):
    reviewer = "confirm"


@pytest.mark.usefixtures("without_statistics")
@pytest.mark.parametrize("is_committed", [False, True])
def test_operand_that_only_colluders_confirm_penalizes_no_other_stage(
    monkeypatch, penalized_stages, is_committed
):
    """A committed operand could do so in shadow shares."""
    source_counts, set_sources = [], Stage._set_shadow_sources

    def record_sources(stage, sources):
        if sources and sources.has_whole_paths and stage._layout.is_first:
            payloads = [work.output_gradient for work in sources.work_items]
            source_counts.append(
                int(find_marked_rows(stage._codecs.hand_off.decode(payloads)).sum())
            )
        set_sources(stage, sources)

    monkeypatch.setattr(Stage, "_set_shadow_sources", record_sources)
    monkeypatch.setattr(StageTasks, "_evaluate_checksum", lambda *arguments: None)
    monkeypatch.setattr("stagewise.detection.audits.sampling.MAX_NORM_AUDITOR_COUNT", 0)
    if not is_committed:
        make_marked_operands_irreproducible(monkeypatch, 0, Direction.BACKWARD)
    overrides = ("model.stage_count=2", "model.layer_count=2", "local.workers_per_stage=15")
    with create_harness(*overrides, "training.microbatch_count=16") as harness:
        harness.run_steps(2)
        harness.add_attacks([f"{__name__}:ConfirmedMarkers,stage=1,target=input_gradient,count=5"])
        prefer_hostile_auditors(monkeypatch, harness)
        harness.run_steps(4)
        assert 0 not in penalized_stages
        assert is_committed or 1 in penalized_stages
    assert set(source_counts) == {0}


@pytest.mark.usefixtures("without_statistics")
def test_upload_on_refuted_operands_does_not_raise_the_usual_gradient_norm(monkeypatch):
    log_norms, end_attempt = [], StageDetector.end_attempt

    def record_norms(detector, *arguments):
        if detector._layout.is_first:
            log_norms.extend(arguments[-1])
        end_attempt(detector, *arguments)

    monkeypatch.setattr(StageDetector, "end_attempt", record_norms)
    with create_harness(*SIX_WORKERS, "training.min_admitted_fraction=1") as harness:
        harness.add_attacks(["scale,factor=1000,stage=2,target=input_gradient,reviewer=honest"])
        harness.run_steps(2)
    assert harness.totals.attempt_count > harness.totals.step_count
    assert max(log_norms) - min(log_norms) < 3


def test_stage_whose_workers_are_all_suspects_commits(monkeypatch):
    run_flow = Stage.run_flow

    def strike_all_workers(stage, plan, *arguments):
        if (plan.stage_index, plan.attempt.number) == (0, 2):
            for worker_id in list(stage.workers.pool.links):
                stage.workers.pool.add_strike(worker_id, AttemptId(1, 1, 1), "audit", "a test")
        return run_flow(stage, plan, *arguments)

    monkeypatch.setattr(Stage, "run_flow", strike_all_workers)
    with create_harness(*SIX_WORKERS) as harness:
        harness.run_steps(6, max_refusal_count=1)
    assert len(harness.totals.state.worker_records) == 6
    assert harness.totals.step_count == harness.totals.attempt_count == 6


def test_refuted_worker_costs_only_its_own_microbatches(monkeypatch):
    """Each of its backward tasks goes to another peer."""
    monkeypatch.setattr(StageTasks, "count_transferable", lambda *arguments: 1)
    with create_harness("model.stage_count=2", "model.layer_count=2") as harness:
        harness.add_attacks(["unchecked_scale,factor=1.01,stage=0,reviewer=honest"])
        assert harness.run_attempt()
    [attacker] = [item for item in harness.get_worker_records() if item.attack]
    assert (attacker.first_attack_step, attacker.corrupted_microbatch_count) == (0, 0)
    assert 24 <= harness.totals.committed_by_kind.total() < 32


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
