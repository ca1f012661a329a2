"""Checks that new settings and pinned steps fit the verifiers that hold the stages. Pure."""

from collections.abc import Mapping, Sequence

from stagewise.config import RunConfig
from stagewise.coordinator.placement import ClusterView, find_machine_shortage
from stagewise.protocol.trusted import Capacity
from stagewise.storage.footprint import (
    Footprint,
    count_final_checkpoints,
    estimate_current_footprints,
    find_disk_shortage,
    find_memory_shortage,
)
from stagewise.storage.ledger_state import LedgerState


def find_settings_shortage(
    current: RunConfig, requested: RunConfig, ledger: LedgerState, cluster: ClusterView
) -> str | None:
    """Return what a verifier lacks for `requested`. A need that does not grow is never refused."""
    old, new = (_estimate_final_footprints(config, ledger) for config in (current, requested))
    owners = [placement.owner for placement in ledger.placements]
    for name, capacity in cluster.capacities.items():
        if capacity is None:
            continue
        owned = [index for index, owner in enumerate(owners) if owner == name]
        held = [index for index, item in enumerate(ledger.placements) if name in item.holders]
        shortage = None
        if _sum_footprints(new, owned).memory_bytes > _sum_footprints(old, owned).memory_bytes:
            shortage = find_memory_shortage(capacity, new, owned)
            shortage = shortage or find_machine_shortage(name, owners, new, cluster)
        if _sum_footprints(new, held).disk_bytes > _sum_footprints(old, held).disk_bytes:
            shortage = shortage or find_disk_shortage(capacity, new, held)
        if shortage:
            return f"with these settings, {name} {shortage}"
    return None


def find_pin_shortage(
    config: RunConfig, ledger: LedgerState, capacities: Mapping[str, Capacity | None]
) -> str | None:
    """Return which disk could not reach the last step with one more checkpoint."""
    count = count_final_checkpoints(config, ledger) + 1
    footprints = estimate_current_footprints(config, ledger, count)
    for name, capacity in capacities.items():
        held = [index for index, item in enumerate(ledger.placements) if name in item.holders]
        if capacity and (shortage := find_disk_shortage(capacity, footprints, held)):
            return f"with one more pinned step, {name} {shortage}"
    return None


def has_larger_footprint(current: RunConfig, requested: RunConfig, ledger: LedgerState) -> bool:
    """Return whether any stage needs more memory or disk space with `requested`."""
    footprints = (_estimate_final_footprints(config, ledger) for config in (current, requested))
    return any(
        new.memory_bytes > old.memory_bytes or new.disk_bytes > old.disk_bytes
        for old, new in zip(*footprints, strict=True)
    )


def _estimate_final_footprints(config: RunConfig, ledger: LedgerState) -> list[Footprint]:
    return estimate_current_footprints(config, ledger, count_final_checkpoints(config, ledger))


def _sum_footprints(footprints: Sequence[Footprint], indices: Sequence[int]) -> Footprint:
    return Footprint(
        sum(footprints[index].memory_bytes for index in indices),
        sum(footprints[index].disk_bytes for index in indices),
    )
