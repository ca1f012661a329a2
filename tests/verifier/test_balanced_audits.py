"""Reviews and parts of uploads move from slow workers to their peers. All times are virtual."""

import asyncio
import random
import statistics
from itertools import chain
from unittest import mock

import pytest

from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Audit, FetchUpload, Operands, WeightGradient
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.transport.link import LinkProfile
from stagewise.verifier import upload_transfer
from stagewise.verifier.attempt import share_check
from stagewise.verifier.audits.audit import _Audit
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.scheduling.link import Queue
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind
from stagewise.verifier.upload_transfer import UploadTransfer
from stagewise.worker.uploads import AuditedUploads
from tests.testing.test_collusion import assert_no_damage, get_worker_ids
from tests.verifier.test_deadlines import lower_estimates
from tests.verifier.test_link import RecordedLink
from tests.verifier.test_pool import LARGE_MODEL, OpenPool
from tests.verifier.test_scheduling import create_harness, measure_commit_intervals
from tests.verifier.test_shared_uploads import OVERRIDES

ONE_STEP_IN_FLIGHT = "training.max_steps_in_flight=1"
AUDIT_COST = RequestCost(RequestKind.AUDIT)


@pytest.fixture
def moves(monkeypatch):
    """The worker IDs of the source and the target of each move."""
    move_reviews, recorded = _Audit._move_reviews, []

    def record_move(audit, request, target):
        recorded.append((request.link.worker_id, target.worker_id))
        move_reviews(audit, request, target)

    monkeypatch.setattr(_Audit, "_move_reviews", record_move)
    return recorded


@pytest.fixture
def review_counts(monkeypatch):
    """The number of reviews of each confirmed claim of a share."""
    conclude_vote, recorded = Auditors.conclude_vote, []

    def record_count(auditors, claim, name, vote):
        conclude_vote(auditors, claim, name, vote)
        if claim.is_confirmed and vote.auditor_count >= 10:
            recorded.append(len(claim.reviews.keys() - {claim.worker_id}))

    monkeypatch.setattr(Auditors, "conclude_vote", record_count)
    return recorded


@pytest.fixture
def late_ids(monkeypatch):
    """The workers that have missed a deadline, and so lose their shares."""
    deactivate_link, recorded = WorkerPool.deactivate_link, []

    def record_worker(pool, link):
        recorded.extend([link.worker_id] * link.is_open)
        deactivate_link(pool, link)

    monkeypatch.setattr(WorkerPool, "deactivate_link", record_worker)
    return recorded


def delay_audits(harness, workers, seconds):
    for worker in workers:

        def delay_reply(request, name=worker.record.name):
            if isinstance(request, Audit):
                harness.cluster._network.delay_uplink(name, seconds)

        worker.link.on_request = delay_reply


def measure_uneven_downlinks():
    with create_harness(24, ONE_STEP_IN_FLIGHT, "training.microbatch_count=64") as harness:
        for slot, worker in enumerate(harness.cluster.list_workers(0)):
            worker.link.profile = LinkProfile(1e7, 3e5 * 0.9**slot, 0.002)
        harness.run_steps(3)
        return sum(measure_commit_intervals(harness, lambda count: count == 3))


def test_reviews_move_to_the_downlinks_that_answer_first(monkeypatch, review_counts):
    balanced_seconds = measure_uneven_downlinks()
    assert min(review_counts) == 10
    monkeypatch.setattr(Auditors, "can_replace_auditors", lambda auditors, vote: False)
    assert balanced_seconds < 0.85 * measure_uneven_downlinks()


@pytest.mark.parametrize(
    ("worker_count", "auditor_count"), [(14, 4), (33, 10)], ids=["four_auditors", "large_stage"]
)
def test_secretly_drawn_auditor_is_not_replaced(moves, worker_count, auditor_count):
    overrides = ONE_STEP_IN_FLIGHT, f"verification.auditor_count={auditor_count}"
    with create_harness(worker_count, *overrides) as harness:
        harness.run_steps(3)
        delay_audits(harness, harness.cluster.list_workers(0)[-4:], 0.2)
        harness.run_steps(5)
    assert not moves


