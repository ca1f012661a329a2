"""Decides whether a ticket is too old to be redeemed. Pure."""

from stagewise.protocol.storage import LedgerPosition
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.invitation import Ticket


def is_ticket_expired(
    ticket: Ticket, receipt: LedgerPosition | None, ledger: LedgerState, unix_time: float
) -> bool:
    """A restore discards the enrolments after its backup, and those workers must enrol again.

    So a ticket that was valid at the time of the backup stays valid with a `receipt` that the same
    key got before the restore.
    """
    if ticket.expiry_unix_time is None:
        return False
    if receipt is not None and receipt.history_id < ledger.history_id:
        unix_time = ledger.backup_unix_time
    return unix_time >= ticket.expiry_unix_time
