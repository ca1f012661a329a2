"""The earlier steps that a run retains for `rollback` and `export`."""

import math
from collections.abc import Callable, Iterable
from typing import TypeVar

import msgspec

from stagewise.protocol.records import Commit, Rollback
from stagewise.protocol.status import StepSummary
from stagewise.storage.entry import Entry

Summary = TypeVar("Summary")


class Cursor(msgspec.Struct, frozen=True):
    """The fields of `LedgerState` that a rollback restores together with the stages."""

    next_sample_id: int = 0
    retry_counts: dict[int, int] = {}
    committed_step_counts: dict[int, int] = {}
    accepted_microbatch_counts: dict[int, int] = {}
    audited_microbatch_counts: dict[int, int] = {}
    stage_audit_counts: dict[int, int] = {}
    recent_steps: list[StepSummary] = []


def select_retained_versions(versions: Iterable[int], max_count: int) -> list[int]:
    """Return at most `max_count` of the ascending `versions`, spread over the whole run.

    The newest stays. The others are about evenly spaced in the square root of their age, so recent
    ones are closer together. See journal/rollback.md.
    """
    retained = [0, *versions]

    def compute_gap_without(index: int) -> float:
        older, newer = retained[index - 1], retained[index + 1]
        return math.sqrt(retained[-1] - older) - math.sqrt(retained[-1] - newer)

    while len(retained) > max_count + 1:
        del retained[min(range(1, len(retained) - 1), key=compute_gap_without, default=1)]
    return retained[1:]


def summarize_steps(
    entries: Iterable[Entry], summarize_commit: Callable[[Commit], Summary]
) -> list[Summary]:
    """Return, by step, the summary of each commit of a whole ledger that no rollback removed."""
    summaries = []
    for entry in entries:
        match record := entry.decode_record():
            case Commit():
                summaries.append(summarize_commit(record))
            case Rollback():
                del summaries[record.step_count :]
    return summaries
