"""The connected workers of one stage: who gets admitted work, and who is late."""

import asyncio
import logging
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout, create_layout
from stagewise.verification.checksum import list_checkable_codecs
from stagewise.verifier.capacity import CapacityModel
from stagewise.verifier.link import RequestKind, WorkerLink
from stagewise.verifier.reliability import Reliability
from stagewise.verifier.routing import compute_upload_budget

logger = logging.getLogger(__name__)

TIMER_SECONDS = 0.05
MIN_GRACE_SECONDS = 0.25
# The wait before a stall is reported. It grows with the time of a pass.
MIN_STALL_SECONDS, MAX_STALL_SECONDS = 1.0, 3.0
# A worker that is this many times over its deadline, and at least this long, is unresponsive.
UNRESPONSIVE_DEADLINE_RATIO = 8
MIN_UNRESPONSIVE_SECONDS = 10.0
# The first link sample has no uplink to derive a deadline from, and no step waits for it.
MAX_MEASUREMENT_SECONDS = 120.0
# The slowest device that must stay connected. A pass of a 7B stage takes it 83 s.
MIN_FLOPS_PER_SECOND = 5e9
# An upload that takes less than this, or than this fraction of the flow, excludes no worker.
FREE_UPLOAD_SECONDS = 0.05
FREE_UPLOAD_FLOW_FRACTION = 0.1
# A worker is late if a task has queued this long, and for this fraction of the previous flow, while
# three quarters of the workers are idle.
MIN_BACKLOG_SECONDS = 0.75
BACKLOG_FLOW_FRACTION = 0.5
# A worker controls its measured uplink, so slow replies extend its deadlines by at most this ratio.
MAX_UPLINK_DECLINE_RATIO = 2
# An upload's rate predicts its end once it has been arriving for this fraction of its deadline.
RATE_OBSERVATION_FRACTION = 0.25


def _list_upload_codecs(config: RunConfig, layout: StageLayout) -> tuple[str, ...]:
    configured = config.compression.weight_gradient
    return list_checkable_codecs(layout) if configured == "auto" else (configured,)


def _predict_remaining_seconds(link: WorkerLink, deadline: float) -> float:
    """Return the time that the rest of an upload takes at its rate so far, or 0 if unknown."""
    if link.upload_seconds <= RATE_OBSERVATION_FRACTION * deadline:
        return 0.0
    return link.upload_seconds * max(0.0, link.pending[0].transfer_size / link.reply_byte_count - 1)


