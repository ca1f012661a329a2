"""Stops the commits while the disks still have the space that a recovery needs. Pure.

A full disk can store neither the snapshot that replaces its updates, nor a stage that returns.
"""

from collections.abc import Sequence

from stagewise.config import RunConfig
from stagewise.coordinator.placement import ClusterView
from stagewise.protocol.status import Stall
from stagewise.protocol.trusted import StageReport
from stagewise.storage.footprint import (
    estimate_current_footprints,
    estimate_reserve_bytes,
    find_disk_shortage,
    list_default_holders,
)
from stagewise.storage.ledger_state import LedgerState


class DiskReserves:
    """The healthy verifiers whose free space is below the reserve of their stages."""

    def __init__(self, config: RunConfig, state: LedgerState, cluster: ClusterView) -> None:
        self._state = state
        self._held_indices: dict[str, list[int]] = {}
        self.excess_stages: dict[tuple[str, int], str] = {}
        """By substitute and stage index, why the stage has outgrown that verifier."""
        for name, capacity in cluster.capacities.items():
            held = [index for index, item in enumerate(state.placements) if name in item.holders]
            reserve_bytes = sum(estimate_reserve_bytes(config, index) for index in held)
            if capacity is None or capacity.free_disk_bytes >= reserve_bytes:
                continue
            self._held_indices[name], defaults = held, list_default_holders(config)
            verifier_index = list(cluster.machines).index(name)
            footprints = estimate_current_footprints(config, state)
            if shortage := find_disk_shortage(capacity, footprints, held):
                self.excess_stages |= {
                    (name, index): shortage
                    for index in held
                    if verifier_index not in defaults[index]
                }

    def find_stalls(self, reports: Sequence[StageReport | None]) -> list[Stall]:
        stalls = [
            Stall(index, f"the substitute {name} {shortage}")
            for (name, index), shortage in self.excess_stages.items()
        ]
        return stalls or [
            Stall(index, f"waiting for a snapshot, because the disk of {name} is nearly full")
            for name, indices in self._held_indices.items()
            for index in indices
            if (report := reports[index]) and report.is_snapshot_due
            if (stored := self._state.stages[index])
            if len(stored.updates) > self._state.storage.snapshot_interval_steps
        ]
