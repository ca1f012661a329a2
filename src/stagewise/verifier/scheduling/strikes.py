"""Takes a stage's strikes to the ledger, and then to their workers."""

import logging
from collections.abc import Callable, Mapping, Set
from weakref import WeakKeyDictionary

from stagewise.detection.detector import StageDetector
from stagewise.detection.worker_record import decode_record
from stagewise.detection.worker_states import Origin, Strike
from stagewise.protocol.base import Done
from stagewise.protocol.worker import StrikeNotice
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind

logger = logging.getLogger(__name__)

# The worker may test its device and its weights.
NOTICE_COST = RequestCost(RequestKind.WEIGHTS, microbatch_count=8)


class StageStrikes:
    """A worker hears of a strike only once it is durable."""

    def __init__(self, detector: StageDetector, links: Mapping[int, WorkerLink]) -> None:
        self._detector = detector
        self._links = links
        self.on_strike: Callable[[], None] = lambda: None
        self._pending_ids: set[int] = set()
        """The workers whose last strike is not in the ledger yet."""
        self._adopted_records: dict[int, bytes] = {}
        self._eligible_ids: Set[int] = frozenset()
        """Includes the workers that have moved away, whose last verdicts can still arrive."""
        self._notified_counts = WeakKeyDictionary[WorkerLink, int]()
        """The `strike_count` of each link's last `StrikeNotice`."""

    def add_strike(
        self, worker_id: int, origin: Origin, check: str, detail: str, is_final: bool = False
    ) -> None:
        """Record a wrong result, unless the worker's last strike covers it and it is not final."""
        link = self._links.get(worker_id)
        last_task_attempt = link.last_task_attempt if link else self._detector.attempt_number
        strike = Strike(origin, check, detail, last_task_attempt, is_final)
        if self._detector.apply_event(worker_id, strike):
            number = origin.attempt.number
            logger.info("worker %d has a strike in attempt %d: %s", worker_id, number, detail)
            self._pending_ids |= {worker_id} & self._eligible_ids
            self.on_strike()

    def export_pending_records(self) -> dict[int, bytes]:
        return {key: self._detector.export_record(key) for key in sorted(self._pending_ids)}

    def adopt_records(self, records: Mapping[int, bytes], eligible_ids: Set[int]) -> None:
        """Merge the ledger's new `records`, and tell their workers of the strikes."""
        detector = self._detector
        retained_ids = {key for key in self._eligible_ids if key not in detector.evicted_ids}
        self._eligible_ids = retained_ids | eligible_ids
        self._pending_ids &= self._eligible_ids
        for worker_id in sorted(filter(records.__contains__, self._eligible_ids)):
            if records[worker_id] != self._adopted_records.get(worker_id):
                self._adopted_records[worker_id] = records[worker_id]
                record = decode_record(records[worker_id])
                own_count = len(detector.get_record(worker_id).strike_attempts)
                if len(record.strike_attempts) >= own_count:
                    self._pending_ids.discard(worker_id)
                detector.import_record(worker_id, record)
        for worker_id in sorted(detector.state.records.keys() & self._links.keys()):
            self.notify_worker(self._links[worker_id])

    def notify_worker(self, link: WorkerLink) -> None:
        """Send a `StrikeNotice` if a strike has become durable, or has expired."""
        detector, worker_id = self._detector, link.worker_id
        record = detector.get_record(worker_id)
        if record.evidence is None or worker_id in self._pending_ids:
            return
        counts = len(record.strike_attempts), detector.count_strikes(worker_id)
        if counts != (link.known_strike_count, self._notified_counts.get(link, 0)):
            link.known_strike_count, self._notified_counts[link] = counts
            link.send_request(StrikeNotice(counts[1], record.evidence.detail), Done, NOTICE_COST)
