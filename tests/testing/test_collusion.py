"""P6 in the harness: workers that confirm each other's forgeries are no quorum."""

import asyncio

import pytest

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.detection import membership
from stagewise.protocol.status import EvictWorker
from stagewise.testing.harness.run import StallError
from stagewise.verifier.scheduling.selection import Selector
from stagewise.verifier.stage import Stage
from tests.testing.harness_runs import create_harness

NINE_WORKERS = (
    *("model.stage_count=2", "model.layer_count=2", "local.workers_per_stage=9"),
    *("training.microbatch_count=16", "training.overlap_ramp_steps=0"),
)
COLLUDERS = "drift,size=0.005,reviewer=confirm,stage=0,count=3"


def list_honest_workers(harness):
    return [worker for worker in harness.cluster.list_workers(0) if not worker.record.attack]


def get_worker_ids(harness, workers):
    names = {worker.record.name for worker in workers}
    identities = harness.totals.state.workers
    return {key for key, identity in identities.items() if identity.invitation_id in names}


def kill_workers(workers):
    for worker in workers:
        worker.machine.kill_process()


def assert_stalled(harness, cause, seconds=30):
    end_time = harness.virtual_seconds + seconds
    harness.run_until(lambda: harness.virtual_seconds > end_time)
    [stall] = harness.get_status().stalls
    assert stall.stage_index == 0 and cause in stall.cause, stall
    assert_no_damage(harness)


def assert_commits(harness, step_count=3):
    expected_count = harness.totals.step_count + step_count
    harness.run_steps(expected_count)
    assert harness.totals.step_count >= expected_count
    assert_no_damage(harness)


def assert_no_damage(harness):
    for record in harness.get_worker_records():
        assert record.corrupted_microbatch_count + record.corrupted_upload_count == 0, record
        assert not record.is_false_eviction or record.evidence.check == "operator", record
        assert not record.false_strike, record


@pytest.mark.parametrize("step_count", [0, 3])
def test_colluders_alone_stall_across_a_restart_until_honest_workers_return(
    monkeypatch, step_count
):
    monkeypatch.setattr(membership, "MAX_ABSENT_COMMIT_COUNT", 5)
    with create_harness(*NINE_WORKERS) as harness:
        harness.run_until(lambda: harness.totals.step_count >= step_count)
        harness.add_attacks([COLLUDERS])
        kill_workers(list_honest_workers(harness))
        assert_stalled(harness, "3 of 9 members are live, and a step needs 4")
        for machine in harness.cluster.verifiers:
            machine.kill_process()
            machine.schedule_start(0.1)
        assert_stalled(harness, "3 of 9 members are live, and a step needs 4")
        for worker in list_honest_workers(harness):
            worker.machine.start_process()
        assert_commits(harness)


def test_colluders_cannot_overrule_the_only_live_honest_worker():
    with create_harness(*NINE_WORKERS) as harness:
        harness.run_steps(3)
        harness.add_attacks([COLLUDERS])
        kill_workers(list_honest_workers(harness)[1:])
        try:
            harness.run_steps(20, max_refusal_count=15)
        except StallError as error:  # Only their evictions may leave no quorum.
            assert harness.totals.state.evictions and "too few workers" in str(error)
        assert any(item.first_attack_attempt for item in harness.get_worker_records())
        assert_no_damage(harness)


def test_connected_workers_that_answer_nothing_complete_no_quorum():
    with create_harness(*NINE_WORKERS) as harness:
        harness.run_steps(3)
        harness.add_attacks([COLLUDERS])
        for worker in list_honest_workers(harness):
            worker.alter_results(parse_attack_spec("withhold,reviewer=withhold"))
        assert_stalled(harness, "answered", seconds=100)


@pytest.mark.parametrize("method_name", ["select_prompt_links", "select_reliable_links"])
@pytest.mark.parametrize("audit_fraction", [0, 1])
def test_slow_or_unreliable_workers_audit_if_the_others_are_no_quorum(
    monkeypatch, method_name, audit_fraction
):
    with create_harness(*NINE_WORKERS, f"verification.audit_fraction={audit_fraction}") as harness:
        harness.run_steps(1)
        harness.add_attacks([f"{COLLUDERS},start_step=8"])
        honest_ids = get_worker_ids(harness, list_honest_workers(harness))
        monkeypatch.setattr(
            Selector,
            method_name,
            lambda _, links, count=0, last_resort_ratio=None: (
                links
                if last_resort_ratio
                else ([link for link in links if link.worker_id not in honest_ids] or links)
            ),
        )
        assert_commits(harness, step_count=12)


def test_eviction_of_departed_workers_ends_the_stall():
    with create_harness(*NINE_WORKERS) as harness:
        harness.run_steps(3)
        kill_workers(departed := list_honest_workers(harness)[2:])
        assert_stalled(harness, "Restart or add workers, or run a trusted worker")
        for worker_id in get_worker_ids(harness, departed[:4]):
            harness.call_coordinator(EvictWorker(worker_id, "departed"))
        assert_commits(harness)


