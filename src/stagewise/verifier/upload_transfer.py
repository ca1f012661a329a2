"""Fetches the bytes of a claimed upload from its claimant, and from the auditors that share them.

An auditor with the claimed digest has computed the same bytes. It takes over parts from the end of
the claimant's queue, unless it has an upload of its own that is as old and the claimant is on time.
The parts of a sender that has become slow move to the others.
See journal/shared-uploads.md and journal/replaced-senders.md.
"""

import asyncio
import contextlib
import math
import mmap
import statistics
from collections.abc import Iterable

from stagewise.detection.worker_states import Origin
from stagewise.numerics.buffers import REUSE_MIN_BYTES, allocate_bytes
from stagewise.protocol.worker import FetchUpload, WeightGradient, compute_digest
from stagewise.verifier.audits.balancer import compute_check_seconds, is_restart_faster
from stagewise.verifier.scheduling.link import Queue, WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.timing import DEADLINE_RATIO, RequestCost, RequestKind
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import UploadClaim

WRONG_DIGEST_DETAIL = "its upload did not have the digest that it had sent"

_Reply = asyncio.Future[WeightGradient | None]


def is_repetition_faster(
    pool: WorkerPool, claim: UploadClaim, missing_size: int, senders: Iterable[WorkerLink]
) -> bool:
    """Compare `senders` with a typical peer that takes over the share. Its audit runs meanwhile."""
    peers = (link for link in pool.links.values() if link.worker_id != claim.worker_id)
    uplink = statistics.median_low([link.timing.uplink for link in peers] or [math.inf])
    seconds = pool.upload_sizes[claim.upload_format.codec] / uplink
    rate = sum(link.timing.uplink for link in senders)
    return not rate or is_restart_faster(pool, seconds, missing_size / rate)


