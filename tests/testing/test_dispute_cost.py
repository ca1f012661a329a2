"""Each contradicting review wakes an audit, so its work must not grow with the share."""

from stagewise.verifier.audits.audit import _Audit
from stagewise.verifier.audits.auditors import Auditors
from tests.testing.harness_runs import create_harness


def test_audit_counts_only_the_vote_of_its_first_disputed_claim(monkeypatch):
    create_vote, advance_votes = Auditors.create_vote, _Audit._advance_votes
    votes, dispute_vote_counts = [], []

    def record_vote(*arguments):
        votes.append(create_vote(*arguments))
        return votes[-1]

    def record_vote_count(audit):
        votes.clear()
        has_verdict = advance_votes(audit)
        if any(vote.is_disputed for vote in votes):
            dispute_vote_counts.append(len(votes))
        return has_verdict

    monkeypatch.setattr(Auditors, "create_vote", record_vote)
    monkeypatch.setattr(_Audit, "_advance_votes", record_vote_count)
    with create_harness() as harness:
        harness.add_attacks(["noise,stage=1"])
        harness.run_steps(2)
    assert set(dispute_vote_counts) == {1}
