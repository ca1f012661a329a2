"""A worker whose enrolment a restore has discarded can use its invitation after the expiry."""

import pytest

from stagewise.deployment.phases.inheritance import create_inheritance
from stagewise.protocol.inheritance import encode_inheritance
from stagewise.protocol.records import Epoch, Genesis, Restore
from stagewise.storage.receipts import create_receipt
from stagewise.transport.authority import Authority
from stagewise.transport.invitation import Ticket
from stagewise.verifier.ticket_expiry import find_lost_enrolment, is_ticket_expired
from tests.storage.records import GENESIS, create_first_records, create_state, create_worker

LOST_KEY, ENROLLED_KEY = create_worker(99).public_key, create_worker(0).public_key


@pytest.mark.parametrize(
    ("operations", "is_extended"),
    [
        (["restore"], True),
        (["restore", "restore"], True),
        (["restore", "phase"], True),
        (["restore", "phase", "restore", "phase"], True),
        (["phase"], False),
    ],
)
def test_receipt_extends_a_ticket_after_further_restores_and_phases(operations, is_extended):
    def is_expired(ticket, owner_key=LOST_KEY, public_key=LOST_KEY):
        receipt = create_receipt(first_key, create_state(create_first_records()), owner_key)
        credentials = authority.issue_credentials("verifier-0")
        position = find_lost_enrolment(credentials, receipt, public_key, ledger)
        return is_ticket_expired(ticket, position, ledger, 9000.0)

    authority, ledger = Authority.create(), create_state(create_first_records())
    first_key = authority.issue_credentials("verifier-0").receipt_key
    for number, operation in enumerate(operations, 1):
        if operation == "restore":
            ledger.apply(Restore(1000.0 * number))
            ledger.apply(Epoch(1_000_000 * number + 100_000, ""))
        else:
            inheritance = encode_inheritance(create_inheritance(ledger, {}))
            ledger = create_state([Genesis("next", GENESIS.model, inheritance), Epoch(1, "")])
            authority = authority.create_next_phase()
    assert is_expired(ticket := Ticket("id", None, 0, 1500)) != is_extended
    assert is_expired(ticket, public_key=b"another key")
    assert is_expired(ticket, ENROLLED_KEY, ENROLLED_KEY)
    assert is_expired(Ticket("before the backup", None, 0, 500))
    assert is_expired(Ticket("trusted after the restores", None, 8000, 8500))
