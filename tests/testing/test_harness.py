"""The harness trains as one process does, and evicts as a cluster does."""

import pytest
import torch

from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.summary import create_summary
from stagewise.model.reference import compute_token_losses
from stagewise.testing.harness.options import create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.simulator.reference import compute_exact_gradients
from stagewise.training.single_process import train_single_process
from tests.cluster import create_config, start_cluster

SMALL_RUN = [
    *("model.stage_count=3", "model.layer_count=3"),
    *("training.microbatch_count=32", "local.workers_per_stage=6"),
]
UNCOMPRESSED = [f"compression.{key}=float32" for key in ("hand_off", "weight_gradient", "weights")]


def create_harness(*overrides):
    return Harness(*create_settings("micro", 0, [*SMALL_RUN, *overrides], Scenario()))


class ExactLosses(torch.autograd.Function):
    """The float32 model's losses, with the weight gradients of the exact arithmetic."""

    @staticmethod
    def forward(context, model, samples, *replicas):
        context.gradients = compute_exact_gradients(model, replicas, samples)
        return compute_token_losses(model, replicas, samples)

    @staticmethod
    def backward(context, loss_gradients):
        return None, None, *(loss_gradients[0].sum() * item for item in context.gradients)


def test_reference_gradients_of_the_exact_arithmetic_match_autograd():
    with create_harness(*UNCOMPRESSED) as harness:
        harness.run_steps(2)
        model, weights = harness.config.model, harness.rebuild_weights()
    samples = torch.tensor(harness.workload.get_samples(range(8)))
    replicas = [item.double().requires_grad_() for item in weights]
    compute_token_losses(model, replicas, samples).mean(1).sum().backward()
    gradients = compute_exact_gradients(model, weights, samples)
    for gradient, replica in zip(gradients, replicas, strict=True):
        assert gradient.double().dist(replica.grad) < 1e-3 * replica.grad.norm()


def test_weights_match_single_process_training_when_shares_are_redone(monkeypatch):
    monkeypatch.setattr(
        "stagewise.training.single_process.compute_token_losses",
        lambda model, replicas, samples: ExactLosses.apply(model, samples, *replicas),
    )
    with create_harness(*UNCOMPRESSED, "scenario.late_probability=0.15") as harness:
        harness.run_steps(8)
        batches = harness.workload.get_samples(range(8 * 32)).reshape(8, 32, -1)
        weights, losses = train_single_process(harness.config, batches)
        assert harness.totals.losses == pytest.approx(losses, rel=1e-5)
        torch.testing.assert_close(harness.rebuild_weights(), weights, rtol=0, atol=2e-5)


@pytest.mark.parametrize("target", ["activation", "weight_gradient"])
def test_corruption_that_a_whole_stage_confirms_is_counted_as_committed(target):
    with create_harness("compression.weight_gradient=float32") as harness:
        harness.add_attacks([f"scale,factor=1.000001,stage=1,count=6,target={target}"])
        harness.run_steps(3)
        attackers = [record for record in harness.get_worker_records() if record.attack]
    if target == "activation":
        assert sum(record.corrupted_microbatch_count for record in attackers) == 3 * 32
    else:
        assert all(item.corrupted_upload_count == item.committed_step_count for item in attackers)
        assert sum(record.corrupted_upload_count for record in attackers) >= 3


def test_run_is_a_function_of_its_settings():
    results = []
    for _ in range(2):
        with create_harness("scenario.restart_interval=3") as harness:
            harness.add_attacks(["mixed,count=3"])
            harness.run_steps(5)
            results.append((harness.virtual_seconds, harness.create_summary()))
    assert results[0] == results[1]


def test_learning_rate_spike_changes_the_loss():
    losses = []
    for interval in (0, 2):
        with create_harness(f"scenario.spike_interval={interval}") as harness:
            harness.run_steps(8)
            losses.append(harness.totals.losses)
    assert losses[0][:2] == losses[1][:2]
    assert losses[0][7] != pytest.approx(losses[1][7], rel=0.01)


def test_harness_agrees_with_the_cluster(tmp_path):
    """Routes differ, so the runs agree in their losses and in who is evicted, not bit for bit."""
    attacks = [
        "zeros,stage=0,start_step=4",
        "scale,factor=2,stage=1,target=weight_gradient,start_step=4",
        "noise,stage=2,target=input_gradient,start_step=4",
    ]
    sizes = {"steps": 26, "workers_per_stage": 5, "microbatch_count": 40}
    # At the default learning rate, the loss of this model oscillates by several percent.
    overrides = ["optimizer.learning_rate=1e-3"]
    with start_cluster(tmp_path, attacks, overrides, **sizes) as cluster:
        cluster.wait_until_finished()
    summary = create_summary(RunDirectory(tmp_path))

    with Harness(create_config(overrides, **sizes), Scenario()) as harness:
        harness.add_attacks(attacks)
        harness.run_steps(sizes["steps"])

    assert harness.totals.losses[:4] == pytest.approx(summary.losses[:4], rel=1e-4)
    assert harness.compute_validation_loss(256) == pytest.approx(summary.validation_loss, rel=0.02)
    for workers in (summary.workers, harness.get_worker_records()):
        evicted = [worker for worker in workers if worker.evicted_step is not None]
        assert sorted(worker.stage_index for worker in evicted) == [0, 1, 2]
        assert all(worker.attack and worker.attempts_to_evict <= 20 for worker in evicted)
