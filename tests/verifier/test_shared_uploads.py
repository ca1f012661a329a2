"""Auditors with idle uplinks send parts of the uploads. All times are virtual."""

import collections
import statistics

import pytest

from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import FetchUpload, Upload, WeightGradient
from stagewise.testing.simulator.loop import get_current_process
from stagewise.transport.link import LinkProfile
from stagewise.verifier.upload_transfer import UploadTransfer
from stagewise.worker.engine import Engine
from tests.verifier.test_scheduling import create_harness, measure_commit_intervals

FIRST_ATTEMPT_NUMBER, ATTEMPT_COUNT, MICROBATCH_COUNT = 4, 3, 8
OVERRIDES = (
    *("model.hidden_size=128", "model.intermediate_size=352", "compression.weight_gradient=int3"),
    *("training.max_steps_in_flight=1", f"training.microbatch_count={MICROBATCH_COUNT}"),
    "scheduling.participation=0.3",
)


class SharedRun:
    """Two of each stage's six workers contribute. `alter_part` replaces the replies of stage 1."""

    def __init__(self, monkeypatch, alter_part=lambda request, reply: reply):
        execute_batch = Engine.execute_batch
        self.byte_counts = collections.Counter()
        """By whether an auditor has sent them."""
        self.uploaded_count, self.altering_names = 0, set()

        def execute_and_record(engine, batch):
            replies, request = execute_batch(engine, batch), batch[0]
            if not (isinstance(request, Upload | FetchUpload) and engine.codecs.layout.stage_index):
                return replies
            if request.attempt.number - FIRST_ATTEMPT_NUMBER not in range(ATTEMPT_COUNT):
                return replies
            if isinstance(request, Upload):
                self.uploaded_count += len(request.microbatches) * bool(request.max_size)
                return replies
            self.byte_counts[request.is_audited] += len(replies[0].payload)
            if (reply := alter_part(request, replies[0])) is not replies[0]:
                self.altering_names.add(get_current_process().name)
            return [reply]

        monkeypatch.setattr(Engine, "execute_batch", execute_and_record)
        with create_harness(6, *OVERRIDES) as harness:
            for stage_index in range(2):
                for slot, worker in enumerate(harness.cluster.list_workers(stage_index)):
                    worker.link.profile = LinkProfile(1e6 if slot < 2 else 7e5, 1e8, 0.002)
            harness.run_steps(FIRST_ATTEMPT_NUMBER)
            self.seconds = sum(measure_commit_intervals(harness, lambda n: n == ATTEMPT_COUNT))
            harness.run_steps(1)
            self.strike_counts = harness.totals.strike_counts
            state = harness.totals.state
            self.struck_names = {state.workers[key].invitation_id for key in state.worker_records}


def create_single_fault(is_audited, create_reply):
    is_pending = True

    def alter_part(request, reply):
        nonlocal is_pending
        if not (is_pending and request.is_audited == is_audited):
            return reply
        is_pending = False
        return create_reply(reply)

    return alter_part


def test_idle_auditors_shorten_the_uploads_and_send_no_byte_twice(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(UploadTransfer, "add_auditor", lambda transfer, link: None)
        alone = SharedRun(patch)
    shared = SharedRun(monkeypatch)
    assert (
        alone.byte_counts[True] == 0 and shared.byte_counts[True] > shared.byte_counts.total() / 3
    )
    assert shared.byte_counts.total() == alone.byte_counts.total()
    assert shared.seconds < 0.75 * alone.seconds and not shared.strike_counts


@pytest.mark.parametrize("is_audited", [False, True])
def test_p1_wrong_part_gives_only_its_sender_a_strike(monkeypatch, is_audited):
    def send_zeros(reply):
        return WeightGradient(memoryview(bytes(len(reply.payload))))

    run = SharedRun(monkeypatch, create_single_fault(is_audited, send_zeros))
    assert len(run.altering_names) == 1 and run.struck_names == run.altering_names
    assert run.strike_counts == {1: 1}


def raise_task_error(reply):
    raise RequestError("task_failed", "a test")


@pytest.mark.parametrize(
    ("is_audited", "create_reply"),
    [
        (True, lambda reply: WeightGradient(memoryview(b""))),
        (True, raise_task_error),
        (False, raise_task_error),
    ],
    ids=["auditor_has_released_it", "auditor_fails", "claimant_fails"],
)
def test_missing_part_is_sent_by_another_worker(monkeypatch, is_audited, create_reply):
    run = SharedRun(monkeypatch, create_single_fault(is_audited, create_reply))
    assert run.uploaded_count == ATTEMPT_COUNT * MICROBATCH_COUNT and not run.strike_counts


def test_p9_auditor_that_delays_only_its_parts_takes_at_most_a_fifth_of_the_goodput():
    """Each delay of one worker in ten is within the deadline that its earlier ones extended."""

    def delay_parts(worker):
        def delay_reply(request):
            if isinstance(request, FetchUpload) and request.is_audited:
                harness.cluster._network.delay_uplink(worker.record.name, 0.12)

        worker.link.on_request = delay_reply

    with create_harness(10, *OVERRIDES[:2], "training.max_steps_in_flight=1") as harness:
        for stage_index in range(2):
            for slot, worker in enumerate(harness.cluster.list_workers(stage_index)):
                worker.link.profile = LinkProfile(1e6 * 0.9**slot, 8e6, 0.02)
        harness.run_steps(4)
        clean_intervals = measure_commit_intervals(harness, lambda count: count == 6)
        for stage_index in range(2):
            delay_parts(harness.cluster.list_workers(stage_index)[8])
        intervals = measure_commit_intervals(harness, lambda count: count == 16)
    assert statistics.mean(clean_intervals) >= 0.8 * statistics.mean(intervals[6:])
