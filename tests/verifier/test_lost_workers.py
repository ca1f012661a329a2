"""A lost contributor's share is completed without a further upload. All times are virtual."""

from collections import defaultdict

import pytest

from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import Backward, FetchUpload, Upload, WeightGradient
from stagewise.transport.link import LinkProfile
from stagewise.verifier.scheduling.strikes import StageStrikes
from stagewise.worker.engine import Engine
from stagewise.worker.uploads import AuditedUploads
from tests.verifier.test_scheduling import create_harness

ATTEMPT_NUMBER, WORKER_COUNT = 4, 6


def run_with_failure(monkeypatch, is_failing):
    """Return the requests of stage 1 in the attempt, and the run's strike counts."""
    execute_batch, requests, failed_engines = Engine.execute_batch, [], []

    def execute_or_fail(engine, batch):
        attempt = getattr(batch[0], "attempt", None)
        if attempt and attempt.number == ATTEMPT_NUMBER and engine.codecs.layout.stage_index:
            requests.extend(batch)
            if not failed_engines and is_failing(engine, batch[0]):
                failed_engines.append(engine)
            if engine in failed_engines and isinstance(batch[0], Backward | FetchUpload):
                raise RequestError("task_failed", "a test")
        return execute_batch(engine, batch)

    monkeypatch.setattr(Engine, "execute_batch", execute_or_fail)
    overrides = (
        *("model.hidden_size=128", "model.intermediate_size=352", "training.microbatch_count=24"),
        *("compression.weight_gradient=int1", "training.max_steps_in_flight=1"),
        "scheduling.participation=1",
    )
    with create_harness(WORKER_COUNT, *overrides) as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(1e6, 1e8, 0.002)
        harness.run_steps(ATTEMPT_NUMBER + 2)
    assert failed_engines and not harness.totals.refusal_causes
    return requests, harness.totals.strike_counts


def count_uploaded_microbatches(requests):
    return sum(len(item.microbatches) for item in requests if isinstance(item, Upload))


def is_fetch(engine, request):
    return isinstance(request, FetchUpload)


def test_auditor_supplies_the_upload_of_a_lost_worker(monkeypatch):
    requests, strike_counts = run_with_failure(monkeypatch, is_fetch)
    assert count_uploaded_microbatches(requests) == 24 and not strike_counts


def test_peers_repeat_an_upload_that_no_auditor_holds(monkeypatch):
    monkeypatch.setattr(AuditedUploads, "add_upload", lambda *arguments: None)
    requests, strike_counts = run_with_failure(monkeypatch, is_fetch)
    assert count_uploaded_microbatches(requests) > 24 and not strike_counts


def test_p1_wrong_bytes_of_an_auditor_give_it_a_strike_and_are_not_used(monkeypatch):
    def send_zeros(uploads, request, checks_digest):
        if request.attempt.number != ATTEMPT_NUMBER:
            return fetch_upload(uploads, request, checks_digest)
        if size := len(fetch_upload(uploads, request, False).payload):
            senders.add(uploads)
        return WeightGradient(memoryview(bytes(size)))

    fetch_upload, senders = AuditedUploads.fetch_upload, set()
    monkeypatch.setattr(AuditedUploads, "fetch_upload", send_zeros)
    requests, strike_counts = run_with_failure(monkeypatch, is_fetch)
    assert count_uploaded_microbatches(requests) > 24
    assert len(senders) >= 2 and strike_counts == {1: len(senders)}


def test_p1_wrong_bytes_of_an_auditor_are_reported_in_each_attempt(monkeypatch):
    """Auditors also supply parts of other uploads. One strike can cover several attempts."""

    def send_zeros(uploads, request, checks_digest):
        if size := len(fetch_upload(uploads, request, False).payload):
            senders[request.attempt.number].add(uploads)
        return WeightGradient(memoryview(bytes(size)))

    def record_strike(strikes, worker_id, origin, *arguments):
        blamed_ids[origin.attempt.number].add(worker_id)
        add_strike(strikes, worker_id, origin, *arguments)

    fetch_upload, senders = AuditedUploads.fetch_upload, defaultdict(set)
    add_strike, blamed_ids = StageStrikes.add_strike, defaultdict(set)
    monkeypatch.setattr(AuditedUploads, "fetch_upload", send_zeros)
    monkeypatch.setattr(StageStrikes, "add_strike", record_strike)
    requests, strike_counts = run_with_failure(monkeypatch, is_fetch)
    assert count_uploaded_microbatches(requests) > 24
    assert all(len(blamed_ids[number]) == len(senders[number]) for number in senders | blamed_ids)
    assert strike_counts[1] == len(set().union(*senders.values())) >= 2


@pytest.mark.parametrize("finished_count", [1, 2])
def test_finished_microbatches_of_a_lost_worker_join_the_other_uploads(monkeypatch, finished_count):
    def is_late_backward(engine, request):
        attempt = engine._attempts.get(request.attempt)
        return isinstance(request, Backward) and len(attempt._output_gradients) >= finished_count

    requests, strike_counts = run_with_failure(monkeypatch, is_late_backward)
    assert sum(isinstance(item, Upload) for item in requests) == WORKER_COUNT - 1
    assert count_uploaded_microbatches(requests) == 24 and not strike_counts
