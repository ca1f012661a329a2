"""The operator's request that lists new invitations in the ledger."""

from stagewise.protocol.base import Message
from stagewise.protocol.records import InvitationBatch


class RecordInvitations(Message, frozen=True):
    """Operator to coordinator. The reply follows the durable record. It is idempotent."""

    batch: InvitationBatch
