"""Decides whether a ticket is too old to be redeemed. Pure."""

import hmac

from stagewise.protocol.storage import LedgerPosition
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.receipts import is_receipt_owner, open_receipt
from stagewise.transport.identity import Credentials
from stagewise.transport.invitation import Ticket

RESERVATION_SECONDS = 2 * 86_400
"""How long a reserved ticket outlasts its expiry. It covers two occurrences of any `--hours`."""
EARLIER_PHASE_POSITION = LedgerPosition(-1, 0, 0, 0)
"""Its history precedes each one of this phase."""


def create_reservation(key: bytes, ticket: Ticket, public_key: bytes, ledger: LedgerState) -> bytes:
    """The ledger records no reservation, so `ticket` still enrols only the first key that joins.

    It is valid only in this run and history, since others can lack the batch that has replaced it.
    """
    scope = f"reservation\0{ledger.run_id}\0{ledger.history_id}\0{ticket.invitation_id}\0"
    statement = scope.encode() + public_key
    return hmac.digest(hmac.digest(key, b"reservation key", "sha256"), statement, "sha256")


def find_lost_enrolment(
    credentials: Credentials, receipt: bytes, public_key: bytes, ledger: LedgerState
) -> LedgerPosition | None:
    """Return where `receipt` shows an enrolment of `public_key`, if `ledger` lacks that."""
    position = open_receipt(credentials.receipt_key, receipt)
    if any(open_receipt(key, receipt) for key in credentials.earlier_receipt_keys or ()):
        position = EARLIER_PHASE_POSITION
    is_lost = position is not None and public_key not in ledger.workers_by_key
    return position if is_lost and is_receipt_owner(receipt, public_key) else None


def is_ticket_expired(
    ticket: Ticket,
    receipt: LedgerPosition | None,
    ledger: LedgerState,
    unix_time: float,
    is_reserved: bool = False,
) -> bool:
    """A restore discards the enrolments after its backup, and those workers must enrol again.

    So a ticket that was valid at the time of the earliest restored backup stays valid with a
    `receipt` of `find_lost_enrolment`. No lost enrolment used a ticket that still gives trust.
    """
    if ticket.expiry_unix_time is None:
        return False
    if (
        receipt is not None
        and receipt.history_id < ledger.history_id
        and ticket.trust_unix_time <= max(ledger.restore_revision, ledger.min_trust_unix_time)
    ):
        unix_time = ledger.backup_unix_time or unix_time
    if is_reserved and not _is_replaced(ticket.invitation_id, ticket.expiry_unix_time, ledger):
        unix_time -= RESERVATION_SECONDS
    return unix_time >= ticket.expiry_unix_time


def _is_replaced(invitation_id: str, expiry_unix_time: int, ledger: LedgerState) -> bool:
    """The operator sees a reserved invitation as expired, and may give its label another one."""
    batches = ledger.invitation_batches.values()
    labels = {batch.label for batch in batches if invitation_id in batch.invitation_ids} - {""}
    return any(batch.label in labels and batch.unix_time >= expiry_unix_time for batch in batches)
