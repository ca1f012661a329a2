"""At step 0, the last stage's layers can add more than the norm of its input."""

import pytest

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
