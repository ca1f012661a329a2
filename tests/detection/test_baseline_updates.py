"""Which results of a run enter the baselines."""

import pytest

from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.hand_offs.observation import Flag
from tests.testing.harness_runs import create_harness


@pytest.mark.parametrize("is_violation", [False, True])
def test_reproduced_outlier_enters_the_baselines_but_no_violation(monkeypatch, is_violation):
    update_baseline, microbatches = Inspector.update_baseline, set()

    def record_update(inspector, baseline, clean, is_forward):
        microbatches.update(item.microbatch for item in clean)
        return update_baseline(inspector, baseline, clean, is_forward)

    monkeypatch.setattr(Inspector, "find_flags", lambda *_: {0: Flag(is_violation, "unusual")})
    monkeypatch.setattr(Inspector, "update_baseline", record_update)
    with create_harness("local.workers_per_stage=3", "training.microbatch_count=6") as harness:
        harness.run_steps(2)
    assert microbatches == set(range(int(is_violation), 6))
