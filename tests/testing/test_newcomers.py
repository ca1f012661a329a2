"""Connected newcomers raise the quorum of a dispute before they can vote."""

import pytest

from stagewise.adversaries.base import WithheldResultError
from stagewise.adversaries.specification import parse_attack_spec
from stagewise.transport.link import LinkProfile
from tests.detection.test_baseline_updates import run_until_baseline_is_outdated
from tests.testing.harness_runs import create_harness


class ColludingReviewer:
    """Withholds its own activations, and multiplies those of its audits by `factor`."""

    factor = 1.0

    def corrupt_activation(self, output, context):
        if not context.is_audit:
            raise WithheldResultError("a task error")
        return self.factor * output


def test_p4_attacker_is_evicted_while_newcomers_lack_the_weights():
    overrides = ("model.stage_count=2", "model.layer_count=2", "local.workers_per_stage=3")
    with create_harness(*overrides, "training.microbatch_count=12") as harness:
        harness.run_steps(3)
        for _ in range(6):
            harness.cluster.add_worker(0)
            harness.cluster.list_workers(0)[-1].link.profile = LinkProfile(1e6, 2e4, 0.001)
        harness.run_steps(15)
        harness.add_attacks(["zeros,stage=0,reviewer=withhold"])
        for _ in range(25):
            harness.run_attempt()
        assert all(record.evidence for record in harness.get_worker_records() if record.attack)


@pytest.mark.parametrize("has_violations", [False, True])
def test_p7_hostile_majority_of_the_voters_gives_no_strike(monkeypatch, has_violations):
    """4 of 12 workers are hostile, and 4 of the 7 that have the weights."""
    overrides = ("model.stage_count=2", "model.layer_count=2", "local.workers_per_stage=3")
    with create_harness(*overrides, "training.microbatch_count=12") as harness:
        harness.run_steps(3)
        for profile in [LinkProfile(1e6, 2e4, 0.001)] * 5 + [LinkProfile(1e7, 1e8, 0.001)] * 4:
            harness.cluster.add_worker(0)
            harness.cluster.list_workers(0)[-1].link.profile = profile
        harness.run_steps(15)
        for worker in harness.cluster.list_workers(0)[-4:]:
            worker.start_attack(parse_attack_spec(f"{__name__}:ColludingReviewer"), {})
        harness.run_steps(22)
        if has_violations:
            run_until_baseline_is_outdated(harness, monkeypatch, 0, True, step_count=22)
        monkeypatch.setattr(ColludingReviewer, "factor", 1.05)
        for _ in range(12):
            harness.run_attempt()
        assert not any(record.false_strike for record in harness.get_worker_records())
