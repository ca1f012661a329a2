"""The transfers of a large stage, with thresholds so low that a small stage takes their paths."""

from collections import defaultdict
from itertools import pairwise

from stagewise.protocol.worker import Audit, DeltaPart, FetchUpload, WeightsChunk
from stagewise.transport.link import LinkProfile
from stagewise.verifier import tasks
from stagewise.verifier.scheduling import replica_feed
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.replica_download import ReplicaDownload
from stagewise.verifier.scheduling.timing import LinkTiming
from tests.verifier.test_scheduling import create_harness


def test_download_is_not_released_as_an_abandoned_snapshot(monkeypatch):
    read_range, is_read = ReplicaDownload.read_range, []

    async def record_read(download, offset, size):
        is_read.append((data := await read_range(download, offset, size)) is not None)
        return data

    monkeypatch.setattr(ReplicaDownload, "read_range", record_read)
    monkeypatch.setattr(replica_feed, "MIN_LARGE_REPLICA_BYTES", 0)
    monkeypatch.setattr(replica_feed, "CHUNK_SIZE", 16)  # The download takes about 5 s.
    with create_harness(2) as harness:
        harness.run_steps(1)
        assert is_read and is_read.count(False) == 0
        assert harness.totals.step_count == 1


def is_continuation(message):
    if isinstance(message, DeltaPart | FetchUpload):
        return message.offset > 0
    return isinstance(message, Audit) and bool(message.summed_count)


def test_parts_of_audits_deltas_and_uploads_share_a_link(monkeypatch):
    finish_request, messages, errors = WorkerLink._finish_request, defaultdict(list), []

    def record_reply(link, request, call):
        messages[link].append(request.message)
        errors.extend(filter(None, [call.exception()]))
        finish_request(link, request, call)

    monkeypatch.setattr(WorkerLink, "_finish_request", record_reply)
    monkeypatch.setattr(LinkTiming, "compute_slice_size", lambda timing, rate: 16)
    monkeypatch.setattr(tasks, "MAX_BULK_TOKEN_COUNT", 0)
    overrides = ("training.overlap_ramp_steps=0", "compression.weight_gradient=int1")
    with create_harness(5, *overrides) as harness:
        harness.run_steps(8)
        state = harness.totals.state
        assert not errors
        assert [step.admitted_count for step in state.recent_steps] == [16] * 8
        assert not (state.refusal_count or state.evictions)
        assert sum(state.audited_microbatch_counts.values()) >= 2 * 8 * 16
    interleavings = {
        (type(earlier), type(later))
        for items in messages.values()
        for earlier, later in pairwise(filter(is_continuation, items))
    }
    assert len(interleavings) == 3 * 3


def test_refusals_do_not_restart_a_large_download(monkeypatch):
    monkeypatch.setattr(replica_feed, "MIN_LARGE_REPLICA_BYTES", 0)
    monkeypatch.setattr(replica_feed, "CHUNK_SIZE", 256)
    offsets = []

    def record_offset(request):
        if isinstance(request, WeightsChunk):
            offsets.append(request.offset)

    with create_harness(2, "compression.weights=int2") as harness:
        harness.run_steps(3)
        harness.add_attacks(["zeros,stage=0,count=2,target=activation,reviewer=confirm"])
        harness.cluster.add_worker(1)
        link = harness.cluster.workers[-1].link
        link.profile, link.on_request = LinkProfile(1e9, 2e3, 0.02), record_offset
        while offsets.count(0) < 2 and harness.totals.attempt_count < 80:
            harness.run_attempt()
    assert offsets.count(0) == 1
