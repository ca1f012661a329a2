"""The connected workers of one stage, and which of them each open attempt may use."""

import asyncio
import logging
import math
import statistics
from collections import deque
from collections.abc import Callable, Mapping, Set
from dataclasses import dataclass, field

import msgspec

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.eviction_policy import WorkerRecord, is_in_backoff, needs_admitted_share
from stagewise.detection.membership import compute_quorum
from stagewise.detection.uploads.checksum import list_checkable_codecs
from stagewise.protocol.base import Done
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import DUPLICATE_KEY_REASON, SelfTest
from stagewise.storage.footprint import MAX_AUTO_UPLOAD_BYTES
from stagewise.verifier.scheduling.capacity import CapacityModel
from stagewise.verifier.scheduling.delays import (
    DeviceBudget,
    compute_min_rates,
    drain_delays,
    has_slow_device,
)
from stagewise.verifier.scheduling.link import (
    MAX_TRANSFER_RATIO,
    MIN_RATES,
    LinkRates,
    RequestCost,
    RequestKind,
    WorkerLink,
)
from stagewise.verifier.scheduling.routing import compute_transfer_budget, select_rotating
from stagewise.verifier.scheduling.upload_budget import UploadBudget

logger = logging.getLogger(__name__)

# A transfer that takes less than this, or than these fractions of the flow, excludes no worker.
FREE_TRANSFER_SECONDS = 0.05
FREE_UPLOAD_FLOW_FRACTION = 0.1
FREE_DELTA_FLOW_FRACTION = 0.5
# Nor does a delta that takes at most this many times as long as on over a third of the
# downlinks. With fewer as the reference, colluders could exclude all honest workers.
MAX_DELTA_RATIO = 8
# In each step, a worker downloads a delta, and an upload and about this many operands to audit.
AUDIT_OPERAND_COUNT = 16
FLOW_SAMPLE_COUNT = 64
# A worker's estimates can fall after its selection, but its deadlines follow only by this ratio.
MAX_RATE_DECLINE_RATIO = 2
# The last attempts of each period also select the slow workers and those in backoff. All stages use
# the same attempts, so that the delays of these workers coincide.
FAIRNESS_PERIOD_ATTEMPTS, FAIRNESS_ATTEMPT_COUNT = 256, 4
# For consecutive periods, the longest transfers of those workers, relative to the stage's median.
FAIRNESS_TRANSFER_RATIOS = (8, 8, 8, 32)
# Before those attempts, a slow device is left idle for at most this many.
MAX_IDLE_ATTEMPT_COUNT = 128
# A share of one microbatch has two hand-offs, an upload and a challenge.
SHARE_REQUEST_COUNT = 4
# Of the attempts before a first self-test, so that a fault that lasts until then cannot evict.
MAX_UNCOVERED_COUNT = 4
# Approximately, for a small stage. That of a large one is negligible beside its upload.
CHALLENGE_REPLY_BYTES = 24 * 1024
# The self-test repeats a microbatch on the worker's CPU.
SELF_TEST_COST = RequestCost(RequestKind.WEIGHTS, microbatch_count=8)


@dataclass(eq=False)
class ActiveWorkers:
    """The workers to which one attempt can still give admitted work."""

    links: dict[int, WorkerLink]
    initial_links: list[WorkerLink]
    starved_ids: Set[int] = frozenset()
    """The workers that get a microbatch however small their shares are."""
    attempt: AttemptId | None = None
    slow_links: list[WorkerLink] = field(default_factory=list)
    """Those of `starved_ids` that have an allowance for their devices."""

    def __contains__(self, link: WorkerLink) -> bool:
        return self.links.get(link.worker_id) is link