def test_p6_hostile_third_that_attracts_reviews_commits_no_forgery(moves, review_counts):
    with create_harness(30, ONE_STEP_IN_FLIGHT) as harness:
        harness.run_steps(3)
        harness.add_attacks(["drift,size=0.005,reviewer=confirm,stage=0,count=10"])
        workers = harness.cluster.list_workers(0)
        hostile_ids = get_worker_ids(harness, [item for item in workers if item.record.attack])
        delay_audits(harness, [item for item in workers if not item.record.attack], 0.1)
        for _ in range(4):
            harness.run_attempt()
        assert_no_damage(harness)
        assert harness.totals.strike_counts
    assert any(target in hostile_ids for _, target in moves) and min(review_counts) >= 10


def test_replaced_auditor_can_be_drawn_again(monkeypatch):
    """Otherwise colluders could attract the reviews, and then leave too few voters by silence."""
    move_reviews, are_excluded = _Audit._move_reviews, []

    def record_exclusion(audit, request, target):
        claim = audit._list_pending_claims(request)[-1]
        move_reviews(audit, request, target)
        are_excluded.append(request.link.worker_id in audit._collect_voter_ids(claim))

    monkeypatch.setattr(_Audit, "_move_reviews", record_exclusion)
    with create_harness(12, ONE_STEP_IN_FLIGHT) as harness:
        harness.run_steps(2)
        delay_audits(harness, harness.cluster.list_workers(0)[-1:], 0.2)
        harness.run_steps(4)
    assert are_excluded and not any(are_excluded)


@pytest.mark.parametrize("is_audited", [False, True], ids=["claimant", "auditor"])
def test_requested_parts_move_from_an_uplink_that_has_become_slow(late_ids, is_audited):
    with create_harness(6, *OVERRIDES) as harness:
        for stage_index in range(2):
            for slot, worker in enumerate(harness.cluster.list_workers(stage_index)):
                worker.link.profile = LinkProfile(1e6 if slot < 2 else 7e5, 1e8, 0.002)
        harness.run_steps(4)
        usual = measure_commit_intervals(harness, lambda count: count == 3)
        worker = harness.cluster.list_workers(1)[-1 if is_audited else 0]

        def lower_uplink(request):
            if isinstance(request, FetchUpload) and request.is_audited == is_audited:
                worker.link.profile = LinkProfile(5e4, 1e8, 0.002)

        worker.link.on_request = lower_uplink
        [seconds] = measure_commit_intervals(harness, lambda count: count == 1)
        assert worker.link.profile.uplink_bits_per_second == 5e4
    assert seconds < 3 * statistics.mean(usual) and not late_ids


def test_moved_part_can_take_the_next_one_from_the_queue(monkeypatch):
    """A request advances its link's queues, and an idle auditor then takes a queued part."""
    transfer = UploadTransfer.__new__(UploadTransfer)
    slow, fast = (mock.MagicMock(is_overdue=False, timing=mock.Mock(uplink=1)) for _ in range(2))
    slow.predict_wait_seconds.return_value, fast.predict_wait_seconds.return_value = 100, 0
    slow.count_queued_bytes.return_value = 0
    replies, moved_parts = [mock.Mock() for _ in range(3)], []

    def request_part(link, part):
        moved_parts.append(part)
        transfer._requests.pop(replies[1], None)

    transfer._requests = {reply: (slow, range(i, i + 1)) for i, reply in enumerate(replies)}
    transfer._tasks, transfer._list_senders = mock.Mock(), lambda: [slow, fast]
    transfer._predict_arrival = lambda link, size: link.predict_wait_seconds()
    transfer._request_part = request_part
    monkeypatch.setattr(upload_transfer, "is_restart_faster", lambda _, new, old: new < old)
    transfer._move_late_parts()
    assert moved_parts == [range(2, 3), range(1)]


