"""Tests a worker outside the step, on confirmed microbatches of an earlier attempt.

No step waits for a shadow share, so it suits workers in backoff or on slow links. It has the size
and the messages of an admitted share, and is verified like one: an honest worker returns to
admitted work, and an attacker collects its next strike.
"""

import math
import statistics
from dataclasses import dataclass, field

from stagewise.detection.hand_offs.observation import Flag
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.audit_cases import AuditCase
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.known_answers import audit_known_losses, needs_loss_retest
from stagewise.verifier.attempt.share_audit import ShareAudit, Verdict, audit_unused_results
from stagewise.verifier.attempt.tasks import EncodedGradient, StageTasks
from stagewise.verifier.attempt.work_items import WorkItem
from stagewise.verifier.scheduling.delays import MAX_COMPUTE_RATIO, has_slow_device
from stagewise.verifier.scheduling.link import (
    MIN_LATENCY_SECONDS,
    RequestCost,
    RequestKind,
    WorkerLink,
)
from stagewise.verifier.scheduling.routing import MAX_SHARE_RATIO

MAX_SOURCE_COUNT = 64
PREFIX_FRACTION = 1 / 8
"""Of a slow worker's codes and challenge. Whole ones would delay each strike by several steps."""


@dataclass(frozen=True)
class ShadowSources:
    """Work items with confirmed operands, of the last attempt that had any."""

    work_items: list[WorkItem] = field(default_factory=list)
    cases: list[AuditCase] = field(default_factory=list)
    mean_share_size: float = 0.0
    has_whole_paths: bool = False
    """Whether the results of this stage and of all later ones are confirmed too."""
    attempt_number: int = 0
    is_random: bool = False
    """Whether the verifier has drawn the inputs."""

    @property
    def has_output_gradients(self) -> bool:
        return all(Direction.BACKWARD in work.confirmed_operands for work in self.work_items)

    def has_real_operands(self, direction: Direction) -> bool:
        return self.has_output_gradients if direction is Direction.BACKWARD else not self.is_random


