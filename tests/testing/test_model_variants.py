"""The statistics on other architectures and layouts, without routine audits."""

import pytest

from stagewise.testing.harness.cases import GROSS_ATTACKS
from tests.data.corpora import write_chat_token_file
from tests.testing.harness_runs import (
    assert_evicted_without_damage,
    run_attacks,
    train_without_attackers,
)

VARIANTS = {
    "qwen2": ("model.architecture=qwen2", "model.key_value_head_count=1"),
    "qwen3": ("model.architecture=qwen3", "model.head_size=32"),
    "end_stages_without_layers": ("model.stage_layer_counts=[0,3,0]",),
}
TARGETS = (
    ("activation", "weight_gradient"),
    ("activation", "input_gradient", "weight_gradient"),
    ("input_gradient", "weight_gradient"),
)
"""By stage index."""


def check_detection(*overrides):
    overrides = (*overrides, "verification.audit_fraction=0", "local.workers_per_stage=10")
    attacks = [
        f"{GROSS_ATTACKS['double']},stage={stage_index},target={target}"
        for stage_index, targets in enumerate(TARGETS)
        for target in targets
    ]
    assert_evicted_without_damage(run_attacks(attacks, *overrides))
    totals = train_without_attackers(20, overrides).totals
    assert (totals.attempt_count, totals.step_count) == (20, 20)
    assert totals.flag_rate < 0.002


@pytest.mark.parametrize("variant", VARIANTS)
def test_p4_doubled_results_are_evicted_at_every_stage(variant):
    check_detection(*VARIANTS[variant])


def test_p4_doubled_results_are_evicted_on_conversations(tmp_path):
    source = f"data.sources={write_chat_token_file(tmp_path)}"
    check_detection(source, "data.mask_documents=true", "model.vocabulary_size=300")
