"""Each test plants one bug, and requires that an ordinary seed reports the matching violation."""

import asyncio
import copy
import random
import re
from unittest import mock

import pytest
from msgspec.structs import replace

from stagewise.coordinator import health, leader
from stagewise.coordinator.placement import PlacementPlan
from stagewise.detection.gross.uploads import UploadTest
from stagewise.detection.votes import Decision, Vote
from stagewise.detection.worker_record import WorkerRecord
from stagewise.model.executor import StageExecutor
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import Commit, Evidence
from stagewise.protocol.storage import AppendEntries, AppendResult
from stagewise.protocol.trusted import Direction, Prepare
from stagewise.storage.blobs import BlobStore
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.mirror import STALE_EPOCH_CODE, LedgerMirror
from stagewise.storage.quorum import Quorum
from stagewise.testing.simulator.disk import FakeDisk
from stagewise.testing.simulator.loop import get_current_process
from stagewise.testing.simulator.scenario import create_scenario
from stagewise.testing.simulator.simulation import Simulation, run_seed
from stagewise.testing.simulator.world import ViolationError
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.open_attempt import OpenAttempt
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.attempt.share_check import ShareCheck, Verdict
from stagewise.verifier.attempt.uploads import Uploads
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.audits.gross_results import examine_upload
from stagewise.verifier.audits.probes import Probes
from stagewise.verifier.durability import StageStorage
from stagewise.verifier.node import Verifier
from stagewise.verifier.scheduling.strikes import StageStrikes
from stagewise.verifier.scheduling.timing import LinkTiming
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.upload_transfer import UploadTransfer
from stagewise.verifier.work_items import list_observations
from stagewise.worker.joining import Joiner
from tests.simulator.attacks import force_attack
from tests.testing.harness_runs import disable_final_strikes

pytestmark = pytest.mark.usefixtures("single_thread")

MAX_SEED_COUNT = 100


async def return_nothing(*arguments):
    return None


def skip_file_fsync(monkeypatch):
    monkeypatch.setattr(FakeDisk, "sync_directory", lambda disk, directory: None)


def skip_ledger_fsync(monkeypatch):
    monkeypatch.setattr(FakeDisk, "sync_log", lambda disk: None)


def skip_backup(monkeypatch):
    monkeypatch.setattr(BlobStore, "_send_to_backup", return_nothing)


def prepare_on_an_outdated_state(monkeypatch):
    """The previous commit reaches the verifier while it runs the optimizer."""
    store_step = StageStorage.store_step
    run_phase, handle_request = Verifier._run_phase, LedgerMirror.handle_request

    async def delay_first_mirror(mirror, message):
        await asyncio.sleep(0.2 if get_current_process().name == "verifier-0" else 0)
        return await handle_request(mirror, message)

    async def store_late(*arguments):
        await asyncio.sleep(0.5)
        return await store_step(*arguments)

    def run_without_waiting(verifier, request):
        is_prepare = isinstance(request, Prepare)
        return run_phase(verifier, replace(request, ledger_length=0) if is_prepare else request)

    monkeypatch.setattr(LedgerMirror, "handle_request", delay_first_mirror)
    monkeypatch.setattr(StageStorage, "store_step", store_late)
    monkeypatch.setattr(Verifier, "_run_phase", run_without_waiting)


def forget_evictions(monkeypatch):
    apply_record = LedgerState.apply

    def apply_and_forget(state, record, entry_hash=""):
        apply_record(state, record, entry_hash)
        if isinstance(record, Commit):
            while state.evictions:
                worker = state.workers[state.evictions.popitem()[0]]
                state.eligible_worker_ids[worker.stage_index].add(worker.worker_id)

    monkeypatch.setattr(LedgerState, "apply", apply_and_forget)


