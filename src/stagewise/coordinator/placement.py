"""Decides which verifier runs each stage, and which keeps the second copy. Pure."""

from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from stagewise.protocol.records import Placement
from stagewise.protocol.trusted import Capacity
from stagewise.storage.footprint import Footprint, find_disk_shortage, find_memory_shortage

_UNMEASURED_CAUSE = "has not reported its capacity"


@dataclass(frozen=True)
class ClusterView:
    """What the leader knows of the verifiers."""

    machines: Mapping[str, str]
    """The machine of every verifier, in configured order."""
    capacities: Mapping[str, Capacity | None]
    """Of the healthy verifiers. One with None keeps its stages, and gets no further one."""
    stable: Collection[str]
    """The verifiers that have been healthy for long enough to get their stages back."""
    declined_stages: Mapping[str, Collection[int]] = field(default_factory=dict)
    """By verifier, the assigned stages that it does not load, or whose workers cannot reach it."""
    recently_failed: Sequence[str] = ()
    """Healthy verifiers that could not serve when they last had to. The latest failure is last."""
    unwritable: Mapping[str, Capacity] = field(default_factory=dict)
    """The verifiers that answer and follow the ledger, but cannot store a step."""
    excess_stages: Mapping[tuple[str, int], str] = field(default_factory=dict)
    """See `DiskReserves`."""

    def exclude_verifiers(self, names: Collection[str]) -> "ClusterView":
        """Return the view in which `names` have failed."""
        return replace(
            self,
            capacities={name: item for name, item in self.capacities.items() if name not in names},
            stable=[name for name in self.stable if name not in names],
            unwritable={name: item for name, item in self.unwritable.items() if name not in names},
        )

    def get_failure_rank(self, name: str) -> int:
        return self.recently_failed.index(name) if name in self.recently_failed else -1


class PlacementPlan(NamedTuple):
    """A stage for which no verifier has the capacity keeps its failed owner or backup."""

    placements: tuple[Placement, ...]
    shortages: dict[int, str]
    """For each such stage, what the preferred candidate lacks."""


def place_stages(
    current: Sequence[Placement], footprints: Sequence[Footprint], cluster: ClusterView
) -> PlacementPlan:
    """Move stages off unhealthy verifiers at once.

    Each move empties the pipeline, so stages return to their stable default holders only if that
    spreads them more evenly, or a verifier lacks capacity. If the healthy verifiers cannot keep
    two copies, stages only return.
    """
    names = list(cluster.machines)
    is_measured = bool(current) or None not in cluster.capacities.values()
    has_one_copy = len(names) == 1 and not any(placement.backup for placement in current)
    has_holders = (has_one_copy and bool(cluster.capacities)) or can_keep_two_copies(
        cluster.capacities, cluster.machines
    )
    stage_bytes = max((footprint.disk_bytes for footprint in footprints), default=0)
    full = {
        name: item
        for name, item in cluster.unwritable.items()
        if item.free_disk_bytes < stage_bytes
    }
    # Substitutes with full disks get space only by handing stages back.
    if uses_full_disks := bool(not has_holders and cluster.stable and full and current):
        capacities, stable = {**cluster.capacities, **full}, [*cluster.stable, *full]
        cluster = replace(cluster, capacities=capacities, stable=stable)
        has_holders = has_one_copy or can_keep_two_copies(capacities, cluster.machines)
    if not has_holders or not is_measured:
        return PlacementPlan(tuple(current), {})
    default_owners = [names[index % len(names)] for index in range(len(footprints))]
    previous = current or [Placement(default_owner, None) for default_owner in default_owners]
    returned = _Planner(previous, footprints, cluster, returns=True).create_plan(default_owners)
    if uses_full_disks or returned.placements == tuple(current):
        return returned
    retained = _Planner(previous, footprints, cluster, returns=False).create_plan(default_owners)
    # On a tie, `min` returns the first.
    return min(retained, returned, key=lambda plan: _compute_plan_cost(plan, cluster.machines))


