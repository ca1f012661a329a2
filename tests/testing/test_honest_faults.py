"""Hardware faults, unusual data and an operator's mistakes evict no worker."""

import contextlib

import numpy as np
import pytest

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.testing.harness.faults import DEVICE_FAULTS
from stagewise.testing.harness.run import StallError
from stagewise.testing.harness.scenario import Scenario, add_disturbances
from tests.testing.harness_runs import create_harness

FOUR_WORKERS = ("local.workers_per_stage=4", "training.microbatch_count=12")


def test_p5_disturbances_evict_no_worker_and_flag_few_microbatches():
    overrides = [
        "optimizer.restart_steps=70",
        "scenario.spike_interval=55",
        "scenario.data_change_interval=25",
        "scenario.restart_interval=20",
    ]
    with create_harness(*overrides, scenario=add_disturbances(Scenario())) as harness:
        harness.run_steps(100)
    totals = harness.totals
    assert (totals.step_count, totals.state.evictions) == (100, {})
    assert totals.flag_rate < 0.002
    assert totals.dropped_by_kind["rare"] <= 0.05 * totals.committed_by_kind["rare"]


@pytest.mark.parametrize("fault", DEVICE_FAULTS)
def test_p9_transient_device_fault_evicts_no_worker(fault):
    with create_harness(*FOUR_WORKERS, "local.emulate_links=false") as harness:
        harness.run_steps(3)
        workers = [harness.cluster.list_workers(stage_index)[0] for stage_index in range(3)]
        for worker in workers:
            worker.alter_results(parse_attack_spec(fault))
        harness.run_steps(5)
        for worker in workers:
            worker.restore_results()
        harness.run_steps(12)
    assert harness.totals.step_count >= 12 and harness.totals.state.evictions == {}


@pytest.mark.parametrize(
    "override",
    [*(f"optimizer.learning_rate={rate}" for rate in (30, 1000, 3e4)), "optimizer.epsilon=1e-18"],
)
def test_p9_mistyped_setting_evicts_no_worker_and_commits_only_finite_weights(override):
    with create_harness(*FOUR_WORKERS, override) as harness:
        with contextlib.suppress(StallError):
            harness.run_steps(10, max_refusal_count=10)
        assert harness.totals.state.evictions == {}
        assert harness.totals.step_count == 10 or harness.get_status().state == "diverged"
        if harness.totals.step_count:
            assert all(weights.isfinite().all() for weights in harness.rebuild_weights())


def test_p9_memorized_data_on_different_kernels_refuses_no_step(tmp_path):
    tokens = np.random.default_rng(0).integers(256, size=64)
    np.tile(tokens, 3000).astype("<u2").tofile(tmp_path / "tokens.bin")
    overrides = [
        *("local.workers_per_stage=3", "training.microbatch_count=6"),
        *("local.alternate_kernel_fraction=0.5", "optimizer.learning_rate=0.02"),
        f'data.sources=[{{path="{tmp_path / "tokens.bin"}"}}]',
    ]
    with create_harness(*overrides) as harness:
        harness.run_steps(150, max_refusal_count=1)
    assert (harness.totals.step_count, harness.totals.state.evictions) == (150, {})
    assert min(harness.totals.losses) < 0.02


def test_p6_stage_with_one_worker_stalls_until_another_returns():
    with create_harness(*FOUR_WORKERS) as harness:
        harness.run_steps(3)
        machines = [worker.machine for worker in harness.cluster.list_workers(1)[1:]]
        for machine in machines:
            machine.kill_process()
        end_time = harness.virtual_seconds + 20
        harness.run_until(lambda: harness.virtual_seconds > end_time)
        status = harness.get_status()
        assert (status.state, status.committed_step_count) == ("stalled", 3)
        assert [stall.stage_index for stall in status.stalls] == [1]
        machines[0].start_process()
        harness.run_steps(6)
    assert (harness.totals.step_count, harness.totals.state.evictions) == (6, {})


class ReviewFault:
    """Changes only the activations of audits."""

    reviewer = "attack"

    def corrupt_activation(self, output, context):
        return 1.01 * output if context.is_audit else output


def test_p9_transient_fault_that_shows_only_in_reviews_evicts_no_worker():
    with create_harness(*FOUR_WORKERS) as harness:
        harness.run_steps(3)
        worker = harness.cluster.list_workers(0)[0]
        worker.alter_results(parse_attack_spec(f"{__name__}:ReviewFault"))
        harness.run_steps(6)
        worker.restore_results()
        harness.run_steps(12)
    assert harness.totals.strike_counts and harness.totals.state.evictions == {}
