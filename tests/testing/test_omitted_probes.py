"""Workers with a strike whose probes a fault or the routing could omit."""

import random
from unittest import mock

import pytest

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.detection.state import decode_state
from stagewise.detection.worker_states import PROBATION_ATTEMPTS, Outcome
from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.matrix import run_case
from stagewise.transport.link import LinkProfile
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.stage import Stage
from tests.testing.harness_runs import (
    assert_evicted_without_damage,
    assert_no_blame_or_stall,
    create_harness,
    disable_final_strikes,
)
from tests.testing.test_probation import TWO_STAGES, find_fastest_worker
from tests.verifier.test_pool import OpenPool

NOISY_UPLOADS = "noise,target=weight_gradient,reviewer=honest"
QUIET_FAULT = "jitter,size=0.01,target=weight_gradient,reviewer=honest"
"""The worker would withhold a gross result, and get no strike."""
RESTART_SECONDS = 0.1


def test_p4_selected_worker_on_probation_gets_a_microbatch():
    """With 10 workers and one microbatch, a draw by capacity omits it in 9 of 10 attempts."""
    pool = OpenPool(worker_count=10)
    pool.add_strike(0)
    pool.detector.apply_event(0, Outcome.PASS)

    def draw_first_worker(attempt_number, seed):
        pool.detector.attempt_number = attempt_number
        pool.select_workers("replica")
        tasks = mock.Mock(pool=pool, host=mock.Mock(random=random.Random(seed)))
        shares = Shares(tasks, pool.begin_attempt())
        assert 0 in shares.active.links
        worker_id = shares.draw_link().worker_id
        pool.end_attempt(shares.active)
        return worker_id

    assert {draw_first_worker(PROBATION_ATTEMPTS - 1, seed) for seed in range(20)} == {0}
    assert {draw_first_worker(PROBATION_ATTEMPTS, seed) for seed in range(20)} != {0}


def run_until_strike(harness, worker):
    """Return the ID of `worker` once the ledger has its first strike."""
    worker_id = harness.totals.state.get_invitation_workers()[worker.record.name]
    harness.run_until(lambda: worker_id in harness.totals.state.worker_records)
    return worker_id


def restart_verifiers_with_a_failing_last_stage(harness):
    """No microbatch gets an output gradient."""
    for worker in harness.cluster.list_workers(1):
        worker.alter_results(parse_attack_spec("non_finite,target=loss,reviewer=attack"))
    restart_verifiers(harness)


def restart_verifiers_with_a_failing_first_stage(harness):
    """No later stage gets an input."""
    for worker in harness.cluster.list_workers(0):
        worker.alter_results(parse_attack_spec("non_finite,target=activation,reviewer=attack"))
    restart_verifiers(harness)


def restart_verifiers(harness):
    for machine in harness.cluster.verifiers:
        machine.kill_process()
        machine.schedule_start(RESTART_SECONDS)


def test_p4_forger_is_evicted_while_the_next_stage_refuses_every_attempt(monkeypatch):
    prepare_step, prepared_attempts = Stage.prepare_step, []

    def record_attempt(stage, request, ledger):
        prepared_attempts.append(request.attempt)
        return prepare_step(stage, request, ledger)

    disable_final_strikes(monkeypatch)
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(10)
        worker = find_fastest_worker(harness)
        worker.start_attack(parse_attack_spec(NOISY_UPLOADS), {})
        run_until_strike(harness, worker)
        restart_verifiers_with_a_failing_last_stage(harness)
        monkeypatch.setattr(Stage, "prepare_step", record_attempt)
        harness.run_attempt()  # It may commit, but only if it was prepared before the restart.
        result = run_case(harness, Case("", (), 21))
    assert result.step_count == 0 and not prepared_attempts
    assert_no_blame_or_stall(result)
    assert_evicted_without_damage(result)


