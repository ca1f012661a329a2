"""Spreads the shares of a stage's workers over its relays. Pure."""

from collections.abc import Mapping, Sequence

MAX_LOAD_RATIO = 1.08
"""To the mean. Below it, workers keep their relays, so that their results stay in one stream."""


def assign_relays(
    share_sizes: Mapping[int, float], names: Sequence[str], previous: Mapping[int, str]
) -> dict[int, str]:
    """Return a relay's name for each worker ID in `share_sizes`."""
    max_load = MAX_LOAD_RATIO * sum(share_sizes.values()) / len(names)
    loads, assignments = dict.fromkeys(names, 0.0), {}
    for worker_id, size in sorted(share_sizes.items(), key=lambda item: -item[1]):
        name = previous.get(worker_id)
        if name is None or name not in loads or loads[name] + size > max_load:
            name = min(names, key=loads.__getitem__)
        loads[name] += size
        assignments[worker_id] = name
    return assignments