class WorkerPool:
    """Selects workers by measured capacity, and enforces their deadlines."""

    def __init__(self, config: RunConfig, codecs: StageCodecs) -> None:
        self._config = config
        pass_flops = 2 * codecs.layout.parameter_count * config.model.sequence_length
        self._max_pass_seconds = pass_flops / MIN_FLOPS_PER_SECOND
        names = _list_upload_codecs(config, codecs.layout)
        self.upload_sizes = {name: codecs.get_gradient_codec(name).payload_size for name in names}
        # No step waits for a shadow share, and a more precise one convicts sooner.
        self.shadow_codec = names[min(1, len(names) - 1)]
        self.links: dict[int, WorkerLink] = {}
        self.reliabilities: defaultdict[int, Reliability] = defaultdict(Reliability)
        self.selected: dict[int, WorkerLink] = {}
        """The workers that should get admitted work, and are therefore kept up to date."""
        self.active: dict[int, WorkerLink] = {}
        """The workers that the current attempt can still use."""
        self.flow_seconds = 0.0
        self.second_opinion_count = 0
        # The last stage needs larger uploads, which must not end later than the first stage's.
        first_codec = _list_upload_codecs(config, create_layout(config.model, 0))[0]
        budget_size = codecs.get_gradient_codec(first_codec).payload_size
        self.capacity = CapacityModel(config, codecs, self.upload_sizes, budget_size)
        self._attempt_number = 0
        self._min_active_count = 0
        self._min_uplinks: dict[int, float] = {}

    def add_link(self, link: WorkerLink) -> None:
        if (previous := self.links.get(link.worker_id)) is not None:
            previous.connection.close("the same worker key connected again")
        self.links[link.worker_id] = link

    def remove_link(self, link: WorkerLink) -> None:
        self.deactivate_link(link)
        for links in (self.links, self.selected):
            if links.get(link.worker_id) is link:
                del links[link.worker_id]

    def select_workers(self, excluded: Iterable[int]) -> None:
        """Select the reliable workers whose upload fits the budget, but none in `excluded`."""
        excluded = set(excluded)
        available = [
            link
            for link in self.links.values()
            if link.is_measured and not link.is_draining and link.worker_id not in excluded
        ]
        # An unreliable worker is better than none: its results are checked like any other.
        candidates = [link for link in available if link.reliability.is_selectable] or available
        self.selected = {}
        if not candidates:
            return
        upload_size = min(self.upload_sizes.values())
        free_seconds = max(FREE_UPLOAD_SECONDS, FREE_UPLOAD_FLOW_FRACTION * self.flow_seconds)
        budget_seconds = compute_upload_budget(
            [link.uplink for link in candidates],
            upload_size,
            math.ceil(self._config.scheduling.participation * len(available)),
            free_seconds,
        )
        for link in candidates:
            if upload_size <= link.uplink * budget_seconds:
                self.selected[link.worker_id] = link
        self.capacity.set_upload_budget(self.selected.values(), free_seconds)

    def get_ready_links(self, replica_hash: str) -> dict[int, WorkerLink]:
        """Return the selected workers that have the weights, or will before their first task."""
        return {
            worker_id: link
            for worker_id, link in self.selected.items()
            if link.replica_hash == replica_hash
            and not link.is_busy
            and all(pending.kind is RequestKind.WEIGHTS for pending in link.pending)
        }

    def begin_attempt(self, attempt_number: int, replica_hash: str) -> None:
        self._attempt_number = attempt_number
        self.active = self.get_ready_links(replica_hash)
        self._min_active_count = (len(self.active) + 1) // 2
        for worker_id, link in self.active.items():
            self._min_uplinks[worker_id] = link.uplink / MAX_UPLINK_DECLINE_RATIO
            link.decay_peaks()

    def end_attempt(self) -> None:
        for link in self.active.values():
            link.reliability.record_delivery()
        self.active = {}

    def is_active(self, link: WorkerLink) -> bool:
        return self.active.get(link.worker_id) is link

    def deactivate_link(self, link: WorkerLink) -> None:
        """Give up on the worker for this attempt, so that others take over its share."""
        if self.is_active(link):
            del self.active[link.worker_id]
            link.reliability.record_failure(self._attempt_number)
            link.abandon_requests()

    def compute_capacities(self) -> dict[int, float]:
        """Return the relative share of each active worker."""
        return self.capacity.compute_capacities(self.active)

    def find_stall_cause(self) -> str | None:
        """Return a cause if the attempt waits for late workers that nobody can replace."""
        stall_seconds = min(MIN_STALL_SECONDS + self._max_pass_seconds, MAX_STALL_SECONDS)
        waits = [
            link.waited_seconds
            for link in self.active.values()
            if link.pending
            and link.waited_seconds > max(stall_seconds, self._compute_deadline(link))
        ]
        if not waits:
            return None
        return (
            f"{len(waits)} of {len(self.active)} workers have not answered for {min(waits):.0f} s"
        )

    async def enforce_deadlines(self) -> None:
        """Abandon late workers, and disconnect unresponsive ones.

        Time is counted in timer ticks, so a pause of the verifier makes no worker late.
        """
        while True:
            await asyncio.sleep(TIMER_SECONDS)
            for link in list(self.links.values()):
                if link.pending:
                    link.waited_seconds += TIMER_SECONDS
                    if link.pending[0].kind is RequestKind.HAND_OFF:
                        link.hand_off_seconds += TIMER_SECONDS
                        self._check_backlog(link)
                    if link.is_uploading:
                        link.upload_seconds += TIMER_SECONDS
                    if link.waited_seconds > MIN_GRACE_SECONDS:
                        self._check_deadline(link)

    def _check_backlog(self, link: WorkerLink) -> None:
        """Each task can be on time while a large share queues up behind a link that slowed down."""
        seconds = link.hand_off_seconds - link.pending[0].start_hand_off_seconds
        if (
            self.flow_seconds
            and seconds > max(MIN_BACKLOG_SECONDS, BACKLOG_FLOW_FRACTION * self.flow_seconds)
            and self.is_active(link)
            and len(link.pending) > 1
            and len(self.active) > self._min_active_count
            and 4 * sum(bool(peer.pending) for peer in self.active.values()) <= len(self.active)
        ):
            logger.info("worker %d is late: a task has queued for %.2f s", link.worker_id, seconds)
            self.deactivate_link(link)

    def _check_deadline(self, link: WorkerLink) -> None:
        deadline = self._compute_deadline(link)
        min_limit = MIN_UNRESPONSIVE_SECONDS if link.is_measured else MAX_MEASUREMENT_SECONDS
        limit = max(UNRESPONSIVE_DEADLINE_RATIO * deadline, min_limit)
        # If most workers are late, the deadline is wrong, and reassigning would only add load.
        min_active_count = 1 if link.waited_seconds > limit else self._min_active_count
        if link.waited_seconds > limit + self._get_max_compute_seconds(link):
            link.connection.close(f"no reply to a task for {link.waited_seconds:.0f} s")
        elif (
            link.waited_seconds + _predict_remaining_seconds(link, deadline) > deadline
            and self.is_active(link)
            and link.pending[-1].kind is not RequestKind.WEIGHTS  # No task waits for it.
            and len(self.active) > min_active_count
        ):
            logger.info(
                "worker %d is late: %s after %.2f s",
                *(link.worker_id, link.pending[0].kind.name, link.waited_seconds),
            )
            self.deactivate_link(link)

    def _get_max_compute_seconds(self, link: WorkerLink) -> float:
        """Return the time of the slowest device for all requests, which it may run as a batch."""
        return sum(request.microbatch_count for request in link.pending) * self._max_pass_seconds

    def _compute_deadline(self, link: WorkerLink) -> float:
        """Return the seconds that the oldest request may take, given its size and the peers."""
        request = link.pending[0]
        timeout_seconds = self._config.scheduling.task_timeout_seconds
        peaks = [
            peer.peak_seconds[request.kind]
            for peer in self.selected.values()
            if request.kind in peer.peak_seconds
        ]
        if peaks:
            usual_seconds = statistics.median_low(peaks)
        else:
            usual_seconds = 2 * timeout_seconds + request.microbatch_count * self._max_pass_seconds
        min_uplink = self._min_uplinks[link.worker_id] if self.is_active(link) else 0.0
        expected_seconds = max(usual_seconds, request.transfer_size / max(link.uplink, min_uplink))
        grace_seconds = min(timeout_seconds, max(MIN_GRACE_SECONDS, usual_seconds))
        return 1.5 * expected_seconds + grace_seconds
