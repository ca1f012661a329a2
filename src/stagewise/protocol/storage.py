"""The messages that replicate the ledger and the blobs between trusted nodes."""

import msgspec

from stagewise.protocol.base import Message
from stagewise.protocol.records import BlobId
from stagewise.protocol.topology import NodeLocation


class LedgerPosition(msgspec.Struct, frozen=True, order=True, array_like=True):
    """The end of the confirmed records at one time. Within a history, later ones are greater."""

    history_id: int
    epoch: int
    length: int
    committed_step_count: int
    head_hash: str = ""
    copy_id: str = ""
    earlier_history_ids: tuple[int, ...] = ()
    """In the operator's position: the histories that its commands saw before this one."""


class GetMirrorStatus(Message, frozen=True):
    """Coordinator to mirror. Changes nothing. The reply is `MirrorStatus`."""


class RequestPromise(Message, frozen=True):
    """Coordinator to mirror: durably reject all lower epochs. The reply is `MirrorStatus`."""

    epoch: int
    coordinator: str
    location_hash: str = ""
    """Of the coordinator. It distinguishes two running copies of one bundle."""


class MirrorStatus(Message, frozen=True):
    """The log and the promise of one mirror."""

    incarnation: int
    """A random number that changes when the mirror restarts or discards its log."""
    promised_epoch: int
    live_leader: str | None
    """The coordinator that the mirror heard within `failover_seconds`."""
    is_voter: bool
    """The log on this disk has caught up with a leader at some time."""
    is_current: bool
    """This incarnation has caught up with a leader, so its disk is not an old copy."""
    last_epoch: int
    length: int
    confirmed_length: int
    confirmed_hash: str
    location: NodeLocation | None = None
    leader_location_hash: str = ""
    """Of `live_leader`. Empty until this incarnation has heard it."""
    receipts: tuple[LedgerPosition, ...] = ()
    """The positions that workers have proved, and that the mirror has not found in its log."""
    is_restored: bool = False
    coordinator_hosts: tuple[str, ...] = ()
    """As in the mirror's run file."""
    worker_positions: tuple[tuple[str, LedgerPosition], ...] = ()
    """The invitation ID and the receipt of each worker that has lately joined without a leader."""

    def follows_other(self, coordinator: str, location_hash: str) -> bool:
        """Return whether the live leader is another process than the given one."""
        return self.live_leader is not None and (
            self.live_leader != coordinator or self.leader_location_hash not in ("", location_hash)
        )


class AnnounceLedger(Message, frozen=True):
    """Mirror to coordinator: the members and the position of its log. The reply is `Done`."""

    verifiers: tuple[str, ...]
    position: LedgerPosition | None
    """None for a restored ledger that has had no leader yet."""


class GetCoordinatorStatus(Message, frozen=True):
    """Coordinator or operator to coordinator. Changes nothing. The reply is `CoordinatorStatus`."""


class CoordinatorStatus(Message, frozen=True):
    """What one coordinator has confirmed, and whether it can have forgotten anything."""

    location: NodeLocation
    is_leading: bool
    is_current: bool
    """This process has won an election, or has seen a quorum follow another coordinator."""
    colocated_verifiers: tuple[str, ...] | None
    """Those on the machine of this disk when it was last current. None if it never was."""
    candidacy_epoch: int
    """The highest epoch for which it has requested promises."""
    confirmed_epoch: int
    confirmed_length: int
    confirmed_hash: str
    coordinator_hosts: tuple[str, ...] = ()
    """As in its run file."""
    disk_error: str | None = None
    lacks_lease: bool = False
    """If set, a command may have reported the entry after `confirmed_length`."""


class AppendEntries(Message, frozen=True):
    """Leader to mirror: entries, a confirmation or a heartbeat. The reply is `AppendResult`."""

    epoch: int
    coordinator: str
    start: int
    previous_hash: str
    """The hash of the leader's entry at index `start - 1`."""
    entries: tuple[bytes, ...]
    confirmed_length: int
    leader_length: int
    accepted_incarnation: int | None
    """This incarnation becomes current when it holds `leader_length` entries."""
    location_hash: str = ""
    """As in `RequestPromise`."""


