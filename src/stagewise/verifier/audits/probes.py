"""Tests the workers without admitted work on one random microbatch.

A quorum computes the probe's digests when it is created. Its verdict therefore needs no old weights
on any peer, however late or far behind the tested worker is.
"""

import asyncio
import contextlib
import functools
from collections import deque
from collections.abc import Container, Coroutine, Iterator
from typing import Any, NamedTuple

from stagewise.codecs.stage import StageCodecs
from stagewise.detection.worker_record import WorkerRecord
from stagewise.detection.worker_states import (
    Origin,
    Outcome,
    State,
    can_give_strike,
    has_recent_strike,
)
from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import UploadFormat
from stagewise.transport.host import Host
from stagewise.verifier.audits.audit import run_separate_audit
from stagewise.verifier.audits.auditors import NO_CLAIMANT_ID
from stagewise.verifier.audits.late_replies import audit_late_reply
from stagewise.verifier.audits.random_operands import draw_operands
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.tasks import LateReply, StageTasks
from stagewise.verifier.upload_transfer import UploadTransfer
from stagewise.verifier.work_items import Claim, Result, Review, UploadClaim, WorkItem

PROBE_INTERVAL_ATTEMPTS = 8
"""Between a worker's periodic probes, for each attempt that the last one took."""
MAX_LAG_ATTEMPTS = 2
"""If the probe after a strike takes longer, one step waits for it."""
MAX_PROBE_COUNT = 32
"""The stored ones, for workers that lag behind the weights."""


class _Attempt(NamedTuple):
    id: AttemptId
    oldest_number: int
    replica_hash: str
    selected_links: Container[WorkerLink]


class _Reference(NamedTuple):
    upload: UploadClaim
    """With its share, it has the operands and the quorum's reviews."""
    collection: asyncio.Task[None]


class _Probe(NamedTuple):
    attempt: _Attempt
    digest_reference: _Reference
    payload_reference: _Reference | None
    """With other operands and the smallest codec. Only a worker on probation needs it."""
    passed_ids: set[int]
    """Each of them could pass again by repeating its result."""


