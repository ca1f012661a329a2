"""The events that monitoring outputs receive: flat, JSON-compatible summaries of ledger records."""

from collections.abc import Callable, Iterator
from typing import Any

import msgspec

from stagewise.protocol.records import (
    Commit,
    Enrolment,
    Eviction,
    Initialization,
    InvitationBatch,
    InvitationBinding,
    Rebalance,
    Record,
    Refusal,
    Renaming,
    Revocation,
    SnapshotAdoption,
    SnapshotRelease,
    Strikes,
)

Event = dict[str, Any]
WriteEvent = Callable[[Event], None]


def create_event(name: str, unix_time: float, /, **fields: Any) -> Event:
    """Returns an event. A `unix_time` in `fields` takes precedence."""
    return {"format_version": 1, "event": name, "unix_time": unix_time, **fields}


def describe_record(record_index: int, record: Record, unix_time: float) -> Iterator[Event]:
    """Yields the events of one record. Keys, invitation IDs and blob IDs are omitted."""
    for event_index, fields in enumerate(_get_record_fields(record)):
        position = {"record_index": record_index, "event_index": event_index}
        yield create_event(type(record).__name__.lower(), unix_time, **position, **fields)


def get_scalars(commit_event: Event) -> dict[str, float]:
    """Returns the values of a `commit` event that are plotted against the step."""
    phase_seconds, validation = commit_event["phase_seconds"], commit_event["validation"]
    return {
        **({} if commit_event["loss"] is None else {"train/loss": commit_event["loss"]}),
        **({"validation/loss": validation["loss"]} if validation else {}),
        "train/gradient_norm": commit_event["gradient_norm"],
        "microbatches/admitted": commit_event["admitted_count"],
        "microbatches/requeued": commit_event["requeued_count"],
        "microbatches/dropped": commit_event["dropped_count"],
        "seconds/total": sum(phase_seconds.values()),
        **{f"seconds/{phase}": seconds for phase, seconds in phase_seconds.items()},
    }


def _get_record_fields(record: Record) -> list[dict[str, Any]]:
    match record:
        case Commit():
            return [
                {
                    "unix_time": record.unix_time,
                    "step": record.attempt.step,
                    "attempt_number": record.attempt.number,
                    "loss": record.loss,
                    "gradient_norm": record.gradient_norm,
                    "admitted_count": record.admitted_count,
                    "requeued_count": len(record.requeued),
                    "dropped_count": len(record.dropped),
                    "phase_seconds": record.phase_seconds,
                    "validation": msgspec.to_builtins(record.validation),
                }
            ]
        case Refusal():
            return [
                {
                    "unix_time": record.unix_time,
                    "step": record.attempt.step,
                    "attempt_number": record.attempt.number,
                    "stage_index": record.stage_index,
                    "cause": record.cause,
                }
            ]
        case Enrolment():
            return [
                {"worker_id": w.worker_id, "stage_index": w.stage_index, "name": w.name}
                for w in record.workers
            ]
        case Initialization():
            return [{"weights_hashes": [stage.weights_hash for stage in record.stages]}]
        case SnapshotAdoption():
            return [{"stage_index": record.stage_index, "step": record.snapshot_version}]
        case SnapshotRelease():
            return [{"snapshot_count": len(record.snapshots)}]
        case InvitationBinding():
            return [{"worker_id": worker_id} for worker_id in record.worker_ids.values()]
        case Renaming():
            return [{"worker_id": key, "name": name} for key, name in record.names.items()]
        case InvitationBatch() | Revocation():
            return [{"invitation_count": len(record.invitation_ids)}]
        case Rebalance():
            return [{"worker_id": m.worker_id, "stage_index": m.stage_index} for m in record.moves]
        case Strikes():
            return [{"worker_id": worker_id} for worker_id in record.records]
        case Eviction():
            return [msgspec.to_builtins(decision) for decision in record.decisions]
    fields = msgspec.to_builtins(record)
    del fields["type"]
    return [fields]
