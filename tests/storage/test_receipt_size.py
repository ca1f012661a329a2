"""A worker's `Hello` must have room for any receipt."""

import secrets

from stagewise.protocol.worker import MAX_RECEIPT_BYTES
from stagewise.storage import receipts
from stagewise.storage.entry import HASH_BYTES
from tests.storage.records import create_first_records, create_state


def test_receipt_of_a_long_restored_run_fits_its_limit(monkeypatch):
    state = create_state(create_first_records())
    head_hash = secrets.token_hex(HASH_BYTES)
    position = receipts.LedgerPosition(*[2**63] * 4, head_hash, secrets.token_hex(8))
    monkeypatch.setattr(receipts, "get_position", lambda state: position)
    assert len(receipts.create_receipt(bytes(32), state, bytes(32))) <= MAX_RECEIPT_BYTES