def _compute_plan_cost(plan: PlacementPlan, machines: Mapping[str, str]) -> tuple[int, int, int]:
    """Return the number of shortages, then the imbalance among verifiers and among machines."""
    owners = [placement.owner for placement in plan.placements]
    verifier_cost, machine_cost = (
        sum(count**2 for count in Counter(keys).values())
        for keys in (owners, map(machines.get, owners))
    )
    return len(plan.shortages), verifier_cost, machine_cost


def can_place_without(
    names: Collection[str],
    current: Sequence[Placement],
    footprints: Sequence[Footprint],
    cluster: ClusterView,
) -> bool:
    """Return whether all stages can leave the verifiers `names`."""
    placements = place_stages(current, footprints, cluster.exclude_verifiers(names)).placements
    return not any(name in names for placement in placements for name in placement.holders)


def can_keep_two_copies(names: Collection[str], machines: Mapping[str, str]) -> bool:
    """Two copies need two machines, unless all verifiers of the run share one."""
    if len(set(machines.values())) > 1:
        return len({machines.get(name) for name in names}) > 1
    return len(set(names)) > 1


def find_machine_shortage(
    name: str, owners: Sequence[str], footprints: Sequence[Footprint], cluster: ClusterView
) -> str | None:
    """Return why the verifiers on the machine of `name` cannot own their stages together."""
    capacities = {
        other: capacity
        for other, capacity in cluster.capacities.items()
        if capacity is not None and cluster.machines[other] == cluster.machines.get(name)
    }
    available = [item.machine_available_bytes for item in capacities.values()]
    if len(capacities) < 2 or available[0] is None:
        return None
    total_bytes = available[0] + sum(item.resident_bytes for item in capacities.values())
    owned = [stage_index for stage_index, owner in enumerate(owners) if owner in capacities]
    shortage = find_memory_shortage(Capacity(total_bytes, 0, {}), footprints, owned)
    return shortage and f"shares a machine that {shortage}"


