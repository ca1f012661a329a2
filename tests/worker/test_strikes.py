"""After a strike, the honest program sends no result of a faulty device."""

import pytest

from stagewise.adversaries.device_faults import DEVICE_FAULTS
from stagewise.adversaries.specification import parse_attack_spec
from stagewise.codecs.gradient import GradientCodec
from stagewise.codecs.hand_off import HandOffCodec
from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import FetchUpload, StrikeNotice
from stagewise.testing.fault_trials import MEMORY_FAULT, FaultTrials
from stagewise.testing.requests import execute_requests, list_digests
from stagewise.worker.errors import DeviceFaultError
from stagewise.worker.self_test import SelfTest
from tests.adversaries.workers import Worker
from tests.testing.harness_runs import create_harness

NOTICE = StrikeNotice(1, "a wrong loss")
NO_LINKS = "local.emulate_links=false"


def create_faulty_worker(fault):
    worker = Worker(1, fault)
    worker.attacker.start_attack(parse_attack_spec(fault), 1, is_fault=True)
    return worker


@pytest.mark.parametrize("fault", [*DEVICE_FAULTS, MEMORY_FAULT])
def test_fault_at_any_time_gives_no_wrong_reply_after_the_notice(fault):
    all_trials = [FaultTrials(seed) for seed in range(3)] * (30 if fault == MEMORY_FAULT else 8)
    results = [trials.run_trial(fault) for trials in all_trials]
    assert any(item.is_detected for item in results)
    assert not any(item.is_missed for item in results)
    assert any(trials.run_trial(fault, has_strike=False).is_missed for trials in all_trials)


def test_tensors_that_were_saved_before_the_notice_are_not_trusted():
    worker = create_faulty_worker("tampered_weights")
    forward, backward, _ = worker.load_share(0).create_tasks()
    worker.engine.execute_batch([forward])
    worker.attacker.end_attack()
    with pytest.raises(DeviceFaultError, match="two computations"):
        execute_requests(worker.engine, [NOTICE, backward])
    assert worker.claim_digests(1) == Worker(1).claim_digests(1)


def test_changed_replica_is_discarded_although_both_computations_would_agree():
    worker = Worker(1)
    forward = worker.load_share(0).create_forward([0])
    worker.engine._replicas._versions[0].values[100] += 1
    with pytest.raises(RequestError) as error:
        execute_requests(worker.engine, [NOTICE, forward])
    assert error.value.code == "hash_mismatch"
    assert worker.engine.declare_weights().replica_hashes == []


@pytest.mark.parametrize("codec_class", [HandOffCodec, GradientCodec])
def test_self_test_covers_the_encoders(monkeypatch, codec_class):
    worker, encode = Worker(1), codec_class.encode
    tasks = worker.load_share(0).create_tasks()
    monkeypatch.setattr(
        codec_class, "encode", lambda codec, values, *seed: encode(codec, 1.0002 * values, *seed)
    )
    with pytest.raises(DeviceFaultError, match="known result"):
        execute_requests(worker.engine, [NOTICE, *tasks])


def test_upload_that_changes_in_memory_is_not_completed(monkeypatch):
    worker, encode = Worker(1), GradientCodec.encode
    monkeypatch.setattr(GradientCodec, "encode", lambda *arguments: bytearray(encode(*arguments)))
    monkeypatch.setattr("stagewise.testing.requests.WHOLE_UPLOAD_SIZE", 8)
    share = worker.load_share(0)
    reply = execute_requests(worker.engine, [NOTICE, *share.create_tasks()])[-1]
    reply.payload.obj[-1] ^= 1
    with pytest.raises(DeviceFaultError, match="differs from its digest"):
        worker.engine.execute_batch(
            [FetchUpload(share.attempt, share.upload_format.seed, 8, 2**30)]
        )


def test_lasting_kernel_error_ends_on_the_reference_back_end_before_the_third_strike():
    worker = create_faulty_worker("data_fault,fraction=0.02,spares_reference_backend=true")
    honest, strike_count, error_count = Worker(1), 0, 0
    for step in range(60):
        if step == 40:  # Both strikes expire.
            worker.engine.execute_batch([StrikeNotice(0, "")])
        try:
            digests = worker.claim_digests(step)
        except DeviceFaultError:
            error_count += 1
            continue
        if digests != honest.claim_digests(step):
            strike_count += 1
            worker.engine.execute_batch([StrikeNotice(strike_count, "")])
    assert (strike_count, error_count) == (2, 0)


def test_new_connection_starts_without_a_strike():
    worker = create_faulty_worker("jitter,size=0.01,target=weight_gradient")
    worker.engine.execute_batch([NOTICE])
    worker.engine.begin_connection()
    assert list_digests(execute_requests(worker.engine, worker.load_share(0).create_tasks()))


@pytest.mark.parametrize("self_test", ["unchanged", "passes", "fails"])
def test_p9_worker_with_a_lasting_kernel_error_stays_in_the_run(monkeypatch, caplog, self_test):
    """The draw decides whether the fault affects the self-test, so both cases are forced too."""

    def is_passed(_, executor, upload_format):
        return self_test == "passes" or executor.uses_reference_backend

    if self_test != "unchanged":
        monkeypatch.setattr(SelfTest, "is_passed", is_passed)
    overrides = ("model.stage_count=1", "model.layer_count=1", "training.microbatch_count=8")
    with create_harness(*overrides, "local.workers_per_stage=4", NO_LINKS) as harness:
        harness.run_steps(2)
        fault = parse_attack_spec("data_fault,fraction=0.02,spares_reference_backend=true")
        harness.cluster.workers[0].alter_results(fault)
        strike_count = 2 if self_test == "passes" else 1
        harness.run_until(lambda: harness.totals.strike_counts[strike_count])
        harness.run_until(lambda: "uses slower, plain kernels" in caplog.text)
        earlier_count = harness.get_worker_records()[0].committed_step_count
        harness.run_steps(harness.totals.step_count + 30)
        assert harness.get_worker_records()[0].committed_step_count > earlier_count
    assert harness.totals.state.evictions == {}


def test_p9_frequent_transient_faults_give_each_worker_at_most_one_strike():
    overrides = ("local.workers_per_stage=6", "scenario.device_fault_probability=0.05", NO_LINKS)
    with create_harness(*overrides, "training.microbatch_count=12") as harness:
        harness.run_steps(60)
    assert harness.totals.step_count == 60 and harness.totals.strike_counts.keys() == {1}
