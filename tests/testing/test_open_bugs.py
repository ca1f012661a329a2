"""Open bugs of the statistical checks in honest runs."""

import pytest

from tests.testing.harness_runs import create_harness


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="step 0 expects a slope of 1")
def test_p9_wide_shallow_model_commits_its_first_step():
    overrides = (
        *("model.stage_count=2", "model.layer_count=2", "model.sequence_length=2048"),
        *("model.hidden_size=512", "model.intermediate_size=176"),
        *("local.workers_per_stage=2", "training.microbatch_count=2"),
    )
    with create_harness(*overrides) as harness:
        assert harness.run_attempt(), harness.totals.refusal_causes
