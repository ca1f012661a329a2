"""In the first steps, the last stage's layers can add more than the norm of its input."""

import pytest

from stagewise.config import ModelConfig, OptimizerConfig, RunConfig, TrainingConfig
from stagewise.data.sampler import Sampler
from stagewise.detection.detector import StageDetector
from stagewise.testing.shares import Pipeline
from tests.testing.harness_runs import create_harness


def create_shaped_harness(hidden_size, intermediate_size, sequence_length, layer_counts):
    return create_harness(
        *(f"model.stage_count={len(layer_counts)}", f"model.layer_count={sum(layer_counts)}"),
        *(f"model.stage_layer_counts={layer_counts}", f"model.sequence_length={sequence_length}"),
        *(f"model.hidden_size={hidden_size}", f"model.intermediate_size={intermediate_size}"),
        *("model.head_count=4", "local.workers_per_stage=2", "training.microbatch_count=2"),
    )


@pytest.mark.parametrize(
    "shape", [(512, 176, 2048, [1, 1]), (512, 1408, 256, [0, 1]), (256, 688, 64, [1, 7])], ids=str
)
def test_p9_wide_shallow_model_commits_its_first_step(shape):
    with create_shaped_harness(*shape) as harness:
        assert harness.run_attempt(), harness.totals.refusal_causes


@pytest.mark.parametrize(
    ("model", "optimizer", "seed"),
    [
        ({"hidden_size": 4096, "intermediate_size": 64, "head_count": 1}, {}, 0),
        (
            {"hidden_size": 256, "intermediate_size": 512},
            {"name": "adamw", "learning_rate": 0.01},
            22,
        ),
    ],
    ids=["step_0", "step_1"],
)
def test_p9_losses_that_the_last_stage_dominates_are_no_violations(model, optimizer, seed):
    shape = {"stage_count": 2, "layer_count": 2, "stage_layer_counts": (0, 2), "head_size": 64}
    config = RunConfig(
        model=ModelConfig(**shape, **model, sequence_length=128),
        optimizer=OptimizerConfig(**optimizer, warmup_steps=20),
        training=TrainingConfig(seed=seed),
    )
    pipeline, sampler = Pipeline(config), Sampler(config)
    detector = StageDetector(pipeline.layouts[1], config, b"secret", None)
    for step in range(1 + bool(optimizer)):
        batches = pipeline.run_batch(sampler.get_samples([2 * step, 2 * step + 1]))
        inspector = detector.begin_attempt(step, step, batches[1].replica)
        forward, backward = batches[1].observe_results(inspector, [0, 1])
        assert not any(flag.is_violation for flag in inspector.find_flags(forward, True).values())
        detector.end_attempt(inspector, forward, backward)
        if optimizer:
            pipeline.apply_batch(batches)


class DoubledLosses:
    def __init__(self, seed):
        pass

    def corrupt_loss(self, tensor, context):
        return 2 * tensor


class TripledInputGradients:
    def __init__(self, seed):
        pass

    def corrupt_input_gradient(self, tensor, context):
        return 3 * tensor


@pytest.mark.parametrize("adversary", [DoubledLosses, TripledInputGradients])
def test_p1_hostile_last_stage_of_a_wide_model_commits_no_first_step(adversary):
    with create_shaped_harness(256, 688, 64, [0, 1]) as harness:
        harness.add_attacks([f"{__name__}:{adversary.__name__},stage=1,count=2"])
        assert not harness.run_attempt()