def keep_uploads_of_dropped_microbatches(monkeypatch):
    compute_sums, apply_verdict, first_uploads = Reduction._compute_sums, Uploads._apply_verdict, {}

    def apply_and_remember(uploads, entry, verdict):
        if verdict is Verdict.ACCEPT:
            first_uploads.setdefault((uploads, entry.check.link), copy.copy(entry.check.upload))
        return apply_verdict(uploads, entry, verdict)

    def sum_first_uploads(reduction):
        for check in reduction.uploads.list_accepted():
            first = first_uploads[reduction.uploads, check.link]
            check.upload.payload, check.upload.upload_format = first.payload, first.upload_format
        return compute_sums(reduction)

    monkeypatch.setattr(Uploads, "_apply_verdict", apply_and_remember)
    monkeypatch.setattr(Reduction, "_compute_sums", sum_first_uploads)


def acknowledge_stale_leaders(monkeypatch):
    handle_message = LedgerMirror.handle_request

    async def handle_without_fencing(mirror, message):
        try:
            return await handle_message(mirror, message)
        except RequestError as error:
            if error.code != STALE_EPOCH_CODE or not isinstance(message, AppendEntries):
                raise
            length = message.start + len(message.entries)
            return AppendResult(length, mirror._incarnation, is_voter=True, is_current=True)

    monkeypatch.setattr(LedgerMirror, "handle_request", handle_without_fencing)


def count_empty_mirrors_in_elections(monkeypatch):
    def has_majority(quorum, replies):
        return len(replies) >= quorum.majority

    monkeypatch.setattr(Quorum, "is_sufficient", has_majority)
    monkeypatch.setattr(Quorum, "is_certain", has_majority)


def accept_refuted_uploads(monkeypatch):
    force_attack(monkeypatch, "noise,target=weight_gradient")
    disable_final_strikes(monkeypatch)
    decide_verdict = ShareCheck._decide_verdict

    def accept_upload(check):
        verdict = decide_verdict(check)
        return Verdict.ACCEPT if verdict is Verdict.REDO_UPLOAD and check._has_payload else verdict

    monkeypatch.setattr(Auditors, "is_outvoted", lambda *arguments: False)
    monkeypatch.setattr(ShareCheck, "_decide_verdict", accept_upload)


def skip_audits(monkeypatch):
    monkeypatch.setattr(Auditors, "count_routine_auditors", lambda auditors: 0)
    monkeypatch.setattr(Reduction, "_request_missing_audits", lambda *arguments: False)


def ignore_lost_disputes(monkeypatch, attack="stale,target=loss"):
    force_attack(monkeypatch, attack)
    monkeypatch.setattr(Inspection, "flag_results", lambda *arguments: None)
    monkeypatch.setattr(Inspection, "_evaluate_checksum", lambda *arguments: None)
    monkeypatch.setattr(Vote, "decide_claim", lambda vote: Decision(is_confirmed=True))


def ignore_one_changed_bit(monkeypatch):
    ignore_lost_disputes(monkeypatch, "changed_bit,target=input_gradient,bit=0")


def trust_the_digest_of_an_upload(monkeypatch):
    force_attack(monkeypatch, "changed_bit,target=weight_gradient,bit=0,sends_true_digests=true")

    async def accept_first_part(transfer):
        return len(transfer._claim.payload) == transfer._size

    monkeypatch.setattr(UploadTransfer, "fetch_payload", accept_first_part)


def trust_the_parts_of_an_upload(monkeypatch):
    force_attack(monkeypatch, "changed_bit,target=weight_gradient,bit=0,sends_true_digests=true")
    monkeypatch.setattr(LinkTiming, "compute_slice_size", lambda timing, rate: 4096)
    monkeypatch.setattr("stagewise.verifier.upload_transfer.compute_digest", lambda _: mock.ANY)


def restart_without_baselines(monkeypatch):
    monkeypatch.setattr(StageStorage, "load_detector", return_nothing)


def evict_on_timeouts(monkeypatch):
    request_upload = StageTasks.request_upload

    async def request_or_strike(tasks, work_items, *arguments):
        if (upload := await request_upload(tasks, work_items, *arguments)) is None:
            record = WorkerRecord((0,), Evidence("audit", 0, 0, 10, 4, "a timeout"))
            tasks.pool.detector.state.records[work_items[0].link.worker_id] = record
        return upload

    monkeypatch.setattr(StageTasks, "request_upload", request_or_strike)


