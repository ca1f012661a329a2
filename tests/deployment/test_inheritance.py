"""What the ledger of a new phase has of its predecessor's."""

import random

import pytest
from msgspec.structs import replace

from stagewise.config import VerificationConfig
from stagewise.deployment.phases.inheritance import create_inheritance
from stagewise.detection.membership import create_initial_members
from stagewise.detection.state import DetectorState
from stagewise.detection.worker_record import WorkerRecord, decode_record, encode_record
from stagewise.detection.worker_states import (
    STRIKE_LIFETIME_ATTEMPTS,
    Origin,
    Strike,
    apply_event,
    count_strikes,
    is_eviction_decided,
)
from stagewise.protocol.inheritance import MAX_INHERITANCE_BYTES, encode_inheritance
from stagewise.protocol.invitation_ids import iterate_id_chain
from stagewise.protocol.records import (
    AttemptId,
    Enrolment,
    Epoch,
    Pause,
    Renaming,
    Restore,
    Revocation,
    Rollback,
    Strikes,
    Succession,
    WorkerIdentity,
)
from stagewise.storage.errors import RecordError, RunEndedError
from stagewise.verifier.members import StageMembers
from tests.storage.records import (
    GENESIS,
    create_commit,
    create_eviction,
    create_first_records,
    create_state,
    create_worker,
)


def start_next_phase(state, detectors=None):
    inheritance = encode_inheritance(create_inheritance(state, detectors or {}))
    return create_state([replace(GENESIS, inheritance=inheritance), *create_first_records()[1:3]])


def add_strike(record, attempt_number):
    origin = Origin(AttemptId(1, attempt_number, 0), len(record.strike_attempts))
    return apply_event(record, Strike(origin, "audit", "wrong", attempt_number), attempt_number)


def test_no_phase_is_a_way_back_for_an_evicted_key_or_a_revoked_invitation():
    records = create_eviction(2), Revocation(("revoked",), (b"lost",)), Renaming({1: "renamed"})
    state = start_next_phase(start_next_phase(create_state([*create_first_records(), *records])))
    assert state.eligible_worker_ids == [{0}, {1, 3}] and state.get_worker_name(1) == "renamed"
    assert state.evictions[2].evidence.detail == "in an earlier phase: detail"
    evicted, newcomer = create_worker(2), create_worker(9)
    for fields in (
        {"public_key": evicted.public_key},
        {"public_key": b"lost"},
        {"invitation_id": evicted.invitation_id},
        {"invitation_id": "revoked"},
    ):
        with pytest.raises(RecordError):
            state.apply(Enrolment((replace(newcomer, **fields),)))
    state.apply(Enrolment((newcomer,)))


def test_strikes_keep_their_age():
    struck = add_strike(add_strike(WorkerRecord(), 100), 5000)
    state = create_state([*create_first_records(), Strikes({0: encode_record(struck)})])
    state.attempt_count = 6000
    detectors = {1: DetectorState(records={1: add_strike(WorkerRecord(), 5999)})}
    records = start_next_phase(state, detectors).worker_records
    record = decode_record(records[0])
    assert is_eviction_decided(add_strike(record, 0))
    assert count_strikes(record, STRIKE_LIFETIME_ATTEMPTS - 5900) == 1
    assert count_strikes(decode_record(records[1]), 0) == 1


def test_credit_outlasts_a_rollback_to_the_start_of_the_phase():
    state = create_state(create_first_records())
    state.apply(create_commit(state))
    state.accepted_microbatch_counts = {0: 70}
    expected = dict(state.committed_step_counts)
    state = start_next_phase(state)
    state.apply(create_commit(state))
    assert state.committed_step_counts[0] == 2 * expected[0] == 2
    state.apply(Rollback(0, 0.0))
    assert (state.committed_step_counts, state.accepted_microbatch_counts) == (expected, {0: 70})


def test_workers_that_have_left_do_not_raise_the_quorum():
    state = create_state(create_first_records(workers_per_stage=90))
    detectors = {0: DetectorState(members=create_initial_members(range(0, 60, 2), 0))}
    members = StageMembers(0, VerificationConfig())
    members.follow_ledger(None, start_next_phase(start_next_phase(state, detectors)))
    assert members.member_count == 30


def test_ended_run_changes_nothing_that_was_inherited():
    state = create_state([*create_first_records(), Succession("next", ())])
    records = create_commit(state), create_eviction(0), Enrolment((create_worker(9),)), Pause(False)
    for record in (*records, Strikes({0: b""}), Revocation(("id",))):
        with pytest.raises(RunEndedError):
            state.apply(record)


def test_ten_thousand_enrolments_fit_into_the_first_record():
    draw_bytes = random.Random(0).randbytes
    workers = tuple(
        WorkerIdentity(key, key % 2, draw_bytes(32), draw_bytes(12).hex(), draw_bytes(6).hex())
        for key in range(10_000)
    )
    state = create_state([GENESIS, Enrolment(workers)])
    for counts in ("committed_step", "accepted_microbatch", "audited_microbatch"):
        values = {key: int.from_bytes(draw_bytes(2)) for key in state.workers}
        setattr(state, f"{counts}_counts", values)
    assert len(encode_inheritance(create_inheritance(state, {}))) < 0.9 * MAX_INHERITANCE_BYTES
    detectors = {
        index: DetectorState(members=create_initial_members(worker_ids, 0))
        for index, worker_ids in enumerate(state.eligible_worker_ids)
    }
    size = len(encode_inheritance(create_inheritance(state, detectors)))
    assert size < MAX_INHERITANCE_BYTES, size


def test_revoked_invitations_of_one_command_need_a_few_bytes():
    invitation_ids = list(iterate_id_chain("0" * 24, 100_000))
    revoked_ids = {*invitation_ids, "of an earlier release"} - {*invitation_ids[5::10_000]}
    state = create_state([*create_first_records(), Revocation(tuple(revoked_ids))])
    assert len(encode_inheritance(create_inheritance(state, {}))) < 1000
    assert start_next_phase(start_next_phase(state)).revoked_invitation_ids == revoked_ids


def test_later_phases_know_that_a_restore_may_have_discarded_enrolments():
    state = create_state(create_first_records())
    assert not start_next_phase(state).may_lack_enrolments
    state.apply(Restore(0.0, ""))
    state.apply(Epoch(1_800_000_000_000, "coordinator-0", verifiers=state.verifiers))
    assert start_next_phase(start_next_phase(state)).may_lack_enrolments
