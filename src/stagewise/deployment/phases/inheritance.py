"""Derives what the next phase inherits from the last state of a run. Pure."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from stagewise.detection.membership import Member
from stagewise.detection.state import DetectorState
from stagewise.detection.worker_record import WorkerRecord, decode_record, encode_record
from stagewise.protocol.inheritance import Inheritance, StoredMember
from stagewise.protocol.invitation_ids import compress_ids
from stagewise.protocol.records import Evidence
from stagewise.storage.ledger_state import LedgerState

EARLIER_PHASE_PREFIX = "in an earlier phase: "


def create_inheritance(
    state: LedgerState, detectors: Mapping[int, DetectorState], rotated_ids: Iterable[str] = ()
) -> Inheritance:
    """`detectors` is by stage index. The tickets of `rotated_ids` are invalid without a record."""
    commit_count = state.committed_step_count + state.discarded_step_count
    members = {
        index: tuple(_shift_member(member, commit_count) for member in detector.members)
        for index, detector in detectors.items()
        if detector.members is not None
    }
    return Inheritance(
        workers=tuple(
            replace(worker, name=state.get_worker_name(worker_id))
            for worker_id, worker in state.workers.items()
        ),
        evictions={key: _shift_evidence(item.evidence) for key, item in state.evictions.items()},
        worker_records={
            worker_id: encode_record(_shift_strikes(record, state.attempt_count))
            for worker_id, record in _collect_strikes(state, detectors).items()
        },
        revoked_keys=tuple(sorted(state.revoked_keys)),
        revoked_invitation_ids=compress_ids(state.revoked_invitation_ids.difference(rotated_ids)),
        bound_invitations=state.bound_invitations,
        trusted_invitations=state.get_trusted_workers(),
        min_trust_unix_time=max(state.min_trust_unix_time, state.restore_revision),
        guest_assignments=state.guest_assignments,
        enrolment_counts=state.enrolment_counts,
        inherited_members=state.inherited_members | members,
        committed_step_counts=dict(state.committed_step_counts),
        accepted_microbatch_counts=state.accepted_microbatch_counts,
        audited_microbatch_counts=state.audited_microbatch_counts,
        evicted_invitation_ids=tuple(sorted(state.evicted_invitation_ids)),
        carried_evictions={
            key: replace(item, evidence=_shift_evidence(item.evidence), step=0)
            for key, item in state.carried_evictions.items()
        },
        backup_unix_time=state.backup_unix_time,
        history_id=state.history_id,
    )


def _collect_strikes(
    state: LedgerState, detectors: Mapping[int, DetectorState]
) -> dict[int, WorkerRecord]:
    """Only a detector state has the strikes that an early release gave."""
    candidates = [(key, decode_record(data)) for key, data in state.worker_records.items()]
    candidates += [item for detector in detectors.values() for item in detector.records.items()]
    eligible_ids = state.workers.keys() - state.evictions.keys()
    candidates.sort(key=lambda item: len(item[1].strike_attempts))
    return {
        worker_id: record
        for worker_id, record in candidates
        if record.strike_attempts and worker_id in eligible_ids
    }


def _shift_strikes(record: WorkerRecord, attempt_count: int) -> WorkerRecord:
    """A backoff ends, because the duration of a task changes with the model."""
    return WorkerRecord(
        tuple(number - attempt_count for number in record.strike_attempts),
        record.evidence and _shift_evidence(record.evidence),
        record.is_verified,
    )


def _shift_evidence(evidence: Evidence) -> Evidence:
    detail = EARLIER_PHASE_PREFIX + evidence.detail.removeprefix(EARLIER_PHASE_PREFIX)
    return replace(evidence, detail=detail, attempt_number=0)


def _shift_member(member: Member, commit_count: int) -> StoredMember:
    first_count = member.first_commit_count
    return member._replace(
        first_commit_count=None if first_count is None else first_count - commit_count,
        last_commit_count=member.last_commit_count - commit_count,
    )
