"""Decides which verifier runs each stage, and which keeps the second copy. Pure."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from stagewise.protocol.records import Placement


def place_stages(
    stage_count: int,
    current: Sequence[Placement],
    machines: Mapping[str, str],
    healthy: Collection[str],
    stable: Collection[str],
) -> tuple[Placement, ...] | None:
    """Return the placements, or None if the healthy verifiers cannot keep two copies.

    `machines` maps every verifier, in configured order, to its host. A stage leaves an unhealthy
    owner at once, and returns to its home verifier only when that is `stable` again.
    """
    verifiers = list(machines)
    candidates = [name for name in verifiers if name in healthy]
    if len(candidates) < min(2, len(verifiers)):
        return None
    owners: list[str | None] = []
    for stage_index in range(stage_count):
        home = verifiers[stage_index % len(verifiers)]
        previous = current[stage_index].owner if current else home
        if home in stable and home in healthy:
            owners.append(home)
        else:
            owners.append(next((name for name in (previous, home) if name in healthy), None))
    loads = Counter(owners)
    placements = []
    for stage_index, owner in enumerate(owners):
        previous_backup = current[stage_index].backup if current else None
        if owner is None:
            # The least loaded verifier is a standby if there is one. The backup has the state.
            owner = min(candidates, key=lambda name: (loads[name], name != previous_backup))
            loads[owner] += 1
        backup = _choose_backup(owner, previous_backup, machines, candidates, stable)
        placements.append(Placement(owner, backup))
    return tuple(placements)


def _choose_backup(
    owner: str,
    previous: str | None,
    machines: Mapping[str, str],
    candidates: Sequence[str],
    stable: Collection[str],
) -> str | None:
    """Prefer another machine, then a settled verifier, then the owner's nearest successor."""
    start = candidates.index(owner)
    successors = [*candidates[start + 1 :], *candidates[:start]]
    return min(
        successors,
        key=lambda name: (
            machines[name] == machines[owner],
            name not in stable and name != previous,
        ),
        default=None,
    )