class Probes:
    """The probes of one stage. They may outlast their attempts."""

    def __init__(self, host: Host, codecs: StageCodecs, pool: WorkerPool) -> None:
        self._host = host
        self._codecs = codecs
        self._pool = pool
        self._attempt: _Attempt | None = None
        self._probes = deque[_Probe](maxlen=MAX_PROBE_COUNT)
        """Newest first."""
        self._last_attempt_numbers: dict[int, int] = {}
        """By worker ID, that of its last probe."""
        self._last_strike_counts: dict[int, int] = {}
        """By worker ID, the strikes that it knew of when its last probe began."""
        self._rest_ends: dict[int, int] = {}
        """By worker ID, the first attempt of its next periodic probe."""
        self._running_links: dict[WorkerLink, asyncio.Task[None]] = {}
        self._awaited_counts: dict[int, int] = {}
        """By worker ID, its number of strikes when a step last waited for its probe."""
        self._jobs: list[Coroutine[Any, Any, None]] = []
        self._has_changed = asyncio.Event()

    def begin_attempt(self, tasks: StageTasks) -> None:
        links = list(self._pool.selection.links.values())
        self._attempt = _Attempt(
            tasks.attempt, tasks.oldest_attempt_number, tasks.replica_hash, links
        )
        tasks.on_late_reply, tasks.start_background = self._add_late_reply, self._add_job
        for link in filter(self._is_exempt, self._pool.links.values()):
            self._pool.detector.apply_event(link.worker_id, Outcome.PASS)
        self.start_due_probes()

    def start_due_probes(self) -> None:
        self._has_changed.set()

    async def wait_for_late_probes(self, timeout_seconds: float) -> None:
        """Delay alone must not postpone an eviction. Each strike costs the run at most one wait."""
        late, number = [], self._pool.detector.attempt_number
        for link, task in self._running_links.items():
            worker_id, count = link.worker_id, self._last_strike_counts[link.worker_id]
            is_late = number > self._last_attempt_numbers[worker_id] + MAX_LAG_ATTEMPTS
            is_recent = self._pool.detector.has_recent_strike(worker_id)
            if is_late and is_recent and count > self._awaited_counts.get(worker_id, 0):
                self._awaited_counts[worker_id] = count
                late.append(task)
        if late:
            await asyncio.wait(late, timeout=timeout_seconds)

    def is_testing(self, link: WorkerLink) -> bool:
        """Return whether a probe is running, or the next one follows in the next attempt."""
        state = self._pool.detector.get_state(link.worker_id)
        return link in self._running_links or state in (State.UNVERIFIED, State.PROBATION)

    def needs_current_weights(self, link: WorkerLink) -> bool:
        """Return whether deltas would only delay the next verdict on a lagging worker."""
        pool, attempt = self._pool, self._attempt
        return (
            attempt is not None
            and pool.detector.get_state(link.worker_id) is State.UNVERIFIED
            and pool.detector.count_strikes(link.worker_id) > 0
            and self._find_probe(link) is not None
            # Otherwise no attempt opens before the worker has caught up.
            and len(pool.selection.links) > 0
            and len(pool.list_live_links(attempt.replica_hash)) > pool.quorum.required_count
        )

    async def run(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as group:
            while await self._has_changed.wait():
                self._has_changed.clear()
                while self._jobs:
                    group.create_task(_run_job(self._jobs.pop()))
                if (attempt := self._attempt) is None:
                    continue
                due = [link for link in self._pool.links.values() if self._is_due(link, attempt)]
                if due and self._needs_new_probe(due, attempt):
                    await self._create_probe(attempt, due, group)
                    self._has_changed.set()
                    continue
                for link in due:
                    if (probe := self._find_probe(link)) is not None:
                        self._last_attempt_numbers[link.worker_id] = attempt.id.number
                        self._last_strike_counts[link.worker_id] = link.known_strike_count
                        self._running_links[link] = group.create_task(
                            self._run_probe(link, probe, attempt)
                        )

    def _add_late_reply(self, late: LateReply) -> None:
        """A probe would wait behind all discarded tasks, so their results are the first test."""
        self._add_job(audit_late_reply(late))

    def _add_job(self, job: Coroutine[Any, Any, None]) -> None:
        self._jobs.append(job)
        self._has_changed.set()

    def _is_exempt(self, link: WorkerLink) -> bool:
        """Return whether each step needs the worker's audits, and a probe would delay them."""
        pool, seconds = self._pool, 2 * self._codecs.hand_off_size / link.timing.downlink
        return (
            seconds > pool.config.scheduling.task_timeout_seconds
            and len(pool.links) <= pool.quorum.required_count
            and not pool.detector.count_strikes(link.worker_id)
        )

    def _is_due(self, link: WorkerLink, attempt: _Attempt) -> bool:
        detector, number = self._pool.detector, attempt.id.number
        last_number = self._last_attempt_numbers.get(link.worker_id, -1)
        if link in self._running_links or link in attempt.selected_links or number == last_number:
            return False
        if link.is_draining or not (link.is_measured and link.replica_hashes):
            return False
        is_postponed = link.is_overdue and not detector.has_recent_strike(link.worker_id)
        if is_postponed or self._is_exempt(link):
            return False
        match detector.get_state(link.worker_id):
            case State.UNVERIFIED | State.PROBATION:
                origin = Origin(attempt.id, link.known_strike_count)
                return can_give_strike(detector.get_record(link.worker_id), origin)
            case State.ACTIVE | State.BACKOFF:
                period_start = number - number % PROBE_INTERVAL_ATTEMPTS
                is_idle = not self._pool.is_active(link) and number >= self._rest_ends.get(
                    link.worker_id, 0
                )
                return is_idle and max(last_number, link.last_admitted_attempt) < period_start
        return False

    def _needs_new_probe(self, due: list[WorkerLink], attempt: _Attempt) -> bool:
        if not self._probes:
            return True
        newest_id = self._probes[0].attempt.id
        if any(attempt.replica_hash in link.replica_hashes for link in due):
            return attempt.id != newest_id
        return attempt.id.number >= newest_id.number + PROBE_INTERVAL_ATTEMPTS

    def _find_probe(self, link: WorkerLink) -> _Probe | None:
        unused = (item for item in self._probes if link.worker_id not in item.passed_ids)
        usable = (item for item in unused if item.attempt.replica_hash in link.replica_hashes)
        return next(usable, None)

    def _create_tasks(self, attempt: _Attempt, replica_hash: str, is_probe: bool) -> StageTasks:
        context = self._codecs, self._pool, is_probe
        tasks = StageTasks(self._host, attempt.id, attempt.oldest_number, replica_hash, *context)
        tasks.start_background = self._add_job
        return tasks

    async def _create_probe(
        self, attempt: _Attempt, due: list[WorkerLink], group: asyncio.TaskGroup
    ) -> None:
        # The most precise codec shows the smallest error, and only its digest is sent.
        sizes, detector = self._pool.upload_sizes, self._pool.detector
        create_reference = functools.partial(self._create_reference, attempt, due[0], group)
        digest_reference = await create_reference(max(sizes, key=sizes.__getitem__))
        payload_reference = None
        if any(_needs_payload_test(detector.get_record(link.worker_id), attempt) for link in due):
            payload_reference = await create_reference(min(sizes, key=sizes.__getitem__))
        self._probes.appendleft(_Probe(attempt, digest_reference, payload_reference, set()))

    async def _create_reference(
        self, attempt: _Attempt, link: WorkerLink, group: asyncio.TaskGroup, codec: str
    ) -> _Reference:
        generator = self._host.random
        tasks = self._create_tasks(attempt, attempt.replica_hash, is_probe=False)
        stage_input, labels, output_gradient = await tasks.hand_off_host.run_blocking(
            draw_operands, self._codecs, generator.getrandbits(63)
        )
        microbatch = generator.randrange(self._pool.config.training.microbatch_count)
        work = WorkItem(microbatch, stage_input, labels, link, output_gradient)
        fields = NO_CLAIMANT_ID, b"", Origin(attempt.id, 0)
        work.results = {direction: Result(*fields) for direction in Direction}
        upload = UploadClaim(*fields, [work], UploadFormat(codec, generator.getrandbits(31)))
        quorum, live = self._pool.quorum, self._pool.list_live_links(attempt.replica_hash)
        count = max(quorum.size, quorum.majority_count)
        # If the quorum needs a violator, a draw would ask it last, when it has seen its own probe.
        needed = [
            item for item in live if len(live) <= count and item.worker_id in self._pool.violators
        ]
        collection = group.create_task(run_separate_audit(tasks, [work], upload, count, needed))
        return _Reference(upload, collection)

    async def _run_probe(self, link: WorkerLink, probe: _Probe, attempt: _Attempt) -> None:
        with _report_errors():
            await self._test_worker(link, probe, attempt)
        del self._running_links[link]
        duration = self._pool.detector.attempt_number - attempt.id.number
        self._rest_ends[link.worker_id] = attempt.id.number + PROBE_INTERVAL_ATTEMPTS * duration
        self._has_changed.set()

    async def _test_worker(self, link: WorkerLink, probe: _Probe, attempt: _Attempt) -> None:
        detector, violators = self._pool.detector, self._pool.violators
        record = detector.get_record(link.worker_id)
        tasks = self._create_tasks(attempt, probe.attempt.replica_hash, True)
        link.timing.max_excess_seconds = 0.0
        upload = await self._compare_results(tasks, link, probe.digest_reference, attempt)
        if upload is None:
            return
        supporter_ids = upload.list_supporter_ids()
        if upload.share[0].is_confirmed and not all(map(violators.__contains__, supporter_ids)):
            violators.clear_workers([link.worker_id])
        # Without a verdict, the worker passes too: its admitted work then decides.
        if detector.get_record(link.worker_id) != record:
            return
        detector.apply_event(link.worker_id, Outcome.PASS)
        probe.passed_ids.add(link.worker_id)
        if probe.payload_reference and _needs_payload_test(record, attempt):
            tasks.accepts_digests = False  # True digests do not rule out wrong payloads.
            upload = await self._compare_results(tasks, link, probe.payload_reference, attempt)
            if upload and upload.is_confirmed and not upload.is_violation:
                await UploadTransfer(tasks, link, upload).fetch_payload()

    async def _compare_results(
        self, tasks: StageTasks, link: WorkerLink, reference: _Reference, attempt: _Attempt
    ) -> UploadClaim | None:
        """Give each result its verdict. Return the upload, if the worker has sent all results."""
        [original] = reference.upload.share
        work = original.copy_operands(link)
        has_output, has_gradient, upload = await asyncio.gather(
            tasks.request_forward([work]),
            tasks.request_backward([work]),
            tasks.request_upload_claim([work], reference.upload.upload_format),
        )
        if not has_output:
            return None
        if tasks.accepts_digests:
            link.timing.record_probe()
        await asyncio.shield(reference.collection)
        for direction, result in work.results.items():
            result.reviews = _copy_reviews(original.results[direction], link.worker_id)
        if upload := upload if has_gradient else None:
            upload.reviews = _copy_reviews(reference.upload, link.worker_id)
        audit_tasks = self._create_tasks(attempt, tasks.replica_hash, False)
        await run_separate_audit(audit_tasks, [work], upload, 1)
        return upload


def _needs_payload_test(record: WorkerRecord, attempt: _Attempt) -> bool:
    """After a second pass since its strike, slowness or failures prevent admitted work."""
    return has_recent_strike(record, attempt.id.number) and (
        record.is_verified or record.backoff_end > record.strike_attempts[-1]
    )


def _copy_reviews(claim: Claim, tested_id: int) -> dict[int, Review]:
    """A disputed review of the tested worker may be its earlier fault, and refutes nothing."""
    is_unanimous = len({item.digest for item in claim.reviews.values()}) == 1 < len(claim.reviews)
    return {key: item for key, item in claim.reviews.items() if is_unanimous or key != tested_id}


@contextlib.contextmanager
def _report_errors() -> Iterator[None]:
    """One worker's results must not end the whole stage."""
    try:
        yield
    except Exception as error:
        context = {"message": "A probe failed", "exception": error}
        asyncio.get_running_loop().call_exception_handler(context)


async def _run_job(job: Coroutine[Any, Any, None]) -> None:
    with _report_errors():
        await job
