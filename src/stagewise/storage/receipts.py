"""Receipts let workers prove that the ledger had confirmed records which the disks have lost.

A verifier authenticates its confirmed position with a key from the run's secret. A worker keeps
the latest receipt, and presents it when it joins. It can withhold one, but cannot forge one, so a
receipt never blocks a ledger that is complete.
"""

import hmac
from collections.abc import Iterable

import msgspec

from stagewise.protocol.storage import LedgerPosition
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.identity import derive_secret

TAG_BYTES = 16


def get_position(state: LedgerState) -> LedgerPosition:
    return LedgerPosition(state.history_id, state.epoch, state.length, state.committed_step_count)


def create_receipt(run_secret: bytes, state: LedgerState) -> bytes:
    content = msgspec.msgpack.encode(get_position(state))
    return _compute_tag(run_secret, content) + content


def open_receipt(run_secret: bytes, receipt: bytes) -> LedgerPosition | None:
    """Return the position in `receipt`, or None if no verifier of the run has created it."""
    tag, content = receipt[:TAG_BYTES], receipt[TAG_BYTES:]
    if not hmac.compare_digest(tag, _compute_tag(run_secret, content)):
        return None
    return msgspec.msgpack.decode(content, type=LedgerPosition)


def find_later_position(
    positions: Iterable[LedgerPosition], state: LedgerState, last_epoch: int, length: int
) -> LedgerPosition | None:
    """Return the latest of `positions` after the end of a log whose confirmed part is `state`.

    A restore discards later records on purpose, so only positions of the same history count.
    """
    later = (
        position
        for position in positions
        if (position.epoch, position.length) > (last_epoch, length)
        and (position.history_id == state.history_id or not last_epoch)
    )
    return None if state.needs_unused_epoch else max(later, default=None)


def _compute_tag(run_secret: bytes, content: bytes) -> bytes:
    return hmac.digest(derive_secret(run_secret, "ledger receipt"), content, "sha256")[:TAG_BYTES]