def test_auditor_that_is_evicted_after_the_last_round_confirms_nothing(monkeypatch):
    prepare_step = Stage.prepare_step

    async def prepare_after_eviction(stage, request, ledger):
        if request.stage_index == 0 and not auditor_ids:
            attempt = stage._get_open_attempt(request.attempt)
            auditor_ids.update(
                attempt.reduction.audited_counts.keys() - attempt.count_contributions().keys()
            )
            await asyncio.sleep(1)
        return await prepare_step(stage, request, ledger)

    auditor_ids = set()
    with create_harness(*NINE_WORKERS, "training.max_steps_in_flight=1") as harness:
        harness.run_steps(3)
        monkeypatch.setattr(Stage, "prepare_step", prepare_after_eviction)
        harness.run_until(lambda: auditor_ids)
        harness.call_coordinator(EvictWorker(min(auditor_ids), "a test"))
        assert [harness.run_attempt(), harness.run_attempt()] == [False, True]


def test_auditor_that_is_evicted_during_the_last_round_confirms_nothing(monkeypatch):
    reduce_gradients, uploads, auditor_ids = Stage.reduce_gradients, [], []

    async def delay_report(stage, request):
        report = await reduce_gradients(stage, request)
        if request.stage_index == 0:
            checks = stage._get_open_attempt(request.attempt).reduction.uploads.list_accepted()
            uploads[:] = [check.upload for check in checks]
            if not auditor_ids:
                reviewer_ids = {key for upload in uploads for key in upload.reviews}
                auditor_ids.append(min(reviewer_ids - {upload.worker_id for upload in uploads}))
                await asyncio.sleep(1)
        return report

    with create_harness(*NINE_WORKERS, "training.max_steps_in_flight=1") as harness:
        harness.run_steps(3)
        monkeypatch.setattr(Stage, "reduce_gradients", delay_report)
        harness.run_until(lambda: auditor_ids)
        harness.call_coordinator(EvictWorker(auditor_ids[0], "a test"))
        assert_commits(harness, step_count=1)
    assert min(len(upload.reviews.keys() - auditor_ids) for upload in uploads) >= 4


def test_min_live_workers_replaces_the_quorum():
    with create_harness(*NINE_WORKERS, "verification.min_live_workers=2") as harness:
        harness.run_steps(3)
        kill_workers(list_honest_workers(harness)[2:])
        assert_commits(harness, step_count=8)


def test_gradual_departure_gives_colluders_no_quorum(monkeypatch):
    monkeypatch.setattr(membership, "MAX_ABSENT_COMMIT_COUNT", 5)
    with create_harness(*NINE_WORKERS) as harness:
        harness.run_steps(3)
        harness.add_attacks([f"{COLLUDERS},start_step=16"])
        kill_workers(list_honest_workers(harness)[2:])
        assert_commits(harness, step_count=8)
        kill_workers(list_honest_workers(harness))
        assert_stalled(harness, "3 of 9 members are live, and a step needs 4")


@pytest.mark.parametrize("start_step", [0, 8])
def test_honest_majority_ends_the_stall_of_three_attackers_among_four(start_step):
    with create_harness(*NINE_WORKERS, "local.workers_per_stage=4") as harness:
        harness.run_steps(3)
        harness.add_attacks([f"zeros,stage=0,count=3,start_step={start_step}"])
        assert_stalled(harness, "add workers")
        for _ in range(3):
            harness.cluster.add_worker(0)
        assert_commits(harness)


def test_absent_members_are_forgotten_while_min_live_workers_is_a_number(monkeypatch):
    monkeypatch.setattr(membership, "MAX_ABSENT_COMMIT_COUNT", 5)
    with create_harness(*NINE_WORKERS, "verification.min_live_workers=2") as harness:
        harness.run_steps(3)
        kill_workers(list_honest_workers(harness)[2:])
        assert_commits(harness, step_count=10)
        kill_workers(list_honest_workers(harness)[1:])
        assert_stalled(harness, "1 of 2 members")


def test_eviction_of_a_newcomer_gives_colluders_no_quorum():
    with create_harness(*NINE_WORKERS) as harness:
        harness.run_steps(3)
        harness.add_attacks([f"{COLLUDERS},start_step=1000"])
        kill_workers(list_honest_workers(harness)[2:])
        harness.cluster.add_worker(0)
        assert_commits(harness, step_count=15)
        [newcomer_id] = get_worker_ids(harness, harness.cluster.list_workers(0)[-1:])
        harness.call_coordinator(EvictWorker(newcomer_id, "a test"))
        assert_commits(harness)
        kill_workers(list_honest_workers(harness))
        assert_stalled(harness, "3 of 9 members are live, and a step needs 4", seconds=15)


@pytest.mark.parametrize(
    ("worker_count", "attacker_count"),
    [
        (4, 2),
        (6, 3),
        pytest.param(
            5, 3, marks=pytest.mark.xfail(strict=True, raises=StallError, reason="a minority")
        ),
    ],
)
def test_gross_attackers_that_are_half_of_a_stage_are_evicted(worker_count, attacker_count):
    with create_harness(*NINE_WORKERS, f"local.workers_per_stage={worker_count}") as harness:
        harness.run_steps(2)
        attackers, exchange = harness.cluster.list_workers(0)[:attacker_count], {}
        for worker in attackers:
            worker.start_attack(parse_attack_spec("zeros,reviewer=attack"), exchange)
        for _ in range(20):
            harness.run_attempt()
        assert_no_damage(harness)
        if not harness.totals.state.evictions and harness.totals.state.refusal_count >= 10:
            raise StallError("the attackers stay, and the attempts are refused")
        assert harness.totals.state.evictions.keys() == get_worker_ids(harness, attackers)
