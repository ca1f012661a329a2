"""Results that the statistics cannot judge, and what remains where no audit can either."""

import pytest

from stagewise.detection.hand_offs.losses import LossFeature
from stagewise.detection.hand_offs.rules import LAST_STAGE_THRESHOLDS, LOSS_THRESHOLDS
from stagewise.model.parameters import EMBEDDING_NAME
from stagewise.training import state
from tests.testing.harness_runs import create_harness

SMALL_STAGES = ("local.workers_per_stage=4", "training.microbatch_count=16")


def count_committed_corruption(attack, *overrides, start_step=4):
    with create_harness(*SMALL_STAGES, "scheduling.participation=1", *overrides) as harness:
        harness.run_steps(start_step)
        harness.add_attacks([f"{attack},reviewer=honest"])
        harness.run_steps(start_step + 6)
        return sum(
            record.corrupted_microbatch_count + record.corrupted_upload_count
            for record in harness.get_worker_records()
        )


def test_losses_are_audited_if_the_statistics_would_miss_a_doubling(monkeypatch):
    # The spread of SmolLM2's losses gives these thresholds, and its gradients get no flag either.
    monkeypatch.setitem(LOSS_THRESHOLDS.cohort, LossFeature.NORMALIZER, 8)
    monkeypatch.setitem(LOSS_THRESHOLDS.baseline, LossFeature.NORMALIZER, (8, 8))
    for feature in LAST_STAGE_THRESHOLDS.cohort:
        monkeypatch.setitem(LAST_STAGE_THRESHOLDS.cohort, feature, 8)
    attack = "scale,factor=2,target=loss"
    assert not count_committed_corruption(attack, "verification.audit_fraction=0", start_step=30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a repetition can refute it.")
def test_forgery_in_the_null_space_is_rejected_without_routine_audits():
    attack = "upload_poisoning,size=0.3,evades_checksum=true,count=3"
    assert not count_committed_corruption(attack, "verification.audit_fraction=0")


def test_error_of_the_size_of_float32_rounding_is_rejected():
    assert not count_committed_corruption("drift,size=0.00002,count=3")


@pytest.mark.parametrize(("factor", "stride"), [(0, 1), (1e-20, 2)])
def test_deep_model_with_zero_embeddings_trains(monkeypatch, factor, stride):
    create_weights = state.create_initial_weights

    def create_zero_embeddings(layout, seed):
        weights = create_weights(layout, seed)
        if layout.is_first:
            layout.split(weights)[EMBEDDING_NAME][::stride] *= factor
        return weights

    monkeypatch.setattr(state, "create_initial_weights", create_zero_embeddings)
    with create_harness(*SMALL_STAGES, "model.layer_count=30") as harness:
        harness.run_steps(1, max_refusal_count=2)
        assert harness.totals.step_count == harness.totals.attempt_count == 1
        assert harness.totals.committed_by_kind.total() == 16
