"""Receipts let workers prove that the ledger had confirmed records which the disks have lost.

A verifier authenticates its confirmed position with a key from the run's secret. A worker keeps
the latest receipt, and presents it when it joins. It can withhold one, but cannot forge one, so a
receipt never blocks a ledger that is complete.
"""

import hmac
from collections.abc import Iterable

import msgspec

from stagewise.protocol.storage import LedgerPosition
from stagewise.storage.chain import Chain
from stagewise.storage.errors import LedgerConflictError
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.identity import derive_secret

TAG_BYTES = 16


def get_position(state: LedgerState) -> LedgerPosition:
    return LedgerPosition(
        state.history_id, state.epoch, state.length, state.committed_step_count, state.head_hash
    )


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
    """Return the latest of `positions` after the end of a log whose confirmed part is `state`."""
    later = (
        position
        for position in positions
        if (position.epoch, position.length) > (last_epoch, length)
        and _is_same_history(position, state)
    )
    return max(later, default=None)


async def lacks_position(chain: Chain, position: LedgerPosition) -> bool:
    """Return whether the log of `chain` should include `position`, and does not."""
    try:
        return _is_same_history(position, chain.state) and not await chain.has_prefix(
            position.length, position.head_hash
        )
    except LedgerConflictError:
        return True


def _is_same_history(position: LedgerPosition, state: LedgerState) -> bool:
    """A restore discards records on purpose. A ledger without an epoch precedes every history."""
    is_same = position.history_id == state.history_id or not state.epoch
    return is_same and not state.needs_unused_epoch


def _compute_tag(run_secret: bytes, content: bytes) -> bytes:
    return hmac.digest(derive_secret(run_secret, "ledger receipt"), content, "sha256")[:TAG_BYTES]