class _Planner:
    def __init__(
        self,
        previous: Sequence[Placement],
        footprints: Sequence[Footprint],
        cluster: ClusterView,
        returns: bool,
    ) -> None:
        """If `returns`, stages also leave healthy holders for their stable default holders."""
        self._returns = returns
        self._previous = previous
        self._footprints = footprints
        self._cluster = cluster
        self._owners = [placement.owner for placement in previous]
        self._backups = [placement.backup for placement in previous]
        self._shortages: dict[int, str] = {}

    def create_plan(self, default_owners: Sequence[str]) -> PlacementPlan:
        cluster = self._cluster
        for stage_index, default_owner in enumerate(default_owners):
            if (
                self._returns
                and default_owner in cluster.stable
                and self._find_owner_shortage(stage_index, default_owner) is None
            ):
                self._owners[stage_index] = default_owner
        for stage_index, owner in enumerate(self._owners):
            is_declined = stage_index in cluster.declined_stages.get(owner, ())
            is_declined |= (owner, stage_index) in cluster.excess_stages
            if is_declined or owner not in cluster.capacities:
                self._replace_owner(stage_index, default_owners[stage_index])
        for stage_index, default_owner in enumerate(default_owners):
            self._choose_backup(stage_index, default_owner)
        return PlacementPlan(tuple(map(Placement, self._owners, self._backups)), self._shortages)

    def _replace_owner(self, stage_index: int, default_owner: str) -> None:
        """The least loaded verifier is a standby if there is one. The backup has the state."""
        loads, backup = Counter(self._owners), self._backups[stage_index]
        candidates = sorted(
            (name for name in self._cluster.capacities if name != self._owners[stage_index]),
            key=lambda name: (
                self._cluster.get_failure_rank(name),
                loads[name],
                name != default_owner,
                name != backup,
            ),
        )
        if owner := self._select_candidate(stage_index, candidates, self._find_owner_shortage):
            self._owners[stage_index] = owner

    def _choose_backup(self, stage_index: int, default_owner: str) -> None:
        """Require another machine. Prefer a stable verifier, then the owner's nearest successor.

        A substitute owner keeps the backup, because the next commit would wait for a new copy.
        """
        cluster, names = self._cluster, list(self._cluster.machines)
        owner, previous = self._owners[stage_index], self._previous[stage_index]
        if owner not in names:  # A restore has removed it, and no other can take over yet.
            return
        start = names.index(owner)
        candidates = [
            name
            for name in (*names[start + 1 :], *names[:start])
            if name in cluster.capacities and can_keep_two_copies((owner, name), cluster.machines)
        ]
        keeps_backup = owner != default_owner or not self._returns
        candidates.sort(key=lambda name: keeps_backup and name != previous.backup)
        candidates.sort(key=lambda name: name not in cluster.stable and name != previous.backup)
        candidates.sort(key=lambda name: name in cluster.recently_failed)
        if backup := self._select_candidate(stage_index, candidates, self._find_holder_shortage):
            self._backups[stage_index] = backup
        elif candidates:
            holders = (previous.backup, previous.owner, candidates[0])
            self._backups[stage_index] = next(
                name
                for name in filter(None, holders)
                if can_keep_two_copies((owner, name), cluster.machines)
            )

    def _select_candidate(
        self,
        stage_index: int,
        candidates: Sequence[str],
        find_shortage: Callable[[int, str], str | None],
    ) -> str | None:
        for name in candidates:
            if find_shortage(stage_index, name) is None:
                return name
        if candidates:
            shortage = f"{candidates[0]} {find_shortage(stage_index, candidates[0])}"
            self._shortages.setdefault(stage_index, shortage)
        return None

    def _find_owner_shortage(self, stage_index: int, name: str) -> str | None:
        if (capacity := self._cluster.capacities.get(name)) is None:
            return _UNMEASURED_CAUSE
        owned = {stage_index, *_find_indices(self._owners, name)}
        memory_shortage = find_memory_shortage(capacity, self._footprints, owned)
        owners = [name if index in owned else owner for index, owner in enumerate(self._owners)]
        machines = self._cluster.machines
        if machines[name] != machines.get(self._owners[stage_index]):
            memory_shortage = memory_shortage or find_machine_shortage(
                name, owners, self._footprints, self._cluster
            )
        return memory_shortage or self._find_holder_shortage(stage_index, name)

    def _find_holder_shortage(self, stage_index: int, name: str) -> str | None:
        """A verifier that already stores the stage continues until the stage outgrows it."""
        if shortage := self._cluster.excess_stages.get((name, stage_index)):
            return shortage
        if name in (self._previous[stage_index].owner, self._previous[stage_index].backup):
            return None
        if (capacity := self._cluster.capacities.get(name)) is None:
            return _UNMEASURED_CAUSE
        stored = {*_find_indices(self._owners, name), *_find_indices(self._backups, name)}
        return find_disk_shortage(capacity, self._footprints, {stage_index, *stored})


def _find_indices(holders: Sequence[str | None], name: str) -> list[int]:
    return [stage_index for stage_index, holder in enumerate(holders) if holder == name]


def choose_excluded_verifiers(
    failed_links: Collection[tuple[str, str]],
    candidates: Sequence[str],
    machines: Mapping[str, str] | None = None,
    sources: Collection[Collection[str]] = (),
    can_exclude: Callable[[Collection[str]], bool] = lambda names: True,
) -> dict[str, str]:
    """Return the verifiers to leave out so that no failed link is used, each with one peer.

    The verifier with the most failed links goes first, and a tie goes to the earlier of
    `candidates`. Two candidates on different `machines` remain, because a stage needs two copies.
    If possible, so does one of each of `sources`: the verifiers from which a stage can be loaded.
    `can_exclude` tells whether the other verifiers have the capacity for all stages.
    """
    excluded: dict[str, str] = {}
    while len(remaining := [name for name in candidates if name not in excluded]) > 2:
        links = {frozenset(link) for link in failed_links if set(link).issubset(remaining)}
        if not links:
            break
        link_counts = Counter(name for link in links for name in link)
        removable = [
            name
            for name in remaining
            if link_counts[name] and can_keep_two_copies({*remaining} - {name}, machines or {})
            if can_exclude([*excluded, name])
        ]
        if not removable:
            break
        remaining_sources = [set(names).intersection(remaining) for names in sources]
        name = max(removable, key=lambda name: ({name} not in remaining_sources, link_counts[name]))
        excluded[name] = next(peer for peer in remaining if frozenset((name, peer)) in links)
    return excluded