class UploadTransfer:
    """One try to complete `claim.payload`. For the links of auditors, it is a `SpareTransfer`."""

    def __init__(self, tasks: StageTasks, source: WorkerLink, claim: UploadClaim) -> None:
        """`source` is the claimant, or an auditor that has sent the same digest."""
        self._tasks = tasks
        self.attempt_number = tasks.attempt.number
        self._source = source
        self._planned_uplink = source.timing.deadline_speed.uplink
        """A lower estimate would qualify a slow colluder of `source` for a part."""
        self._claim = claim
        self._size = tasks.codecs.get_gradient_codec(claim.upload_format.codec).payload_size
        self._payload = memoryview(b"")
        self._requests: dict[_Reply, tuple[WorkerLink, range]] = {}
        self._unassigned: list[range] = []
        self._received: list[tuple[int, range]] = []
        """The sender's worker ID of each part."""
        self._auditors: list[WorkerLink] = []
        self._has_changed = asyncio.Event()
        self._is_running = False
        self.expects_auditors = False
        """While it is set, the transfer outlasts a failure of `source`."""
        self.has_source_failed = False

    @property
    def is_urgent(self) -> bool:
        """`source` has failed or slowed down, and auditors soon release their copies."""
        is_slow = DEADLINE_RATIO * self._source.timing.uplink < self._planned_uplink
        return is_slow or self.has_source_failed

    def add_auditor(self, link: WorkerLink) -> None:
        self._auditors.append(link)
        if self._is_running:
            link.add_spare_transfer(self)

    def stop_expecting_auditors(self) -> None:
        self.expects_auditors = False
        self._has_changed.set()

    async def fetch_payload(self) -> bool:
        """Return whether all bytes have arrived, and have the claimed digest."""
        claim, host = self._claim, self._tasks.host
        start = len(claim.payload) if self._source.worker_id == claim.worker_id else 0
        self._payload = (array := allocate_bytes(self._size)).data
        if self._size >= REUSE_MIN_BYTES:  # Page faults would otherwise stall the event loop.
            await host.run_blocking(array[:: mmap.PAGESIZE].fill, 0)
        self._payload[:start] = claim.payload[:start]
        self._received.append((self._source.worker_id, range(start)))
        self._request_from_source(range(start, self._size))
        try:
            self._is_running = True
            for link in self._auditors:
                link.add_spare_transfer(self)
            while self._requests or (self._unassigned and self.expects_auditors):
                self._has_changed.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(compute_check_seconds(self._tasks.pool)):
                        await self._has_changed.wait()
                self._move_late_parts()
                if self._are_auditors_too_slow():
                    return False
        finally:
            self._is_running = False
            while self._requests:
                self._requests.popitem()[0].cancel()
        if self._unassigned:
            return False
        if await host.run_blocking(compute_digest, self._payload) != claim.digest:
            if all(worker_id == self._source.worker_id for worker_id, _ in self._received):
                self._blame_senders({self._source.worker_id})
                self.has_source_failed = True
            return False
        claim.payload, self._payload, self._received = self._payload, memoryview(b""), []
        is_stored = claim.is_withheld and self._source.worker_id == claim.worker_id
        if (is_stored or 0 < start < self._size) and not self.has_source_failed:
            release = self._create_request(self._source, range(self._size, self._size))
            self._source.send_request(release, WeightGradient, RequestCost(RequestKind.TRANSFER))
        return True

    async def blame_wrong_parts(self) -> None:
        """Call it after a failure, once another transfer has completed `claim.payload`."""
        self._blame_senders(await self._tasks.host.run_blocking(self._find_wrong_senders))
        self._payload, self._received = memoryview(b""), []

    def predict_remaining_seconds(self) -> float:
        """Return the time of the parts that are not requested yet, on the uplink of `source`."""
        size = self._size if self._unassigned else self._source.count_queued_bytes(self._requests)
        return size / max(self._source.timing.uplink, self._planned_uplink)

    def request_spare_part(self, link: WorkerLink) -> bool:
        """Request one part from the auditor, or return False if it would not arrive sooner."""
        timing = link.timing
        size = timing.compute_part_size(timing.uplink, self._size)
        seconds = timing.latency_seconds + size / timing.deadline_speed.uplink
        seconds += link.predict_test_seconds()
        # Its deadlines allow its slowness for each request.
        seconds += (1 + len(link.pending)) * timing.speed.sum_slowness([RequestKind.TRANSFER])
        if not self._is_running or link not in self._auditors or link.is_overdue:
            return False
        if seconds >= self.predict_remaining_seconds() or not (part := self._take_part(size)):
            return False
        return not self._request_part(link, part).done()

    def _list_senders(self) -> list[WorkerLink]:
        links = [*self._auditors, *([] if self.has_source_failed else [self._source])]
        return [link for link in links if not link.is_overdue]

    def _are_auditors_too_slow(self) -> bool:
        """Only the deadlines decide on the claimant, because it has a share to lose."""
        senders, claim = self._list_senders(), self._claim
        if self.expects_auditors or any(link.worker_id == claim.worker_id for link in senders):
            return False
        missing_size = self._size - sum(len(part) for _, part in self._received)
        return is_repetition_faster(self._tasks.pool, claim, missing_size, senders)

    def _move_late_parts(self) -> None:
        """Auditors take over only the queued parts, and only while their uplinks are idle."""
        pool, senders = self._tasks.pool, self._list_senders()
        for sender in senders:
            if not is_restart_faster(pool, 0.0, wait_seconds := sender.predict_wait_seconds()):
                continue
            replies = [key for key, (link, _) in self._requests.items() if link is sender]
            # Each request advances the target's queues, which can take another of these parts.
            for reply in filter(self._requests.__contains__, reversed(replies)):
                part = self._requests[reply][1]
                seconds = wait_seconds + sender.count_queued_bytes([reply]) / sender.timing.uplink
                arrivals = {link: self._predict_arrival(link, len(part)) for link in senders}
                target = min(arrivals, key=arrivals.__getitem__)
                if target is sender or not is_restart_faster(pool, arrivals[target], seconds):
                    break
                del self._requests[reply]
                sender.withdraw_last_part([reply])
                reply.cancel()
                self._request_part(target, part)

    def _predict_arrival(self, link: WorkerLink, size: int) -> float:
        timing, is_audited = link.timing, link.worker_id != self._claim.worker_id
        size += link.count_earlier_bytes(self.attempt_number, is_audited)
        seconds = size / min(timing.uplink, timing.deadline_speed.uplink) + timing.latency_seconds
        return (
            link.predict_wait_seconds()
            + seconds
            + timing.speed.sum_slowness([RequestKind.TRANSFER])
        )

    def _find_wrong_senders(self) -> set[int]:
        received, expected = self._payload, self._claim.payload
        return {
            worker_id
            for worker_id, part in self._received
            if bytes(received[part.start : part.stop]) != bytes(expected[part.start : part.stop])
        }

    def _take_part(self, max_size: int) -> range:
        unassigned = self._unassigned
        while sum(map(len, unassigned)) < max_size and (
            reply := self._source.withdraw_last_part(self._requests)
        ):
            _, part = self._requests.pop(reply)
            if unassigned and unassigned[-1].start == part.stop:
                part = range(part.start, unassigned.pop().stop)
            unassigned.append(part)
        if not unassigned:
            return range(0)
        part = unassigned.pop()
        if rest := part[:-max_size]:
            unassigned.append(rest)
        self._return_unassigned_parts()
        return part[-max_size:]

    def _return_unassigned_parts(self) -> None:
        while self._unassigned and not self.has_source_failed:
            self._request_from_source(self._unassigned.pop())

    def _request_from_source(self, part: range) -> None:
        timing = self._source.timing
        stride = timing.compute_part_size(timing.uplink, self._size)
        for offset in range(0, len(part), stride):
            self._request_part(self._source, part[offset : offset + stride])

    def _create_request(self, link: WorkerLink, part: range) -> FetchUpload:
        seed, is_audited = self._claim.upload_format.seed, link.worker_id != self._claim.worker_id
        return FetchUpload(self._tasks.attempt, seed, part.start, len(part), is_audited)

    def _request_part(self, link: WorkerLink, part: range) -> _Reply:
        request = self._create_request(link, part)
        cost = RequestCost(RequestKind.TRANSFER, reply_size=len(part))
        reply = self._tasks.send_task(link, request, WeightGradient, cost, Queue.UPLOADS)
        self._requests[reply] = link, part
        reply.add_done_callback(self._receive_part)
        return reply

    def _receive_part(self, future: _Reply) -> None:
        """Each part is checked and released on arrival, so that parts cannot accumulate."""
        if future not in self._requests:
            return
        (link, part), reply = self._requests.pop(future), future.result()
        origin, is_auditor = (
            self._get_origin(link.worker_id),
            link.worker_id != self._claim.worker_id,
        )
        if reply is not None and is_auditor and not reply.payload:  # It has released the upload.
            if link is self._source and part.start:
                self._tasks.pool.add_failure(link.worker_id)
            reply = None
        if reply and self._tasks.check_sizes(link, origin, [reply.payload], [len(part)]):
            self._payload[part.start : part.stop] = reply.payload
            self._received.append((link.worker_id, part))
        else:
            self._remove_sender(link, part)
        if not self._requests:
            self._has_changed.set()

    def _remove_sender(self, link: WorkerLink, failed_part: range) -> None:
        """Its other parts go to `source`, or else to the auditors."""
        self._unassigned.append(failed_part)
        for reply, (sender, part) in list(self._requests.items()):
            if sender is link:
                del self._requests[reply]
                reply.cancel()
                self._unassigned.append(part)
        self._auditors = [item for item in self._auditors if item is not link]
        self.has_source_failed |= link is self._source
        self._return_unassigned_parts()
        for auditor in self._auditors:
            auditor.add_spare_transfer(self)

    def _get_origin(self, worker_id: int) -> Origin:
        claim = self._claim
        return claim.origin if worker_id == claim.worker_id else claim.reviews[worker_id].origin

    def _blame_senders(self, worker_ids: set[int]) -> None:
        for worker_id in sorted(worker_ids):
            origin = self._get_origin(worker_id)
            self._tasks.pool.strikes.add_strike(worker_id, origin, "malformed", WRONG_DIGEST_DETAIL)
