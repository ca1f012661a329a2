"""A worker keeps the receipt that shows a loss of records. All times are virtual."""

from msgspec.structs import replace

from stagewise.storage.mirror import LedgerMirror
from stagewise.storage.receipts import open_receipt
from tests.verifier.test_scheduling import create_harness
from tests.verifier.test_worker_sessions import run_for_seconds, sessions  # noqa: F401


def test_worker_with_an_unchecked_receipt_of_another_branch_is_not_served(
    sessions,  # noqa: F811
    monkeypatch,
):
    def open_foreign_receipt(*arguments):
        return replace(open_receipt(*arguments), head_hash="other")

    with create_harness(2) as harness:
        harness.run_steps(1)
        run_for_seconds(harness, 2)
        monkeypatch.setattr("stagewise.verifier.admission.open_receipt", open_foreign_receipt)
        monkeypatch.setattr(LedgerMirror, "add_receipt", lambda *_: None)
        session_count = len(sessions)
        sessions[0][1].connection.close("reconnect")
        run_for_seconds(harness, 5)
        assert len(sessions) == session_count
        monkeypatch.setattr("stagewise.verifier.admission.open_receipt", open_receipt)
        harness.run_until(lambda: len(sessions) > session_count)
