"""Passes the messages and the reported records of a simulation to all checks."""

import contextlib
import copy
from collections.abc import Callable, Iterator, Sequence

from stagewise.audit.ledger import Replay
from stagewise.audit.routes import find_route_violation
from stagewise.data.sampler import Sampler
from stagewise.protocol.base import Message
from stagewise.protocol.records import Commit, Eviction, Record, Settings
from stagewise.protocol.settings import apply_stored_settings
from stagewise.protocol.trusted import VerifierReport
from stagewise.protocol.worker import StrikeNotice
from stagewise.storage.entry import create_entry
from stagewise.testing.history.checker import find_violations
from stagewise.testing.history.events import EvictionRecorded
from stagewise.testing.history.history import History
from stagewise.testing.history.sums import observe_sums
from stagewise.testing.history.timeline import Timeline
from stagewise.testing.simulator.capacity import check_memory
from stagewise.testing.simulator.cluster import Cluster
from stagewise.testing.simulator.detectors import DetectorChecker
from stagewise.testing.simulator.durability import DurabilityChecker
from stagewise.testing.simulator.loop import get_current_process
from stagewise.testing.simulator.reference import ReferenceChecker
from stagewise.testing.simulator.world import ViolationError


def _get_process_name() -> str:
    process = get_current_process()
    assert process is not None
    return process.name


class RunChecker:
    """Checks the disks and the arithmetic at each record, and the history at the end."""

    def __init__(self, cluster: Cluster, sampler: Sampler) -> None:
        self.timeline = Timeline()
        self.durability = DurabilityChecker(cluster, self.timeline)
        self._cluster = cluster
        self._sampler = sampler
        self._reference = ReferenceChecker(cluster.config, sampler)
        self._detectors = DetectorChecker(cluster.network.world.loop, self.timeline, cluster.events)
        self._replay = Replay()

    @contextlib.contextmanager
    def check_run(self) -> Iterator[None]:
        """Raise every violation. The history's come first, because they can cause the others."""
        sums = observe_sums(_get_process_name, lambda event, _: self._cluster.events.append(event))
        try:
            with self._detectors.observe_detectors(), sums:
                yield
        except Exception as error:
            self._check_history(
                error.violations if isinstance(error, ViolationError) else [("error", repr(error))]
            )
            raise
        self._check_history()

    def save_history(self) -> Callable[[], None]:
        """Return a function that checks the history, and then discards its part after this call."""
        cluster, event_count = self._cluster, len(self._cluster.events)
        parts = [self.timeline, self.durability, self._reference, self._replay]
        shared = [*parts, cluster, self._sampler, *cluster.machines]
        states = copy.deepcopy([vars(part) for part in parts], {id(item): item for item in shared})

        def restore_history() -> None:
            self._check_history()
            del cluster.events[event_count:]
            self._detectors.forget_attempts()
            for part, state in zip(parts, states, strict=True):
                vars(part).update(copy.deepcopy(state, {id(item): item for item in shared}))

        return restore_history

    def _check_history(self, others: Sequence[tuple[str, str]] = ()) -> None:
        if violations := find_violations(self.get_history()):
            # An evicted auditor also breaks P1, which would hide the cause.
            first, *rest = sorted(violations, key=lambda item: item.guarantee != "P3")
            raise ViolationError(first.guarantee, first.detail, *rest, *others)

    def get_history(self) -> History:
        cluster, records = self._cluster, self.timeline.records
        return History(
            cluster.config, cluster.events, records, cluster.attacks, self._sampler.get_samples
        )

    def add_message(self, source: str, destination: str, message: Message) -> None:
        if isinstance(message, VerifierReport):
            config, records = self._cluster.config, self.timeline.records[: message.ledger_length]
            if settings := next(
                (item for item in records[::-1] if isinstance(item, Settings)), None
            ):
                config = apply_stored_settings(config, settings.values)
            check_memory(self._cluster, source, message, config)
        elif isinstance(message, StrikeNotice):
            self._detectors.check_announced_strike(destination, message.reason)
        self._detectors.add_message(message)

    def add_record(self, index: int, record: Record) -> None:
        """Check a record that a coordinator reports, perhaps not for the first time."""
        timeline, replay = self.timeline, self._replay
        if index != len(timeline.records):
            if timeline.records[index : index + 1] != [record]:
                detail = f"{type(record).__name__} at index {index} contradicts the reported ledger"
                raise ViolationError("P2", detail)
            return
        for item in record.decisions if isinstance(record, Eviction) else ():
            if item.worker_id not in timeline.evictions:
                self._cluster.events.append(EvictionRecorded(item.worker_id, node="ledger"))
        timeline.add_record(record)
        self.durability.add_record(record)
        self._detectors.add_record(record, self.durability.read_blob)
        replay.apply_entry(create_entry(index, timeline.epoch, replay.state.head_hash, record))
        if isinstance(record, Commit):
            routes = self.durability.read_blob(record.routes)
            if violation := find_route_violation(replay.steps[-1], routes, replay.state.evictions):
                raise ViolationError("P1", f"in {record.attempt}, {violation}")
            sample_ids = list(timeline.steps[-1].samples.values())
            self._reference.check_step(record, sample_ids, self.durability.rebuild_states())
        elif isinstance(record, Settings):
            self._reference.change_settings(record.values)
