"""Checks that what was reported can be rebuilt from the disks after a power loss on all of them."""

from collections.abc import Sequence

import msgspec
from blake3 import blake3

from stagewise.model.layout import create_layout
from stagewise.protocol.records import BlobId, Commit, Record, Refusal, Rollback, SnapshotAdoption
from stagewise.storage.blob_id import get_blob_path
from stagewise.testing.history.timeline import Timeline
from stagewise.testing.simulator.cluster import Cluster
from stagewise.testing.simulator.machine import Machine
from stagewise.testing.simulator.world import ViolationError
from stagewise.training.snapshot import rebuild_state
from stagewise.training.state import StageState, StateError


class DurabilityChecker:
    """Requires two durable copies of everything, or one between a disk loss and its repair."""

    def __init__(self, cluster: Cluster, timeline: Timeline) -> None:
        self.detector_ids: list[BlobId | None] = [None] * cluster.config.model.stage_count
        self._cluster = cluster
        self._timeline = timeline
        self._commits: list[Commit] = []
        self._adoptions: dict[int, SnapshotAdoption] = {}
        self._encoded_records: list[bytes] = []
        self._lost_machines: tuple[Machine, ...] = ()
        self._loss_commit_count = 0

    @property
    def is_repaired(self) -> bool:
        """Whether the guarantees cover the loss of one more trusted disk."""
        return not self._lost_machines and bool(self._commits)

    def note_disk_loss(self, *machines: Machine) -> None:
        self._lost_machines, self._loss_commit_count = machines, len(self._commits)

    def add_record(self, record: Record) -> None:
        """Check a record at the time of its first report."""
        self._encoded_records.append(msgspec.msgpack.encode(record))
        if isinstance(record, Commit | Rollback):
            self._adoptions.clear()
        if isinstance(record, SnapshotAdoption):
            self._adoptions[record.stage_index] = record
            self.rebuild_states()
        elif isinstance(record, Commit):
            self._commits.append(record)
            self.detector_ids = [stage.detector for stage in record.stages]
        elif isinstance(record, Refusal):
            pairs = zip(record.detectors, self.detector_ids, strict=True)
            self.detector_ids = [new or old for new, old in pairs]
        self.check_copies()

    def check_copies(self) -> None:
        """Check the latest record, and the weights and detector state of every stage."""
        lost = self._lost_machines
        # The second commit after a loss is the first that cannot have relied on the lost disk.
        if lost and len(self._commits) >= self._loss_commit_count + 2:
            second_commit = msgspec.msgpack.encode(self._commits[self._loss_commit_count + 1])
            records = enumerate(self._encoded_records[: self._encoded_records.index(second_commit)])
            members = [machine for machine in lost if machine in self._cluster.trusted_machines]
            is_refilled = all(_has_record(other, *item) for item in records for other in members)
            if is_refilled and not self._find_shortage(2):
                self._lost_machines = ()
        if shortage := self._find_shortage(1 if self._lost_machines else 2):
            raise ViolationError("P2", shortage)

    def rebuild_states(self) -> list[StageState]:
        """Return the state of each stage after the last commit, from durable files."""
        states = []
        for stage_index, stage in enumerate(self._timeline.steps[-1].commit.stages):
            snapshot, *logs = map(self.read_blob, self._list_state_blobs(stage_index))
            layout = create_layout(self._cluster.config.model, stage_index)
            try:
                state = rebuild_state(layout, snapshot, logs)
            except StateError as error:
                detail = f"the files of stage {stage_index} cannot be replayed: {error}"
                raise ViolationError("P2", detail) from error
            weights_hash = blake3(state.weights.numpy().tobytes()).hexdigest()
            if (state.version, weights_hash) != (len(self._timeline.steps), stage.weights_hash):
                raise ViolationError(
                    "P2", f"the files of stage {stage_index} rebuild other weights"
                )
            states.append(state)
        return states

    def _list_state_blobs(self, stage_index: int) -> list[BlobId]:
        if not (stages := [step.commit.stages[stage_index] for step in self._timeline.steps]):
            return []
        stage = self._adoptions.get(stage_index) or stages[-1]
        updates = [item.update for item in stages[stage.snapshot_version :]]
        return [stage.snapshot, *filter(None, updates)]

    def _find_shortage(self, required_count: int) -> str | None:
        machines, hosts = self._cluster.trusted_machines, self._cluster.hosts
        if len(self._encoded_records) > 1:  # `Genesis` starts on one machine.
            index, record = len(self._encoded_records) - 1, self._encoded_records[-1]
            holders = [machine.name for machine in machines if _has_record(machine, index, record)]
            if len({hosts[name] for name in holders}) < required_count:
                return f"the last reported record is durable only on {holders}"
        for stage_index, detector_id in enumerate(self.detector_ids):
            for blob_id in filter(None, [*self._list_state_blobs(stage_index), detector_id]):
                holders = [machine.name for machine in _find_holders(machines, blob_id)]
                if len({hosts[name] for name in holders}) < required_count:
                    return f"blob {blob_id} of stage {stage_index} is durable only on {holders}"
        return None

    def read_blob(self, blob_id: BlobId) -> bytes:
        holders = _find_holders(self._cluster.verifiers, blob_id)
        if not holders:
            raise ViolationError("P2", f"no verifier has a durable copy of blob {blob_id}")
        return holders[0].disk.durable_files[get_blob_path(blob_id)]


def _has_record(machine: Machine, index: int, encoded_record: bytes) -> bool:
    """An equal record at another index does not count: placements recur."""
    log = machine.disk.log_versions[0]
    entries = () if log.is_unreadable else log.entries[index : index + 1]
    return any(
        entry.endswith(encoded_record) and entry.startswith(blake3(entry[32:]).digest())
        for entry in entries
    )


def _find_holders(machines: Sequence[Machine], blob_id: BlobId) -> list[Machine]:
    path = get_blob_path(blob_id)
    return [
        machine
        for machine in machines
        if (data := machine.disk.durable_files.get(path)) is not None
        and blob_id.endswith(blake3(data).hexdigest())
    ]