class ShadowShares:
    """The shadow shares that start with one attempt. They may outlast it."""

    def __init__(self, tasks: StageTasks, sources: ShadowSources) -> None:
        self._tasks = tasks
        self._sources = sources
        self._auditors = Auditors(tasks)

    async def run_share(self, link: WorkerLink) -> None:
        tasks, detector = self._tasks, self._tasks.pool.detector
        record = detector.get_record(link.worker_id)
        is_suspect = detector.is_suspect(link.worker_id)
        has_open_strike = detector.has_open_strike(link.worker_id)

        def has_new_strike() -> bool:
            return detector.get_record(link.worker_id).evidence is not record.evidence

        # A review's weights are older, and often released before a slow worker's dispute ends.
        if record.evidence and record.evidence.check == "review" and not record.needs_shadow_share:
            await self._repeat_review(link)
            if has_new_strike():
                return
        if needs_loss_retest(tasks, link) and (
            not await audit_known_losses(tasks, link) or has_new_strike()
        ):
            return
        share = self._draw_share(link)
        if has_open_strike and not self._sources.has_output_gradients:
            # While a later stage refuses every attempt, a forged gradient still needs its retest.
            await tasks.assign_random_gradients(share)
        # A wrong result ends a late worker's share early. To pass, it must compute all of it.
        first_count = self._compute_share_size(link, self._compute_delay_seconds(link))
        share, remainder = share[:first_count], share[first_count:]
        with link.ignore_delays(is_busy=True):
            is_usable = await self._request_results(share)
            if remainder and is_usable and not any(work.is_flagged for work in share):
                is_usable = await self._request_results(remainder)
                share += remainder
        is_complete = is_usable and not any(map(_is_declined, share))
        if is_usable and not is_complete:
            # Consecutive shadow shares can keep the worker from every selection.
            tasks.pool.declining_ids.add(link.worker_id)
        if Direction.BACKWARD not in share[0].confirmed_operands:
            is_right = await audit_unused_results(tasks, self._auditors, share)
            # A suspect's strike may be for a result that a forward pass does not test.
            if is_right and is_complete and not is_suspect:
                detector.pass_shadow_share(link.worker_id)
            return
        if is_usable and any(work.is_flagged or _is_declined(work) for work in share):
            # A refuted hand-off gives the strike without the time of an upload, which would not
            # cover the output of a microbatch whose input gradient is declined.
            is_usable = (
                await audit_unused_results(tasks, self._auditors, share) or self._is_outdated()
            )
        # As in an admitted share, the upload covers the microbatches that were not declined.
        returned = [work for work in share if not _is_declined(work)]
        with link.ignore_delays(is_busy=True):
            encoded = await self._request_upload(returned) if is_usable and returned else None
        if encoded is None:
            await audit_unused_results(tasks, self._auditors, share)
            return
        audit = ShareAudit(
            tasks, self._auditors, returned, encoded, is_shadow=True, is_complete=is_complete
        )
        # A slow device would miss the challenge's deadline, or that of an audit queued behind it.
        with link.ignore_delays(is_busy=has_slow_device(link) and not is_suspect):
            is_right = await audit.decide_verdict() is Verdict.ACCEPT
        is_flagged = audit.is_violation or any(work.is_flagged for work in share)
        needs_verdict = is_suspect or has_new_strike() or (has_open_strike and is_flagged)
        if is_complete and (is_right or (self._is_outdated() and not needs_verdict)):
            detector.pass_shadow_share(link.worker_id)

    def _is_outdated(self) -> bool:
        """Return whether the peers have released the weights, as they do without spare memory."""
        return not self._tasks.pool.can_audit(self._tasks.replica_hash)

    async def _repeat_review(self, link: WorkerLink) -> None:
        """Let a reviewer that was outvoted review work whose claims are confirmed."""
        for confirmed in self._sources.cases[:1]:
            is_claimant = link.worker_id in confirmed.claimant_ids
            if confirmed.request.replica_hash in link.replica_hashes and not is_claimant:
                await self._auditors.test_reviewer(confirmed, link)

    def _draw_share(self, link: WorkerLink) -> list[WorkItem]:
        count = self._compute_share_size(link)
        drawn = self._tasks.host.random.sample(self._sources.work_items, count)
        return [work.copy_operands(link) for work in drawn]

    def _compute_share_size(self, link: WorkerLink, delay_seconds: float = 0.0) -> int:
        sources = self._sources
        size = self._tasks.codecs.hand_off_size
        cost = RequestCost(RequestKind.HAND_OFF, size, size)
        seconds = [work.link.compute_transfer_seconds(cost) for work in sources.work_items]
        ratio = statistics.mean(seconds) / (link.compute_transfer_seconds(cost) + delay_seconds)
        count = round(sources.mean_share_size * min(ratio, MAX_SHARE_RATIO))
        return min(max(1, count), len(sources.work_items), link.max_share_size)

    def _compute_delay_seconds(self, link: WorkerLink) -> float:
        peer_seconds = statistics.median(
            _get_peak_seconds(work.link) for work in self._sources.work_items
        )
        return max(0.0, _get_peak_seconds(link) - MAX_COMPUTE_RATIO * peer_seconds)

    async def _request_results(self, share: list[WorkItem]) -> bool:
        """Return whether all tasks got a reply, and no result is a violation."""
        tasks = self._tasks
        is_delivered = await tasks.request_all(tasks.request_forward, share)
        if is_delivered and Direction.BACKWARD in share[0].confirmed_operands:
            returned = [work for work in share if Direction.FORWARD in work.results]
            is_delivered = await tasks.request_all(tasks.request_backward, returned)
        await self._flag_results(share)
        return is_delivered and not _has_violation(share)

    async def _request_upload(self, share: list[WorkItem]) -> EncodedGradient | None:
        tasks, link, capacity = self._tasks, share[0].link, self._tasks.pool.capacity
        codec = capacity.choose_gradient_codec(link, True)
        if capacity.can_upload_shadow_share(link):
            return await tasks.request_upload(share, codec)
        block_count = tasks.codecs.get_gradient_codec(codec).block_count
        return await tasks.request_upload(share, codec, math.ceil(PREFIX_FRACTION * block_count))

    async def _flag_results(self, share: list[WorkItem]) -> None:
        """Evaluate whatever came back in the cohort of its clean sources."""
        for direction in Direction:
            if returned := [work for work in share if direction in work.results]:
                await self._tasks.inspect_results(direction, returned)
                if not self._sources.has_real_operands(direction):
                    _flag_impossible_results(returned, direction)
                    continue
                indices = {work.microbatch for work in returned}
                sources = self._sources.work_items if self._sources.has_whole_paths else []
                peers = [work for work in sources if work.microbatch not in indices]
                self._tasks.flag_results(direction, returned, peers)


def _get_peak_seconds(link: WorkerLink) -> float:
    """Return the longest recent computation of one hand-off. It includes the late ones."""
    peak = link.compute_peaks.get(RequestKind.HAND_OFF)
    return max(MIN_LATENCY_SECONDS, peak.seconds / peak.microbatch_count if peak else 0.0)


def _flag_impossible_results(work_items: list[WorkItem], direction: Direction) -> None:
    """Apply only the gate, because no baseline describes the results of random operands."""
    for result in (work.results[direction] for work in work_items):
        if result.observation and result.observation.violation:
            result.flag = Flag(True, result.observation.violation)


def _is_declined(work: WorkItem) -> bool:
    """Return whether a pass that the shadow share requests has no result."""
    has_backward = Direction.BACKWARD in work.confirmed_operands
    return (Direction.BACKWARD if has_backward else Direction.FORWARD) not in work.results


def _has_violation(share: list[WorkItem]) -> bool:
    flags = (result.flag for work in share for result in work.results.values())
    return any(flag and flag.is_violation for flag in flags)
