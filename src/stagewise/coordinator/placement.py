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


def choose_excluded_verifiers(
    failed_links: Collection[tuple[str, str]], candidates: Sequence[str]
) -> dict[str, str]:
    """Return the verifiers to leave out so that no failed link is used, each with one peer.

    The verifier with the most failed links goes first, and a tie goes to the earlier of
    `candidates`. Two candidates always remain, because a stage needs two copies.
    """
    excluded: dict[str, str] = {}
    while len(remaining := [name for name in candidates if name not in excluded]) > 2:
        links = {frozenset(link) for link in failed_links if set(link).issubset(remaining)}
        if not links:
            break
        link_counts = Counter(name for link in links for name in link)
        name = max(remaining, key=lambda name: link_counts[name])
        excluded[name] = next(peer for peer in remaining if frozenset((name, peer)) in links)
    return excluded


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
