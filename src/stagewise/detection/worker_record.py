"""What is stored about one worker, in the ledger and in its stage's detector state."""

import msgspec

from stagewise.protocol.records import Evidence

EXPIRED_ATTEMPT_NUMBER = -(2**31)


class WorkerRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """Only `worker_states.apply_event` changes it. Time is counted in attempts."""

    strike_attempts: tuple[int, ...] = ()
    """The attempt of the wrong result behind each strike, including the expired ones."""
    evidence: Evidence | None = None
    """Describes the last strike, which evicts if its score exceeds its threshold."""
    is_verified: bool = True
    """False from a strike or a failure until the worker has passed a later task."""
    backoff_end: int = 0
    """The first attempt after the last failure's backoff."""
    backoff_length: int = 0
    next_pause_attempt: int = 0
    """The first attempt in which a pause does not lengthen the backoff."""


class _Version4Record(msgspec.Struct):
    """The fields of releases 0.4.0 and 0.5.0 that still have a meaning."""

    strikes: tuple[float, int] = (0.0, 0)
    """A score, and the attempt of the last strike."""
    total_strike_count: int = 1
    needs_shadow_share: bool = False


def encode_record(record: WorkerRecord) -> bytes:
    return msgspec.msgpack.encode(record)


def decode_record(data: bytes | msgspec.Raw) -> WorkerRecord:
    """Empty `data` is the record of a worker that has never failed.

    Only the last strike of a migrated record counts toward an eviction, because the workers of
    those releases did not protect themselves against a second one.
    """
    if not len(data):
        return WorkerRecord()
    record = msgspec.msgpack.decode(data, type=WorkerRecord)
    if record.evidence is None or record.strike_attempts:
        return record
    old = msgspec.msgpack.decode(data, type=_Version4Record)
    attempts = (EXPIRED_ATTEMPT_NUMBER,) * (old.total_strike_count - 1) + old.strikes[1:]
    return msgspec.structs.replace(
        record, strike_attempts=attempts, is_verified=not old.needs_shadow_share
    )
