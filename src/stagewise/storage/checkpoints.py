"""The earlier steps that a run retains for `rollback` and `export`."""

import math
from collections.abc import Iterable

import msgspec


class Cursor(msgspec.Struct, frozen=True):
    """The fields of `LedgerState` that a rollback restores together with the stages."""

    next_sample_id: int = 0
    retry_counts: dict[int, int] = {}
    committed_step_counts: dict[int, int] = {}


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
