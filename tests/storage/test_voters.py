"""The ledger accepts a commit only if enough of its stage's voters took part."""

import pytest
from msgspec.structs import replace

from stagewise.config import VerificationConfig
from stagewise.deployment.phases.inheritance import create_inheritance
from stagewise.protocol.records import InvitationBinding, Restore, Revocation, Voters
from stagewise.storage.errors import RecordError
from stagewise.verifier.members import StageMembers
from tests.storage.records import create_commit, create_first_records, create_state


def apply_commit(state, **stage_fields):
    commit = create_commit(state)
    state.apply(replace(commit, stages=(replace(commit.stages[0], **stage_fields),)))


def test_voters_apply_until_a_commit_names_others():
    state = create_state(create_first_records(1, 4))
    apply_commit(state, voters=Voters((0, 1), 2))
    with pytest.raises(RecordError, match="1 voters took part, and a step needs 2"):
        apply_commit(state, contributors=(2, 3), auditors=(0,))
    apply_commit(state, contributors=(1, 2), auditors=(0,))
    apply_commit(state, contributors=(2, 3), voters=Voters((0, 1, 2, 3), 2))
    assert state.voters == {0: Voters((0, 1, 2, 3), 2)}


@pytest.mark.parametrize("record", [Revocation(("first",)), Restore(0.0)])
def test_commit_on_trust_is_refused_once_the_trust_has_ended(record):
    worker_ids = {"first": 0, "second": 0}
    state = create_state([*create_first_records(1, 4), InvitationBinding(worker_ids, worker_ids)])
    apply_commit(state, voters=Voters((0,), 1, are_trusted=True))
    state.apply(record)
    with pytest.raises(RecordError, match="is not trusted"):
        apply_commit(state)


def test_binding_that_follows_the_revocation_gives_no_trust():
    worker_ids = {"revoked": 0, "valid": 1}
    records = Revocation(("revoked",)), InvitationBinding(worker_ids, worker_ids)
    state = create_state([*create_first_records(1, 4), *records])
    assert state.get_trusted_workers() == state.bound_invitations == {"valid": 1}
    assert create_inheritance(state, {}).trusted_invitations == {"valid": 1}
    (members := StageMembers(0, VerificationConfig())).follow_ledger(None, state)
    assert members.trusted_ids == {1}
    apply_commit(state, voters=Voters((0,), 1, are_trusted=True))  # As release 0.6.0 stored it.
