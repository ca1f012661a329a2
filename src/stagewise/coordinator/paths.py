"""Combines the stages' requests and verdicts on the paths of microbatches. Pure."""

from collections.abc import Iterable, Mapping, Sequence

from stagewise.protocol.paths import PathReport
from stagewise.protocol.trusted import Direction


def merge_prefix_lengths(requests: Iterable[Mapping[int, int]]) -> dict[int, int]:
    """Return the longest requested prefix of each microbatch."""
    return dict(sorted(item for request in requests for item in request.items()))


def compute_confirmed_prefix_lengths(reports: Sequence[PathReport]) -> dict[int, int]:
    """Return the value of `Settle.prefix_lengths`. `reports` is by stage index."""
    path = [report.confirmed.get(Direction.FORWARD, []) for report in reports]
    path += [report.confirmed.get(Direction.BACKWARD, []) for report in reports[:0:-1]]
    lengths: dict[int, int] = {}
    for path_index, microbatches in enumerate(path):
        for microbatch in microbatches:
            if lengths.get(microbatch, 0) == path_index:
                lengths[microbatch] = path_index + 1
    return lengths