class AppendResult(Message, frozen=True):
    """The mirror durably holds the leader's first `matched_length` entries."""

    matched_length: int
    incarnation: int
    is_voter: bool
    is_current: bool
    location: NodeLocation | None = None
    """Omitted once the leader has accepted this incarnation."""
    unmatched_receipt: LedgerPosition | None = None
    """A position that a worker has proved, and that the leader's entries so far do not include."""
    coordinator_hosts: tuple[str, ...] = ()
    """As in the mirror's run file. Omitted together with `location`."""


class GetDiskDelay(Message, frozen=True):
    """Coordinator to mirror. It overtakes all other requests. The reply is `DiskDelay`."""


class DiskDelay(Message, frozen=True):
    """The age of the oldest unfinished operation on the mirror's log, or 0 without one."""

    seconds: float


class ReadEntries(Message, frozen=True):
    """Coordinator to mirror: one batch of entries from index `start`. The reply is `Entries`."""

    start: int


class Entries(Message, frozen=True):
    """Consecutive encoded ledger entries."""

    entries: tuple[bytes, ...]


class GetLedgerState(Message, frozen=True):
    """Operator to mirror or leader. The reply is `EncodedLedgerState`."""

    min_length: int | None = None
    """If set, any coordinator that has confirmed this many records answers, even a standby."""


class EncodedLedgerState(Message, frozen=True):
    """The mirror's confirmed `LedgerState`, as MessagePack."""

    data: bytes


class StoreBlobs(Message, frozen=True):
    """Owner to backup. The reply follows when `inline` and `required` are all durable."""

    source: str
    """The verifier that the backup asks first for a required blob that it lacks."""
    inline: dict[BlobId, bytes]
    required: tuple[BlobId, ...]
    rehashes: bool = False
    """Check each required blob on the disk, even if it was intact earlier."""
    ledger_length: int = 0
    """Of the sender. A receiver with fewer records may not know yet that it holds the stage."""
    epoch: int = 0
    """Of the sender. A receiver that never gets this epoch has been replaced by another process."""


class ReadBlobChunk(Message, frozen=True):
    """To a verifier. The reply is `BlobChunk`, or the failure `blob_missing`."""

    blob_id: BlobId
    offset: int
    is_background: bool = False
    """No step waits for the reply, as in a backup or an export."""
    size: int | None = None
    """Default: the chunk size."""


class BlobChunk(Message, frozen=True):
    """A part of a blob. A chunk shorter than the chunk size is the last one."""

    data: memoryview

    def get_payload_size(self) -> int:
        return len(self.data)


class GetBlobProgress(Message, frozen=True):
    """To a verifier that handles a long request for `blob_ids`. The reply is `BlobProgress`."""

    blob_ids: tuple[BlobId, ...]


class BlobProgress(Message, frozen=True):
    """`chunk_count` changes whenever the verifier checks, downloads or writes one of the chunks."""

    chunk_count: int


class LeaseBlobs(Message, frozen=True):
    """Operator to verifier: delete none of `blob_ids` for `seconds`. The reply is `Done`."""

    blob_ids: tuple[BlobId, ...]
    seconds: float
    lease_id: str = ""
    """A later request with the same ID replaces this one."""
    suspends_collection: bool = False
    """Delete no garbage at all, because the operator has yet to read which blobs it needs."""


class ListBlobs(Message, frozen=True):
    """Operator to verifier. The reply is `BlobListing`."""


class BlobListing(Message, frozen=True):
    """The blobs on a verifier's disk, whether or not they are live and intact."""

    blob_ids: tuple[BlobId, ...]


class GetIntactStages(Message, frozen=True):
    """Verifier to verifier. The reply is `IntactStages`."""


class IntactStages(Message, frozen=True):
    """The stages whose current blobs, after `ledger_length` records, the process has verified."""

    epoch: int
    ledger_length: int
    stage_indices: tuple[int, ...]


MIRROR_REQUESTS = (
    GetMirrorStatus,
    RequestPromise,
    AppendEntries,
    ReadEntries,
    GetLedgerState,
    GetDiskDelay,
)
BLOB_REQUESTS = (StoreBlobs, ReadBlobChunk, GetBlobProgress, LeaseBlobs, ListBlobs)