def evict_for_true_uploads(monkeypatch):
    """Honest workers withhold their uploads, so only the attacker is evicted. It alters nothing."""
    force_attack(monkeypatch, "noise,target=weight_gradient,probability=0")
    verify_upload = ShareCheck.verify_upload

    async def examine_and_verify(check):
        examine_upload(check._tasks, check.upload)
        return await verify_upload(check)

    monkeypatch.setattr(UploadTest, "is_gross", lambda *arguments: True)
    monkeypatch.setattr(ShareCheck, "verify_upload", examine_and_verify)


def skip_probes(monkeypatch):
    """An unverified attacker then sends nothing, and its attempts count all the same."""
    force_attack(monkeypatch, "zeros,target=weight_gradient")
    disable_final_strikes(monkeypatch)
    monkeypatch.setattr(Probes, "_test_worker", return_nothing)


def announce_pending_strikes(monkeypatch):
    force_attack(monkeypatch, "zeros,target=weight_gradient")
    disable_final_strikes(monkeypatch)
    add_strike = StageStrikes.add_strike

    def add_and_announce(strikes, worker_id, *arguments):
        """A later strike can have the text of the first, which is in the ledger."""
        has_strike = (
            strikes._detector.count_strikes(worker_id) and worker_id not in strikes._pending_ids
        )
        add_strike(strikes, worker_id, *arguments)
        if has_strike and (link := strikes._links.get(worker_id)):
            with mock.patch.object(strikes, "_pending_ids", set()):
                strikes.notify_worker(link)

    monkeypatch.setattr(StageStrikes, "add_strike", add_and_announce)


def learn_from_violations(monkeypatch):
    force_attack(monkeypatch, "zeros,target=input_gradient")

    def learn_from_all(attempt, clean):
        work_items = [work for work in attempt.shares.work_items.values() if len(work.results) == 2]
        observations = [list_observations(work_items, direction) for direction in Direction]
        if work_items:
            attempt.tasks.pool.detector.end_attempt(attempt.inspection.inspector, *observations)

    monkeypatch.setattr(OpenAttempt, "update_baselines", learn_from_all)


def scale_every_weight_gradient(monkeypatch):
    compute = StageExecutor.compute_weight_gradient
    monkeypatch.setattr(
        StageExecutor, "compute_weight_gradient", lambda *arguments: 1.1 * compute(*arguments)
    )


def scale_gradient_of_one_gain(monkeypatch):
    """It changes the stage's gradient by less than 0.1%."""
    compute = StageExecutor.compute_weight_gradient

    def compute_and_scale(executor, *arguments):
        gradient = compute(executor, *arguments)
        if executor.layout.is_first:
            executor.layout.split(gradient)["model.layers.0.input_layernorm.weight"].mul_(1.005)
        return gradient

    monkeypatch.setattr(StageExecutor, "compute_weight_gradient", compute_and_scale)


def disable_failover(monkeypatch):
    place_stages = leader.place_stages

    def keep_placements(current, *arguments):
        return PlacementPlan(current, {}) if current else place_stages(current, *arguments)

    monkeypatch.setattr(leader, "place_stages", keep_placements)


def ignore_failed_links(monkeypatch):
    monkeypatch.setattr(health, "choose_excluded_verifiers", lambda *arguments: {})