def test_only_the_repeated_microbatch_of_a_share_is_audited_by_a_majority(monkeypatch):
    create_check, uploads = share_check.ShareCheck.__init__, []

    def mark_first_microbatch(check, auditors, inspection, link, upload):
        if len(upload.share) > 1 and harness.totals.step_count == 2:
            upload.share[0].may_have_late_reply = True
            uploads.append(upload)
        create_check(check, auditors, inspection, link, upload)

    monkeypatch.setattr(share_check.ShareCheck, "__init__", mark_first_microbatch)
    with create_harness(26, ONE_STEP_IN_FLIGHT, "training.microbatch_count=32") as harness:
        harness.run_steps(3)
    assert uploads
    for upload in uploads:
        repeated, *others = (work.results.values() for work in upload.share)
        assert all(len(result.list_supporter_ids()) >= 14 for result in repeated)
        assert {len(claim.reviews) for claim in chain([upload], *others)} == {10}


def create_audits(attempt_number, count):
    attempt, operands = AttemptId(1, attempt_number, 0), Operands([], [], None)
    return [Audit(attempt, "new", operands, index) for index in range(count)]


def test_audit_of_an_earlier_attempt_overtakes_all_but_the_open_sum():
    async def check_order():
        link = RecordedLink()
        begun, queued, earlier = create_audits(2, 3), create_audits(3, 3), create_audits(1, 3)
        link.send_bulk([*begun, *queued, *earlier], Queue.AUDITS)
        await link.answer_requests()
        assert link.sent_messages == [*begun, *earlier, *queued]

    asyncio.run(check_order())


@pytest.mark.parametrize(
    ("queued_count", "last_admitted_attempt", "expected_count"),
    [(8, 2, 1), (200, 2, 7), (8, 1, 8)],
    ids=["short_queue", "long_queue", "no_hand_offs"],
)
def test_audits_wait_at_the_device_unless_hand_offs_matter_more(
    queued_count, last_admitted_attempt, expected_count
):
    async def count_sent_audits():
        link = RecordedLink()
        link.timing._typical.pass_seconds = 1.0
        link.last_admitted_attempt = last_admitted_attempt
        link.send_bulk(create_audits(1, queued_count), Queue.AUDITS, AUDIT_COST)
        link._advance_queues()
        return len(link.sent_messages)

    assert run_in_virtual_time(count_sent_audits()) == expected_count


def test_withheld_upload_is_not_fetched_from_a_slow_auditor(monkeypatch):
    """Worker 1 has failed to send its upload. Its auditor needs days, and eight peers minutes."""
    pool = OpenPool(worker_count=10, model=LARGE_MODEL)
    auditor, codec = pool.links[0], max(pool.upload_sizes, key=pool.upload_sizes.get)
    lower_estimates(auditor)
    auditor.timing.planned_speed = auditor.timing.speed

    def create_transfer(tasks, source, claim):
        seconds = pool.upload_sizes[codec] / source.timing.uplink
        return mock.Mock(fetch_payload=lambda: asyncio.sleep(seconds, result=True))

    async def measure_fetch_seconds():
        audits = mock.Mock(collect_excluded_ids=set, needs_quorum=lambda upload: False)
        audits.tasks = mock.Mock(pool=pool, host=mock.Mock(random=random.Random(0)))
        upload = mock.Mock(is_confirmed=True, share=[], list_supporter_ids=lambda: [1, 0])
        upload.upload_format.codec = codec
        check = share_check.ShareCheck(audits, mock.Mock(), pool.links[1], upload)
        await check._fetch_from_one_worker(mock.AsyncMock(has_source_failed=True))
        return asyncio.get_running_loop().time()

    monkeypatch.setattr(share_check, "start_audit", mock.Mock())
    monkeypatch.setattr(share_check, "UploadTransfer", create_transfer)
    assert run_in_virtual_time(measure_fetch_seconds()) < 3600


def test_auditor_releases_last_the_upload_that_it_is_sending():
    uploads, attempt = AuditedUploads(max_size=8), AttemptId(1, 0, 0)
    for seed in range(4):
        uploads.add_upload(attempt, seed, WeightGradient(memoryview(b"abcd")))
        part = uploads.fetch_upload(FetchUpload(attempt, 0, 3, 1, True), False)
        assert bytes(part.payload) == b"d"
