"""Claims of one audit share a `Vote` where that changes no decision."""

import pytest

from stagewise.verifier.audits.audit import _Audit
from tests.testing.harness_runs import assert_evicted_without_damage, run_attacks


def test_shared_vote_differs_from_a_claims_own_only_in_its_digests(monkeypatch):
    create_votes = _Audit._create_votes

    def normalize_vote(vote):
        return vote._replace(digests=list(vote.digests)), vote.is_disputed

    def compare_votes(audit):
        disputed, votes = create_votes(audit)
        excluded_ids = audit._auditors.collect_excluded_ids()
        for claim, vote in votes.items():
            expected = audit._auditors.create_vote(claim, audit._auditor_count, excluded_ids)
            if normalize_vote(vote) != normalize_vote(expected):
                pytest.fail(f"{vote=}, {expected=}")
        return disputed, votes

    monkeypatch.setattr(_Audit, "_create_votes", compare_votes)
    attacks = ["changed_bit,stage=1,target=input_gradient", "zeros,stage=0"]
    assert_evicted_without_damage(run_attacks(attacks, start_step=4))
