"""The workers for which a run's first step waits."""

import pytest

from stagewise.config import RunConfig, SchedulingConfig, VerificationConfig
from stagewise.protocol.records import InvitationBatch, WorkerIdentity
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
    assert compute_start_count(RunConfig(), create_ledger(invitation_count), 0.0) == expected_count


def test_revoked_invitations_do_not_count():
    ledger = create_ledger(480)
    ledger.revoked_invitation_ids.update(map(str, range(160)))
    assert compute_start_count(RunConfig(), ledger, 0.0) == 10


def test_number_replaces_the_default():
    config = RunConfig(scheduling=SchedulingConfig(min_workers_per_stage=2))
    assert compute_start_count(config, create_ledger(480), 0.0) == 2


def test_default_adds_no_wait_to_a_trusted_number_of_workers():
    config = RunConfig(verification=VerificationConfig(min_live_workers=1))
    assert compute_start_count(config, create_ledger(480), 0.0) == 1


def test_later_phase_does_not_wait_for_the_invitations_of_its_predecessor():
    ledger = create_ledger(480)
    ledger.inherited_members = {0: ()}
    assert compute_start_count(RunConfig(), ledger, 0.0) == 1


def add_batch(ledger, count, **fields):
    index = len(ledger.invitation_batches)
    invitation_ids = tuple(f"{index}-{number}" for number in range(count))
    batch = InvitationBatch(float(index), "", invitation_ids, **fields)
    ledger.invitation_batches[invitation_ids[0]] = batch
    return invitation_ids


def test_expired_invitations_count_only_if_they_are_used():
    ledger = LedgerState()
    ledger.used_invitation_ids.update(add_batch(ledger, 480, expiry_unix_time=100)[:96])
    assert [compute_start_count(RunConfig(), ledger, time) for time in (99.0, 100.0)] == [15, 3]


def test_rotated_invitations_do_not_count():
    ledger = LedgerState()
    add_batch(ledger, 480, ticket_key=b"old")
    add_batch(ledger, 64, ticket_key=b"new")
    assert compute_start_count(RunConfig(), ledger, 0.0) == 2


def test_invitations_that_name_a_stage_count_only_there():
    ledger = LedgerState()
    add_batch(ledger, 32)
    for stage_index in range(16):
        add_batch(ledger, 4 if stage_index else 400, stage_index=stage_index)
    assert compute_start_count(RunConfig(), ledger, 0.0) == 3


def test_enrolment_outside_the_recorded_batches_gives_the_highest_count():
    ledger, invitation_id = create_ledger(64), "ab" * 12
    ledger.workers[0] = WorkerIdentity(0, 0, b"first", "worker-0-0", "local")
    assert compute_start_count(RunConfig(), ledger, 0.0) == 2
    ledger.workers[1] = WorkerIdentity(1, 0, b"second", invitation_id, "volunteer")
    assert compute_start_count(RunConfig(), ledger, 0.0) == 15
    ledger.invitation_batches[invitation_id] = InvitationBatch(0.0, "", (invitation_id,))
    assert compute_start_count(RunConfig(), ledger, 0.0) == 2
