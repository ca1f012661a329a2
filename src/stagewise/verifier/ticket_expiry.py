"""Decides whether a ticket is too old to be redeemed. Pure."""

import hmac

from stagewise.protocol.storage import LedgerPosition
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.invitation import Ticket

RESERVATION_SECONDS = 2 * 86_400
"""How long a reserved ticket outlasts its expiry. It covers two occurrences of any `--hours`."""


def create_reservation(key: bytes, ticket: Ticket, public_key: bytes) -> bytes:
    """The ledger records no reservation, so `ticket` still enrols only the first key that joins."""
    statement = b"reservation\0" + ticket.invitation_id.encode() + b"\0" + public_key
    return hmac.digest(hmac.digest(key, b"reservation key", "sha256"), statement, "sha256")


def is_ticket_expired(
    ticket: Ticket,
    receipt: LedgerPosition | None,
    ledger: LedgerState,
    unix_time: float,
    is_reserved: bool = False,
) -> bool:
    """A restore discards the enrolments after its backup, and those workers must enrol again.

    So a ticket that was valid at the time of the backup stays valid with a `receipt` that the same
    key got before the restore.
    """
    if ticket.expiry_unix_time is None:
        return False
    if receipt is not None and receipt.history_id < ledger.history_id:
        unix_time = ledger.backup_unix_time
    if is_reserved and not _is_replaced(ticket.invitation_id, ticket.expiry_unix_time, ledger):
        unix_time -= RESERVATION_SECONDS
    return unix_time >= ticket.expiry_unix_time


def _is_replaced(invitation_id: str, expiry_unix_time: int, ledger: LedgerState) -> bool:
    """The operator sees a reserved invitation as expired, and may give its label another one."""
    batches = ledger.invitation_batches.values()
    labels = {batch.label for batch in batches if invitation_id in batch.invitation_ids} - {""}
    return any(batch.label in labels and batch.unix_time >= expiry_unix_time for batch in batches)