class WorkerPool:
    """Selects workers by their records and their measured links."""

    def __init__(self, config: RunConfig, codecs: StageCodecs, detector: StageDetector) -> None:
        self._config = config
        self._download_size = codecs.replica.delta_size + AUDIT_OPERAND_COUNT * codecs.hand_off_size
        self._result_size = 2 * codecs.hand_off_size + CHALLENGE_REPLY_BYTES
        self._recent_flow_seconds: deque[float] = deque(maxlen=FLOW_SAMPLE_COUNT)
        configured = config.compression.weight_gradient
        names = list_checkable_codecs(codecs.layout) if configured == "auto" else (configured,)
        sizes = {name: codecs.get_gradient_codec(name).payload_size for name in names}
        max_size = max(MAX_AUTO_UPLOAD_BYTES, min(sizes.values()))
        self.upload_sizes = {name: size for name, size in sizes.items() if size <= max_size}
        self._download_size += max(self.upload_sizes.values())
        self.upload_budget = UploadBudget()
        self.detector = detector
        self.capacity = CapacityModel(config, codecs, self.upload_sizes)
        self.links: dict[int, WorkerLink] = {}
        self.selected: dict[int, WorkerLink] = {}
        """The workers that get admitted work in the next attempt."""
        self._starved_ids: set[int] = set()
        self._max_allowances: dict[WorkerLink, float] = {}
        """For each starved worker with a slow device, the most seconds that it may be granted."""
        self.device_budget = DeviceBudget(config.model.stage_count)
        self.member_count = 0
        """As of the last commit."""
        self.quorum = compute_quorum(0, 0, config.verification)
        """Of the next attempt."""
        self.declining_ids: set[int] = set()
        """The workers that have declined a task since the last commit."""
        self.flow_seconds = 0.0
        self._min_rates = MIN_RATES
        self._departed_delays: dict[int, tuple[float, float]] = {}
        """By worker ID, the `delay_seconds` and `audit_delay_seconds` of the last connection."""
        self._departed_share_attempts: dict[int, int | None] = {}
        self._attempts: list[ActiveWorkers] = []
        self.on_strike: Callable[[], None] = lambda: None
        self.pending_strike_ids: set[int] = set()
        """The workers whose last strike is not in the ledger yet."""
        self._retested_ids: set[int] = set()
        """Those of `pending_strike_ids` that already have a share that can give the next strike."""
        self._adopted_records: dict[int, bytes] = {}
        self._eligible_ids: Set[int] = frozenset()
        """Includes the workers that have moved away, whose last verdicts can still arrive."""

    def add_link(self, link: WorkerLink) -> None:
        if (previous := self.links.get(link.worker_id)) is not None:
            previous.connection.close(DUPLICATE_KEY_REASON)
            self.remove_link(previous)
        self.links[link.worker_id] = link
        link.min_rates = self._min_rates
        delays = self._departed_delays.pop(link.worker_id, (0.0, 0.0))
        link.delay_seconds, link.audit_delay_seconds = delays
        link.last_share_attempt = self._departed_share_attempts.pop(link.worker_id, None)
        link.last_task_attempt = self.detector.attempt_number

    def remove_link(self, link: WorkerLink) -> None:
        if self.is_active(link) or (link.is_pause_excused and link.is_overdue):
            self.deactivate_link(link)
        self._departed_delays[link.worker_id] = link.delay_seconds, link.audit_delay_seconds
        self._departed_share_attempts[link.worker_id] = link.last_share_attempt
        for links in (self.links, self.selected):
            if links.get(link.worker_id) is link:
                del links[link.worker_id]

    def list_live_links(self, replica_hash: str) -> list[WorkerLink]:
        """Return the workers that have the weights, or will before their next task."""
        return [
            link
            for link in self.links.values()
            if link.is_measured
            and link.has_replica(replica_hash)
            and not self.detector.is_evicted(link.worker_id)
            and (not link.is_draining or self.is_active(link))
        ]

    def can_confirm_divergence(self, worker_ids: Set[int], replica_hash: str) -> bool:
        """Return whether `worker_ids` are as many as a quorum, or as the live workers."""
        return len(worker_ids) >= min(self.quorum.size, len(self.list_live_links(replica_hash)))

    def can_audit(self, replica_hash: str) -> bool:
        """Return False if too many workers have released these weights for a dispute."""
        return len(self.list_live_links(replica_hash)) >= max(2, self.quorum.required_count)

    def select_prompt_links(self, links: list[WorkerLink]) -> list[WorkerLink]:
        """Return those of `links` that can start a task without delaying a step."""
        links = [
            link
            for link in links
            if not (link.is_busy or link.is_overdue or self.is_awaiting_selection(link))
        ]
        if not links:
            return []
        # More than a third of the members, whom slow newcomers do not join.
        member_count = min(len(links), self.member_count or len(links))
        reference_count = max(len(links) // 3, member_count // 3 + 1)
        budget_seconds = compute_transfer_budget(
            [link.downlink / MAX_DELTA_RATIO for link in links],
            self._download_size,
            max(self._config.verification.min_worker_count, reference_count),
            self._compute_free_seconds(FREE_DELTA_FLOW_FRACTION),
        )
        return [link for link in links if self._download_size <= link.downlink * budget_seconds]

    def _compute_free_seconds(self, flow_fraction: float) -> float:
        """A slow worker lengthens the flow, so one long flow must not admit it for good."""
        flow_seconds = min(self._recent_flow_seconds, default=0.0)
        return max(FREE_TRANSFER_SECONDS, flow_fraction * flow_seconds)

    def select_reliable_links(self, links: list[WorkerLink]) -> list[WorkerLink]:
        """Leave out the workers in backoff, but no more than can be hostile."""
        records = {link: self.detector.get_record(link.worker_id) for link in links}
        number = self.detector.attempt_number
        in_backoff = [link for link in links if is_in_backoff(records[link], number)]
        in_backoff.sort(key=lambda link: -records[link].backoff_end)
        excluded = set(in_backoff[: (len(self.links) + 1) // 3])
        excluded.update(
            link
            for link in links
            if records[link].needs_retest and not needs_admitted_share(records[link], number)
        )
        return [
            link for link in links if not (link in excluded or records[link].needs_shadow_share)
        ]

    def select_workers(self, replica_hash: str) -> None:
        """Select the reliable workers whose upload fits the budget."""
        live = [link for link in self.list_live_links(replica_hash) if not link.is_draining]
        prompt = self.select_prompt_links(live)
        member_count = max(self.member_count, len(prompt))
        self.quorum = compute_quorum(member_count, len(self.links), self._config.verification)
        # An unreliable worker is better than none: its results are checked like any other.
        candidates = self.select_reliable_links(prompt) or self._select_fallback_links(prompt)
        self.selected, self.capacity.depth = {}, len(self._attempts) + 1
        self._starved_ids, self._max_allowances = set(), {}
        if not candidates:
            return
        upload_size = min(self.upload_sizes.values())
        free_seconds = self._compute_free_seconds(FREE_UPLOAD_FLOW_FRACTION)
        worker_count = len(prompt) + sum(link.is_busy or link.is_overdue for link in live)
        min_count = math.ceil(self._config.scheduling.participation * worker_count)
        uplinks = [link.uplink for link in candidates]
        budget_seconds = compute_transfer_budget(uplinks, upload_size, min_count, free_seconds)
        count = sum(upload_size <= uplink * budget_seconds for uplink in uplinks)
        candidates = sorted(candidates, key=lambda link: -link.uplink)
        selected = select_rotating(candidates, count, rotates=self.capacity.depth > 1)
        # Only admitted work tests a worker with a strike for it, so it skips no rotation.
        min_uplink = candidates[count - 1].uplink / MAX_RATE_DECLINE_RATIO
        get_record, number = self.detector.get_record, self.detector.attempt_number
        selected += [
            link
            for link in candidates
            if link.uplink >= min_uplink
            and needs_admitted_share(get_record(link.worker_id), number)
        ]
        self.selected = {link.worker_id: link for link in selected}
        self._cover_microbatches(candidates, prompt)
        self.capacity.set_upload_budget(self.selected.values(), free_seconds)
        self._select_starved_workers(live)

    def _select_fallback_links(self, prompt: list[WorkerLink]) -> list[WorkerLink]:
        """A suspect is the last resort, because a selected worker gets no shadow share."""
        links = [link for link in prompt if not self.detector.is_suspect(link.worker_id)] or prompt
        if len(self.declining_ids) >= self.quorum.size:
            return links
        # Only workers outside `declining_ids` can confirm or refute a divergence.
        return [link for link in links if link.worker_id not in self.declining_ids] or links

    def _select_starved_workers(self, live: list[WorkerLink]) -> None:
        """Give admitted work once in each period, except after a recent strike or on a bad link."""
        number = self.detector.attempt_number
        period_index = number // FAIRNESS_PERIOD_ATTEMPTS
        if self._count_attempts_until_selection():
            return
        reply_size = min(self.upload_sizes.values()) + self._result_size
        cost = RequestCost(RequestKind.TRANSFER, self._download_size, reply_size)
        seconds = {link: link.compute_transfer_seconds(cost) for link in live}
        max_ratio = FAIRNESS_TRANSFER_RATIOS[period_index % len(FAIRNESS_TRANSFER_RATIOS)]
        max_seconds = max_ratio * statistics.median(seconds.values())
        max_seconds += self._config.scheduling.task_timeout_seconds
        latency_seconds = statistics.median_low(link.latency_seconds for link in live)
        compute_seconds = max_ratio * SHARE_REQUEST_COUNT * latency_seconds
        for link in sorted(live, key=lambda link: link.last_admitted_attempt):
            record = self.detector.get_record(link.worker_id)
            if (
                link.last_admitted_attempt < number - FAIRNESS_ATTEMPT_COUNT
                and seconds[link] <= max_seconds
                and not (link.is_overdue or record.needs_shadow_share or record.needs_retest)
                and max(record.suspension_end, record.probation_end) <= number
                and len(self._starved_ids) < self._config.training.microbatch_count
            ):
                self.selected[link.worker_id] = link
                self._starved_ids.add(link.worker_id)
                if has_slow_device(link):
                    # The device may take the time that the transfers leave of their limit.
                    spare_seconds = MAX_TRANSFER_RATIO * (max_seconds - seconds[link])
                    self._max_allowances[link] = spare_seconds + compute_seconds

    def is_awaiting_selection(self, link: WorkerLink) -> bool:
        """Return whether other work could keep a slow device from the next periodic selection."""
        idle_count = min(2 * link.shadow_attempt_count, MAX_IDLE_ATTEMPT_COUNT)
        is_near = link.was_replaced and self._count_attempts_until_selection() < idle_count
        return is_near and has_slow_device(link) and not self.detector.is_suspect(link.worker_id)

    def _count_attempts_until_selection(self) -> int:
        """Return the attempts before the next periodic selection, or 0 during it."""
        offset = self.detector.attempt_number % FAIRNESS_PERIOD_ATTEMPTS
        return max(0, FAIRNESS_PERIOD_ATTEMPTS - FAIRNESS_ATTEMPT_COUNT - offset)

    def _cover_microbatches(self, reliable: list[WorkerLink], prompt: list[WorkerLink]) -> None:
        """Select slower and then less reliable workers too, until their limits fit a step."""
        # A hostile tenth can declare any limit, and lower it after the selection.
        hostile_count = len(self.links) // 10
        for link in sorted(prompt, key=lambda link: (link not in reliable, -link.uplink)):
            if link.worker_id not in self.selected:
                limits = sorted(
                    (item.max_share_size for item in self.selected.values()), reverse=True
                )
                if sum(limits[hostile_count:]) >= self._config.training.microbatch_count:
                    return
                self.selected[link.worker_id] = link

    def begin_attempt(self) -> ActiveWorkers:
        selected = dict(self.selected)
        self._attempts.append(ActiveWorkers(selected, list(selected.values()), self._starved_ids))
        step_seconds = self.flow_seconds / len(self._attempts)
        drain_delays(self.links.values(), self.selected.values(), step_seconds)
        measured = [link for link in self.links.values() if link.is_measured]
        self._min_rates = compute_min_rates(measured, self.quorum.required_count)
        for link in self.links.values():
            link.decay_peaks()
            if link.worker_id in self.selected:
                declined = LinkRates(*(rate / MAX_RATE_DECLINE_RATIO for rate in link.rates))
                # `FAIRNESS_TRANSFER_RATIOS` already bound the wait for a starved worker.
                min_rates = MIN_RATES if link.worker_id in self._starved_ids else self._min_rates
                link.min_rates = declined.apply_minimum(min_rates)
                link.planned_uplink = max(link.uplink, min_rates.uplink)
                link.last_admitted_attempt = self.detector.attempt_number
            elif not self.is_active(link):
                link.planned_uplink, link.min_rates = 0.0, self._min_rates
        self._grant_allowances(self._attempts[-1])
        return self._attempts[-1]

    def _grant_allowances(self, active: ActiveWorkers) -> None:
        for link, max_seconds in self._max_allowances.items():
            if seconds := self.device_budget.grant_allowance(link.worker_id, max_seconds):
                link.allowance_seconds = seconds
                active.slow_links.append(link)

    def end_attempt(self, active: ActiveWorkers) -> None:
        for link in active.slow_links:
            link.allowance_seconds = 0.0
            if link not in active:
                self.device_budget.record_lateness(link.worker_id)
        for link in active.links.values():
            link.was_replaced &= link.worker_id in active.starved_ids
        if self.flow_seconds:
            self._recent_flow_seconds.append(self.flow_seconds)
        self._attempts.remove(active)
        active.links.clear()

    def is_active(self, link: WorkerLink) -> bool:
        return any(link in active for active in self._attempts)

    def list_admitted_attempts(self, worker_id: int) -> list[AttemptId]:
        """Return the open attempts that selected the worker, even if they have given up on it."""
        return [
            active.attempt
            for active in self._attempts
            if active.attempt and any(link.worker_id == worker_id for link in active.initial_links)
        ]

    def can_replace(self, link: WorkerLink, is_unresponsive: bool = False) -> bool:
        """If most workers are late, the deadline is wrong, and reassigning would only add load."""
        spare_count = sum(peer is not link and not peer.is_overdue for peer in self.links.values())
        attempts = [active for active in self._attempts if link in active]
        if is_unresponsive:
            return spare_count > 0
        min_count = max(len(self.links) / 2, self.quorum.required_count)
        return spare_count >= min_count and all(
            2 * (len(active.links) - 1) >= len(active.initial_links) for active in attempts
        )

    def deactivate_link(self, link: WorkerLink, is_pause_excused: bool = False) -> None:
        """Give up on the worker in every open attempt, so that others take over its tasks."""
        for active in self._attempts:
            if link in active:
                del active.links[link.worker_id]
                if active.attempt is not None:
                    self.detector.record_discarded_work(link.worker_id, active.attempt)
        link.is_pause_excused, link.was_replaced = is_pause_excused, True
        self.record_missing_reply(link)
        link.abandon_requests()
        link.delay_seconds = link.allowance_seconds = 0.0

    def record_missing_reply(self, link: WorkerLink) -> None:
        if not link.is_pause_excused:
            self.detector.add_failure(link.worker_id)

    def add_strike(self, worker_id: int, attempt: AttemptId, check: str, detail: str) -> None:
        """Record a wrong result. `adopt_records` tells the worker once the strike is durable."""
        if worker_id in self.pending_strike_ids:
            return
        link = self.links.get(worker_id)
        last_task_attempt = link.last_task_attempt if link else None
        admitted, next_attempt = self.list_admitted_attempts(worker_id), None
        # Whatever its cause, the strike covers these shares, and so replaces their verdicts.
        last_strike_attempt = self.detector.get_record(worker_id).last_strike_attempt
        is_admitted = any(item.number > last_strike_attempt for item in admitted)
        if link and check != "review" and attempt in admitted:
            step_seconds = self.flow_seconds / len(self._attempts)
            next_attempt = link.share_times.find_independent_attempt(attempt.number, step_seconds)
            if next_attempt and not self.detector.get_record(worker_id).consecutive_strike_count:
                next_attempt = max(next_attempt, link.last_task_attempt + 1 - MAX_UNCOVERED_COUNT)
        covered_attempt = last_task_attempt if next_attempt is None else next_attempt - 1
        if self.detector.add_strike(
            worker_id, attempt, check, detail, covered_attempt, is_admitted
        ):
            if next_attempt is not None:
                # The next verdict can precede the worker's request for a suspension.
                self.detector.suspend_worker(worker_id)
                self._retested_ids.add(worker_id)
            logger.info(
                "worker %d has a strike in attempt %d: %s", worker_id, attempt.number, detail
            )
            self.pending_strike_ids |= {worker_id} & self._eligible_ids
            self.on_strike()

    def export_pending_strikes(self) -> dict[int, bytes]:
        return {key: self.detector.export_record(key) for key in sorted(self.pending_strike_ids)}

    def adopt_records(self, records: Mapping[int, bytes], eligible_ids: Set[int]) -> None:
        """Merge the ledger's new `records`, and tell their workers of the strikes."""
        retained_ids = {key for key in self._eligible_ids if key not in self.detector.evicted_ids}
        self._eligible_ids = retained_ids | eligible_ids
        self.pending_strike_ids &= self._eligible_ids
        for worker_id in sorted(filter(records.__contains__, self._eligible_ids)):
            if records[worker_id] == self._adopted_records.get(worker_id):
                continue
            self._adopted_records[worker_id] = records[worker_id]
            record = msgspec.msgpack.decode(records[worker_id], type=WorkerRecord)
            was_pending = worker_id in self.pending_strike_ids
            if (
                record.last_strike_attempt
                >= self.detector.get_record(worker_id).last_strike_attempt
            ):
                self.pending_strike_ids.discard(worker_id)
            self.detector.import_record(worker_id, record)
            if worker_id in self.pending_strike_ids:
                continue
            link = self.links.get(worker_id)
            if worker_id in self._retested_ids:
                self._retested_ids.remove(worker_id)
            elif link:
                self.detector.extend_strike(worker_id, link.last_task_attempt)
            elif was_pending:  # It may have had more tasks before it disconnected.
                self.detector.extend_strike(worker_id, self.detector.attempt_number)
            if link:
                link.strike_time = asyncio.get_running_loop().time() if was_pending else None
                self.request_self_test(link)

    def request_self_test(self, link: WorkerLink) -> None:
        if link.worker_id in self.pending_strike_ids:
            return
        record = self.detector.get_record(link.worker_id)
        if record.evidence and (record.probation_end or self.detector.is_suspect(link.worker_id)):
            link.send_request(SelfTest(record.evidence.detail), Done, SELF_TEST_COST)
