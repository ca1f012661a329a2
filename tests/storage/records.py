"""Builders of valid ledger records."""

from collections.abc import Iterable, Iterator
from contextlib import closing
from itertools import islice
from pathlib import Path

from stagewise.config import ModelConfig, StorageConfig
from stagewise.protocol.records import (
    Assignment,
    AttemptId,
    Commit,
    Enrolment,
    Epoch,
    Eviction,
    EvictionDecision,
    Evidence,
    Genesis,
    Placement,
    Record,
    StageCommit,
    WorkerIdentity,
)
from stagewise.storage.blobs import create_blob_id
from stagewise.storage.chain import CONFIRMED_LENGTH_KEY
from stagewise.storage.entry import create_entry, encode_checked
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import MAX_BATCH_COUNT
from stagewise.storage.sqlite_log import LedgerFile

GENESIS = Genesis("run", ModelConfig(stage_count=2, layer_count=2))
HOLDERS = ("verifier-0", "verifier-1")


def create_worker(worker_id: int, stage_index: int = 0) -> WorkerIdentity:
    key = worker_id.to_bytes(32)
    return WorkerIdentity(worker_id, stage_index, key, f"invitation-{worker_id}", "volunteer")


def create_eviction(worker_id: int) -> Eviction:
    return Eviction((EvictionDecision(worker_id, Evidence("scale", 0, 1, 9.0, 5.0, "detail")),))


def create_first_records(
    stage_count: int = 2, workers_per_stage: int = 2, **retention: int
) -> list[Record]:
    """Return the records before the first commit. Worker `i` is in stage `i % stage_count`."""
    worker_ids = range(stage_count * workers_per_stage)
    return [
        Genesis("run", ModelConfig(stage_count=stage_count, layer_count=stage_count)),
        Epoch(1, "coordinator-0", StorageConfig(**retention)),
        Assignment((Placement(*HOLDERS),) * stage_count),
        Enrolment(tuple(create_worker(index, index % stage_count) for index in worker_ids)),
    ]


def create_state(records: Iterable[Record]) -> LedgerState:
    state = LedgerState()
    for record in records:
        state.apply(record)
    return state


def create_commit(state: LedgerState, snapshot_interval: int = 32, **fields: object) -> Commit:
    """Return a valid next commit of 256 samples, with `fields` replaced."""
    version = state.committed_step_count + 1

    def create_id(name: str) -> str:
        return create_blob_id(state.attempt_count, name.encode())

    stages = []
    for index, previous in enumerate(state.stages):
        has_snapshot = previous is None or version % snapshot_interval == 0
        stages.append(
            StageCommit(
                weights_hash=create_id(f"weights {index} {version}")[-64:],
                replica_hash=create_id(f"replica {index} {version}")[-64:],
                snapshot=create_id(f"snapshot {index}") if has_snapshot else previous.snapshot,
                snapshot_version=version if has_snapshot else previous.snapshot_version,
                update=None if has_snapshot else create_id(f"update {index}"),
                detector=create_id(f"detector {index}"),
                holders=HOLDERS,
                contributors=tuple(sorted(state.eligible_worker_ids[index])),
                settings_hash=state.settings_hash,
            )
        )
    defaults = {
        "attempt": AttemptId(state.epoch, state.attempt_count, state.committed_step_count),
        "stages": tuple(stages),
        "routes": create_id("routes"),
        "planned_count": 256,
        "requeued": {},
        "dropped": (),
        "loss": 1.0,
        "gradient_norm": 1.0,
        "unix_time": 0.0,
        "settings_hash": state.settings_hash,
        "phase_seconds": {"flow": 1.0, "reduce": 1.0, "prepare": 1.0},
    }
    return Commit(**defaults | fields)


def generate_history(first_records: list[Record], step_count: int) -> Iterator[Record]:
    yield from first_records
    state = create_state(first_records)
    for _ in range(step_count):
        state.apply(commit := create_commit(state))
        yield commit


def encode_records(records: Iterable[Record]) -> Iterator[bytes]:
    """Yield a valid hash chain, whether or not the records are valid."""
    epoch, previous_hash = 0, ""
    for index, record in enumerate(records):
        epoch = record.epoch if isinstance(record, Epoch) else epoch
        entry = create_entry(index, epoch, previous_hash, record)
        previous_hash = entry.hash
        yield entry.data


def write_ledger(directory: Path, records: Iterable[Record]) -> None:
    """Replace the ledger of a node with `records`, all confirmed."""
    entries = encode_records(records)
    with closing(LedgerFile(directory)) as file:
        file.quarantine_file()
        while batch := list(islice(entries, MAX_BATCH_COUNT)):
            file.append(file.get_length(), batch)
        file.write_metadata(CONFIRMED_LENGTH_KEY, encode_checked(file.get_length()), True)
