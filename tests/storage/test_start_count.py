"""The workers for which a run's first step waits."""

import pytest

from stagewise.config import RunConfig, SchedulingConfig, VerificationConfig
from stagewise.protocol.records import InvitationBatch
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.start_count import compute_start_count


def create_ledger(invitation_count):
    ledger = LedgerState()
    ledger.invitation_batches["0"] = InvitationBatch(0.0, "", (*map(str, range(invitation_count)),))
    return ledger


@pytest.mark.parametrize(
    ("invitation_count", "expected_count"), [(0, 1), (64, 2), (320, 10), (480, 15), (2048, 15)]
)
def test_default_is_half_of_the_invitations_of_each_of_16_stages(invitation_count, expected_count):
    assert compute_start_count(RunConfig(), create_ledger(invitation_count)) == expected_count


def test_revoked_invitations_do_not_count():
    ledger = create_ledger(480)
    ledger.revoked_invitation_ids.update(map(str, range(160)))
    assert compute_start_count(RunConfig(), ledger) == 10


def test_number_replaces_the_default():
    config = RunConfig(scheduling=SchedulingConfig(min_workers_per_stage=2))
    assert compute_start_count(config, create_ledger(480)) == 2


def test_default_adds_no_wait_to_a_trusted_number_of_workers():
    config = RunConfig(verification=VerificationConfig(min_live_workers=1))
    assert compute_start_count(config, create_ledger(480)) == 1


def test_later_phase_does_not_wait_for_the_invitations_of_its_predecessor():
    ledger = create_ledger(480)
    ledger.inherited_members = {0: ()}
    assert compute_start_count(RunConfig(), ledger) == 1