@pytest.mark.parametrize(
    ("plant_bug", "expected"),
    [
        (skip_file_fsync, "P2: blob .* is durable only on"),
        (skip_ledger_fsync, "P2: the last reported record is durable only on"),
        (skip_backup, "P2: blob .* is durable only on"),
        (prepare_on_an_outdated_state, "P2: the files of stage . cannot be replayed"),
        (forget_evictions, "P3: the evicted worker"),
        (keep_uploads_of_dropped_microbatches, "P1: .* the change of first_moment"),
        (accept_refuted_uploads, "P1: .* no honest upload"),
        (skip_audits, "P1: no peer repeated"),
        (ignore_lost_disputes, "P1: .* has no honest forward pass"),
        (ignore_one_changed_bit, "P1: .* has no honest backward pass"),
        (trust_the_digest_of_an_upload, "P1: .* no honest upload"),
        (trust_the_parts_of_an_upload, "P1: .* no honest upload"),
        (restart_without_baselines, "P8: .* without state"),
        (evict_on_timeouts, "P[59]: .* only honest results"),
        (evict_for_true_uploads, "P7: .* only honest results, and got a strike: its weight"),
        (skip_probes, "P4: .* remained for"),
        (announce_pending_strikes, "P8: .* not durable"),
        (learn_from_violations, "P8: a violation enters"),
        (scale_every_weight_gradient, "P1: .* differs from autograd's"),
        (scale_gradient_of_one_gain, "P1: .*input_layernorm.* differs from autograd's"),
        (disable_failover, "progress: expected that .* steps are committed"),
        (ignore_failed_links, "progress: expected that .* steps are committed"),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_planted_bug_is_caught(monkeypatch, plant_bug, expected):
    plant_bug(monkeypatch)
    other_violations = []
    for seed in range(MAX_SEED_COUNT):
        try:
            run_seed(seed)
        except ViolationError as violation:
            if re.search(f"^{expected}", str(violation), re.MULTILINE):
                return
            other_violations.append(f"seed {seed}: {violation}")
    pytest.fail(f"no seed reports {expected!r}; other violations: {other_violations}")


class RestartSimulation(Simulation):
    """Restarts all trusted nodes at once."""

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        for heal in list(map(self.injector.cut_power, self.cluster.trusted_machines)):
            heal()
        await self.require_commits(2)


def test_workers_that_discard_their_receipts_are_caught(monkeypatch):
    configs = (create_scenario(random.Random(seed)).config for seed in range(MAX_SEED_COUNT))
    seed = next(seed for seed, config in enumerate(configs) if not config.cluster.etcd_endpoints)
    RestartSimulation(seed).run()
    monkeypatch.setattr(Joiner, "set_receipt", lambda joiner, content: None)
    with pytest.raises(ViolationError, match="have presented a receipt"):
        RestartSimulation(seed).run()


class DeposedLeaderSimulation(Simulation):
    """Pauses the leader just before it commits, and resumes it after its successor's commit."""

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        [machine] = [
            item for item in self.cluster.coordinators if item.name == self.timeline.leader
        ]
        prepared_names, heals = [], []

        def pause_after_last_prepare(process, label):
            if label == "Prepared" and not heals:
                prepared_names.append(process.name)
                if len(prepared_names) == len(self.cluster.stage_workers):
                    heals.append(self.injector.pause_process(machine))

        self.world.on_effect = pause_after_last_prepare
        await self.require_commits(1)
        heals[0]()
        await asyncio.sleep(1)


def test_commit_of_a_stale_leader_is_caught(monkeypatch):
    def has_standby_without_etcd(seed):
        scenario = create_scenario(random.Random(seed))
        cluster = scenario.config.cluster
        return len(cluster.coordinators) > 1 and not cluster.etcd_endpoints and not scenario.attacks

    seed = next(filter(has_standby_without_etcd, range(MAX_SEED_COUNT)))
    DeposedLeaderSimulation(seed).run()
    acknowledge_stale_leaders(monkeypatch)
    with pytest.raises(ViolationError, match=r"P2: Commit .* contradicts the reported ledger"):
        DeposedLeaderSimulation(seed).run()


class SwappedQuorumSimulation(Simulation):
    """Runs only the episode that tests which mirrors an election may rely on."""

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        self.injector.save_images()
        await self.swap_quorum()
        await self.require_commits(1)


def test_vote_of_a_mirror_that_lost_its_disk_is_caught(monkeypatch):
    count_empty_mirrors_in_elections(monkeypatch)
    with pytest.raises(ViolationError, match=r"two copies of the ledger differ|^P[26]"):
        for seed in range(MAX_SEED_COUNT):
            SwappedQuorumSimulation(seed).run()
