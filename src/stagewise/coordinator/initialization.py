"""Builds the record of step 0 from the initial states that the verifiers have stored. Pure."""

from collections.abc import Sequence

from stagewise.protocol.records import Initialization
from stagewise.protocol.status import Stall
from stagewise.protocol.trusted import StageReport
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.record_rules import validate_record


def create_initialization(
    state: LedgerState, reports: Sequence[StageReport | None], checkpoint: str | None
) -> Initialization | None:
    """Return the record if it is due and valid. `reports` is by stage index, and may be stale."""
    if find_checkpoint_conflicts(state, reports, checkpoint):
        return None
    record = Initialization(tuple(item.initial for item in reports if item and item.initial))
    try:
        validate_record(state, record)
    except RecordError:
        return None
    return record


def find_checkpoint_conflicts(
    state: LedgerState, reports: Sequence[StageReport | None], checkpoint: str | None
) -> list[Stall]:
    """Return stalls unless all stages have equal fingerprints, and one has read `checkpoint`."""
    if all(report and report.initial and report.checkpoint != checkpoint for report in reports):
        cause = (
            "every verifier's run file has another model.checkpoint than the coordinator's. Copy "
            "the bundles again, and restart the nodes"
        )
        return [Stall(None, cause)]
    tokenizers = {item.tokenizer_fingerprint for item in (state.data, reports[0]) if item}
    if len(tokenizers - {""}) > 1:
        cause = (
            "its verifier's model.checkpoint has another tokenizer than the run's data. Restore "
            "the checkpoint and restart the verifiers, or create a new run"
        )
        return [Stall(0, cause)]
    first, *others = (report.initial if report else None for report in reports)
    return [
        Stall(
            index,
            f"{state.placements[index].owner} read another revision of model.checkpoint than "
            f"{state.placements[0].owner} read for stage 0. Give all verifiers the same directory "
            "or NAME@REVISION, and restart them",
        )
        for index, initial in enumerate(others, 1)
        if first and initial and initial.checkpoint_fingerprint != first.checkpoint_fingerprint
    ]
