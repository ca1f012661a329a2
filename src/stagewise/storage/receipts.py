"""Receipts let workers prove that the ledger had confirmed records which the disks have lost.

A verifier authenticates its confirmed position with a key that all verifiers share. A worker keeps
the latest receipt, and presents it when it joins. It can withhold one, but cannot forge one, so a
receipt never blocks a ledger that has every record that a leader confirmed.
"""

import hashlib
import hmac

import msgspec

from stagewise.protocol.storage import LedgerPosition
from stagewise.storage.chain import Chain
from stagewise.storage.errors import LedgerConflictError
from stagewise.storage.ledger_state import LedgerState

TAG_BYTES = 16
OWNER_HASH_BYTES = 12
PRESENTATION_LIFETIME_SECONDS = 60.0
"""How long a presented receipt counts as its owner's latest. Workers retry within 30 s."""
EMPTY_POSITION = LedgerPosition(0, 0, 0, 0)
"""Every ledger includes it, so the operator presents it to accept the reachable one."""


class _OwnedPosition(LedgerPosition, frozen=True):
    """The content of a receipt. It also decodes as a `LedgerPosition`."""

    owner_hash: bytes = b""
    """Of the worker's public key. Releases up to 0.6.0 omit it."""


def get_position(state: LedgerState) -> LedgerPosition:
    epoch, length, head_hash = state.receipt_head
    return LedgerPosition(
        state.history_id, epoch, length, state.committed_step_count, head_hash, state.copy_id
    )


def get_operator_position(state: LedgerState) -> LedgerPosition:
    """Name only the history of an unused restore, which the operator may abandon."""
    if state.is_restore_unused and state.is_paused:
        return LedgerPosition(state.history_id, state.history_id, 0, 0, "", state.copy_id)
    return get_position(state)


def create_receipt(key: bytes, state: LedgerState, public_key: bytes) -> bytes:
    fields = msgspec.structs.asdict(get_position(state))
    content = msgspec.msgpack.encode(_OwnedPosition(**fields, owner_hash=_hash_owner(public_key)))
    return _compute_tag(key, content) + content


def open_receipt(key: bytes, receipt: bytes) -> LedgerPosition | None:
    """Return the position in `receipt`, or None if no verifier of the run has created it."""
    tag, content = receipt[:TAG_BYTES], receipt[TAG_BYTES:]
    if not hmac.compare_digest(tag, _compute_tag(key, content)):
        return None
    return msgspec.msgpack.decode(content, type=LedgerPosition)


def is_receipt_owner(receipt: bytes, public_key: bytes) -> bool:
    """Return whether `receipt`, which `open_receipt` has accepted, was sent to `public_key`."""
    content = msgspec.msgpack.decode(receipt[TAG_BYTES:], type=_OwnedPosition)
    return content.owner_hash in (b"", _hash_owner(public_key))


def decode_unverified_receipt(receipt: bytes) -> LedgerPosition | None:
    """Ignore the tag, whose key a rotation may have replaced. The position can be a forgery."""
    try:
        position = msgspec.msgpack.decode(receipt[TAG_BYTES:], type=LedgerPosition)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    return position if position.length > 0 else None


async def lacks_position(chain: Chain, position: LedgerPosition) -> bool:
    """Return whether the log of `chain` should include `position`, and does not."""
    try:
        return is_position_required(position, chain.state) and not await chain.has_prefix(
            position.length, position.head_hash
        )
    except LedgerConflictError:
        return True


def is_position_required(position: LedgerPosition, state: LedgerState) -> bool:
    """Return whether a ledger with `state` is outdated unless it includes `position`.

    A restore discards the records of earlier histories on purpose, and a trial copy is another run.
    A ledger without an epoch precedes every history.
    """
    is_required = position.copy_id == state.copy_id and position.history_id >= state.history_id
    return (is_required or not state.epoch) and not state.needs_unused_epoch


def is_other_restore(position: LedgerPosition, state: LedgerState) -> bool:
    """Return whether only clocks may order the histories of `position` and `state`."""
    ordered_ids = (*position.earlier_history_ids, position.history_id)
    return state.is_restored and state.history_id not in ordered_ids


def _hash_owner(public_key: bytes) -> bytes:
    return hashlib.sha256(public_key).digest()[:OWNER_HASH_BYTES]


def _compute_tag(key: bytes, content: bytes) -> bytes:
    return hmac.digest(key, content, "sha256")[:TAG_BYTES]
