"""What a later phase takes over from the ledger of its predecessor."""

import zlib

import msgspec

from stagewise.protocol.invitation_ids import IdRange
from stagewise.protocol.records import CarriedEviction, Evidence, WorkerIdentity

MAX_INHERITANCE_BYTES = 1_000_000
"""About 10,000 enrolments. One record also has room for 500 that follow the last check."""

StoredMember = tuple[int, int, int | None, int, int]
"""The fields of `detection.membership.Member`."""


class Inheritance(msgspec.Struct, frozen=True):
    """The fields are those of `LedgerContents`. Attempts and commits count from the new start."""

    workers: tuple[WorkerIdentity, ...]
    """With their current names and stages."""
    evictions: dict[int, Evidence]
    worker_records: dict[int, bytes]
    revoked_keys: tuple[bytes, ...]
    revoked_invitation_ids: tuple[IdRange, ...]
    bound_invitations: dict[str, int]
    trusted_invitations: dict[str, int]
    min_trust_unix_time: int
    guest_assignments: dict[int, int]
    enrolment_counts: dict[int, int]
    inherited_members: dict[int, tuple[StoredMember, ...]]
    committed_step_counts: dict[int, int]
    accepted_microbatch_counts: dict[int, int]
    audited_microbatch_counts: dict[int, int]
    evicted_invitation_ids: tuple[str, ...] = ()
    carried_evictions: dict[int, CarriedEviction] = {}
    backup_unix_time: float = 0.0
    history_id: int = 0
    """Of the predecessor's ledger. It orders the revocations and the enrolments of that run."""


def encode_inheritance(inheritance: Inheritance) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(inheritance))


def decode_inheritance(data: bytes) -> Inheritance:
    """Raise `ValueError` if `data` is damaged."""
    try:
        return msgspec.msgpack.decode(zlib.decompress(data), type=Inheritance)
    except (zlib.error, msgspec.DecodeError) as error:
        raise ValueError(f"the inheritance is damaged: {error}") from None
