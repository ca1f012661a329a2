"""Finds the stored blobs that lack a copy, from the verifiers' listings of their disks. Pure."""

from collections.abc import Callable

from stagewise.protocol.trusted import VerifierReport
from stagewise.storage.ledger_state import LedgerState

LOST_STEP_ADVICE = (
    "if the last step stays incomplete, start every verifier with its latest disk. If those are "
    "lost, restore a `stagewise backup --allow-outdated`, which copies the last step that survives"
)


def list_missing_copies(
    state: LedgerState, get_report: Callable[[str], VerifierReport | None]
) -> list[str]:
    """Return warnings for the stages that the loss of one more disk would damage."""
    incomplete: dict[str, list[int]] = {}
    losses, advice = [], []
    for stage_index, placement in enumerate(state.placements):
        lost = set(live := state.get_stage_blobs(stage_index))
        for name in placement.holders:
            report = get_report(name)
            capacity = report.capacity if report and report.is_current else None
            if capacity is None or stage_index not in capacity.missing_blobs:
                # A holder of the last commit may have deleted its copy since.
                missing, lost = set(live), set()
            else:
                missing = set(capacity.missing_blobs[stage_index]).intersection(live)
                lost &= missing
            if missing:
                incomplete.setdefault(name, []).append(stage_index)
        steps = [
            step
            for step, stages in state.get_retained_stages().items()
            if not lost.isdisjoint(stages[stage_index].blob_ids)
        ]
        if not lost.isdisjoint(state.get_current_blobs(stage_index)):
            steps.append(state.committed_step_count)
            advice = [LOST_STEP_ADVICE]
        losses += [
            f"step {step} of stage {stage_index} has a file that is missing on "
            + " and ".join(placement.holders)
            for step in dict.fromkeys(steps)
        ]
    return (
        losses
        + advice
        + [
            f"no second copy: {name} has not confirmed all files of "
            f"{'stage' if len(indices) == 1 else 'stages'} {', '.join(map(str, indices))}"
            for name, indices in incomplete.items()
        ]
    )
