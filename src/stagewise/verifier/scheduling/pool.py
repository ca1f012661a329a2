"""The connected workers of one stage, and which of them each open attempt may use."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.disputes import OpenDisputes
from stagewise.detection.quorum import compute_quorum
from stagewise.detection.uploads.checksum import list_checkable_codecs
from stagewise.detection.violators import Violators
from stagewise.protocol.worker import DUPLICATE_KEY_REASON
from stagewise.storage.footprint import MAX_AUTO_UPLOAD_BYTES
from stagewise.transport.time_slicer import TimeSlicer
from stagewise.verifier.members import StageMembers
from stagewise.verifier.scheduling.capacity import CapacityModel
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.outages import SharedOutages
from stagewise.verifier.scheduling.selection import Selection, Selector
from stagewise.verifier.scheduling.strikes import StageStrikes
from stagewise.verifier.scheduling.timing import LinkTiming, TypicalOverheads
from stagewise.verifier.scheduling.upload_budget import UploadBudget
from stagewise.verifier.scheduling.usage import UsageMeter

# The slowest device that must stay connected. A pass of a 7B stage takes it 83 s.
MIN_FLOPS_PER_SECOND = 5e9
NO_WORKER_CAUSE = "no verified live worker"


@dataclass(eq=False)
class ActiveWorkers:
    """The workers to which one attempt can still give admitted work."""

    links: dict[int, WorkerLink]
    selection: Selection

    def __contains__(self, link: WorkerLink) -> bool:
        return self.links.get(link.worker_id) is link


class WorkerPool:
    """The state that the attempts of a stage share."""

    def __init__(self, config: RunConfig, codecs: StageCodecs, detector: StageDetector) -> None:
        self.config = config
        configured = config.compression.weight_gradient
        names = list_checkable_codecs(codecs.layout) if configured == "auto" else (configured,)
        sizes = {name: codecs.get_gradient_codec(name).payload_size for name in names}
        max_size = max(MAX_AUTO_UPLOAD_BYTES, min(sizes.values()))
        self.upload_sizes = {name: size for name, size in sizes.items() if size <= max_size}
        self.upload_budget = UploadBudget()
        self.detector = detector
        self.links: dict[int, WorkerLink] = {}
        self.strikes = StageStrikes(detector, self.links)
        self.violators = Violators()
        self.disputes = OpenDisputes()
        self.selector = Selector(config, codecs, min(sizes.values()), detector)
        pass_flops = 2 * codecs.layout.parameter_count * config.model.sequence_length
        self.typical_overheads = TypicalOverheads(
            2 * config.scheduling.task_timeout_seconds, pass_flops / MIN_FLOPS_PER_SECOND
        )
        self.capacity = CapacityModel(config, codecs, self.upload_sizes, self.typical_overheads)
        self.selection = Selection({})
        """For the next attempt."""
        self.members = StageMembers(codecs.layout.stage_index, config.verification)
        self.quorum = compute_quorum(0, 0, config.verification)
        """Of the next attempt."""
        self.outages = SharedOutages(detector, self.quorum)
        self.flow_seconds = 0.0
        self.meter = UsageMeter()
        self.audit_slicer = TimeSlicer()
        self.confirm_blame: Callable[[Callable[[], object]], object] = lambda blame: blame()
        """Calls its argument, unless a trusted node may have caused a worker's failure."""
        self._departed_timings: dict[int, LinkTiming] = {}
        self._attempts: list[ActiveWorkers] = []

    def add_link(self, link: WorkerLink) -> None:
        if (previous := self.links.get(link.worker_id)) is not None:
            previous.connection.close(DUPLICATE_KEY_REASON)
            self.remove_link(previous)
        self.links[link.worker_id] = link
        if (timing := self._departed_timings.pop(link.worker_id, None)) is not None:
            link.timing.inherit_history(timing)
        link.last_task_attempt = self.detector.attempt_number
        link.on_task_error = functools.partial(self.add_failure, link.worker_id)
        link.on_reply = self.meter.record_reply
        self.strikes.notify_worker(link)

    def remove_link(self, link: WorkerLink) -> None:
        if self.is_active(link):
            self.deactivate_link(link)
        if self.links.get(link.worker_id) is link:
            del self.links[link.worker_id]
            self.outages.record_disconnection(link.worker_id)
            self._departed_timings[link.worker_id] = link.timing

    def list_live_links(self, replica_hash: str) -> list[WorkerLink]:
        """Return the workers that have the weights, or will before their next task."""
        return [
            link
            for link in self.links.values()
            if link.is_measured
            and replica_hash in link.replica_hashes
            and not self.detector.is_evicted(link.worker_id)
            and (not link.is_draining or self.is_active(link))
        ]

    def is_suspect(self, worker_id: int) -> bool:
        """Return whether a quorum audits all its claims, and it sends its uploads alone."""
        has_dispute = self.disputes.has_dispute(worker_id, self.detector.attempt_number)
        return has_dispute or self.detector.count_strikes(worker_id) > 0

    def select_prompt_links(self, live: list[WorkerLink]) -> list[WorkerLink]:
        return self.selector.select_prompt_links(live, self.members.member_count)

    def select_workers(self, replica_hash: str) -> None:
        """Set `selection` and `quorum`."""
        live = [link for link in self.list_live_links(replica_hash) if not link.is_draining]
        prompt = self.select_prompt_links(live)
        self.quorum = self.members.select_quorum(
            self.links.keys(),
            {link.worker_id for link in live if not link.is_overdue},
            {link.worker_id for link in prompt},
            set(filter(self.detector.count_strikes, self.members.trusted_ids)),
        )
        self.capacity.depth = len(self._attempts) + 1
        self.selection = self.selector.select_contributors(live, prompt, self.capacity.depth)
        links, starved_ids, _ = self.selection
        if timings := [link.timing for key, link in links.items() if key not in starved_ids]:
            self.capacity.set_upload_budget(timings, self.selector.compute_free_seconds())

    def begin_attempt(self) -> ActiveWorkers:
        selected = self.selection.links
        self.outages.begin_attempt(self.quorum)
        self.update_typical_overheads()
        for worker_id, link in self.links.items():
            link.timing.decay_samples()
            if worker_id in selected or not self.is_active(link):
                link.timing.planned_speed = link.timing.speed if link.is_measured else None
            if worker_id in selected:
                link.last_admitted_attempt = self.detector.attempt_number
        self._attempts.append(ActiveWorkers(dict(selected), self.selection))
        return self._attempts[-1]

    def end_attempt(self, active: ActiveWorkers) -> None:
        if self.flow_seconds:
            self.selector.flow_times.append(self.flow_seconds)
        self._attempts.remove(active)
        active.links.clear()

    def update_typical_overheads(self) -> None:
        self.typical_overheads.update_peaks([link.timing for link in self.links.values()])

    def is_active(self, link: WorkerLink) -> bool:
        return any(link in active for active in self._attempts)

    def can_replace(self, link: WorkerLink, is_unresponsive: bool = False) -> bool:
        """If most workers are late, the deadline is wrong, and reassigning would only add load."""
        spare_ids = [
            key for key, peer in self.links.items() if peer is not link and not peer.is_overdue
        ]
        if is_unresponsive:
            return bool(spare_ids)
        if max(len(spare_ids), self.quorum.count_votes(spare_ids)) < self.quorum.required_count:
            return False
        return 2 * len(spare_ids) >= len(self.links) and all(
            2 * (len(active.links) - 1) >= len(active.selection.links)
            for active in self._attempts
            if link in active
        )

    def deactivate_link(self, link: WorkerLink) -> None:
        """Give up on the worker in every open attempt, so that others take over its tasks."""
        for active in self._attempts:
            if link in active:
                del active.links[link.worker_id]
        self.add_failure(link.worker_id)
        link.abandon_requests()
        link.timing.delay_seconds = 0.0

    def add_failure(self, worker_id: int) -> None:
        self.confirm_blame(self.outages.create_blame(worker_id))