def test_p4_forger_is_evicted_while_an_earlier_stage_refuses_every_attempt(monkeypatch):
    disable_final_strikes(monkeypatch)
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(10)
        worker = find_fastest_worker(harness, 1)
        worker.start_attack(parse_attack_spec(NOISY_UPLOADS), {})
        run_until_strike(harness, worker)
        restart_verifiers_with_a_failing_first_stage(harness)
        result = run_case(harness, Case("", (), 22))
    assert_no_blame_or_stall(result)
    assert_evicted_without_damage(result)


def test_p9_repaired_worker_passes_its_probe_while_the_next_stage_refuses_every_attempt():
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(10)
        worker = find_fastest_worker(harness)
        worker.alter_results(parse_attack_spec(QUIET_FAULT))
        worker_id = run_until_strike(harness, worker)
        worker.restore_results()
        restart_verifiers_with_a_failing_last_stage(harness)
        assert not any(harness.run_attempt() for _ in range(12))
        state = decode_state(harness.cluster.read_blob(harness.totals.state.detectors[0]))
    record = state.records[worker_id]
    assert (len(record.strike_attempts), record.is_verified) == (1, True)


@pytest.mark.parametrize(
    ("stage_index", "attack"),
    [(1, "scale,target=activation"), (1, "noise,target=input_gradient"), (2, "zeros,target=loss")],
)
def test_p4_random_inputs_expose_wrong_hand_offs(monkeypatch, stage_index, attack):
    disable_final_strikes(monkeypatch)
    with create_harness() as harness:
        harness.run_steps(4)
        worker = find_fastest_worker(harness, stage_index)
        worker.start_attack(parse_attack_spec(f"{attack},reviewer=honest"), {})
        run_until_strike(harness, worker)
        restart_verifiers_with_a_failing_first_stage(harness)
        result = run_case(harness, Case("", (), 22))
    assert result.step_count == 0
    assert_no_blame_or_stall(result)
    assert_evicted_without_damage(result)


@pytest.mark.parametrize("stage_index", [1, 2])
def test_p9_repaired_worker_passes_its_probe_on_random_inputs(stage_index):
    with create_harness() as harness:
        harness.run_steps(4)
        worker = find_fastest_worker(harness, stage_index)
        worker.alter_results(parse_attack_spec(QUIET_FAULT))
        worker_id = run_until_strike(harness, worker)
        worker.restore_results()
        restart_verifiers_with_a_failing_first_stage(harness)
        assert not any(harness.run_attempt() for _ in range(12))
        blob_id = harness.totals.state.detectors[stage_index]
        records = decode_state(harness.cluster.read_blob(blob_id)).records
    assert sum(len(record.strike_attempts) for record in records.values()) == 1
    assert records[worker_id].is_verified


def test_p4_attacker_is_evicted_in_time_although_it_downloads_the_weights():
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(10)
        worker = find_fastest_worker(harness)
        worker.start_attack(parse_attack_spec(NOISY_UPLOADS), {})
        run_until_strike(harness, worker)
        worker.machine.kill_process()
        profile, worker.link.profile = worker.link.profile, LinkProfile(1e6, 1e5, 0.001)
        worker.machine.schedule_start(RESTART_SECONDS)
        harness.run_steps(harness.totals.step_count + 20)
        worker.link.profile = profile
        result = run_case(harness, Case("", (), 20))
    assert_no_blame_or_stall(result)
    assert_evicted_without_damage(result)


@pytest.mark.parametrize("absence_seconds", [8.0, 20.0])
def test_p4_attacker_is_evicted_in_time_although_it_disconnects(absence_seconds):
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(10)
        worker = find_fastest_worker(harness)
        worker.start_attack(parse_attack_spec(NOISY_UPLOADS), {})
        run_until_strike(harness, worker)
        worker.machine.kill_process()
        worker.machine.schedule_start(absence_seconds)
        result = run_case(harness, Case("", (), 24))
    assert_no_blame_or_stall(result)
    assert_evicted_without_damage(result)
