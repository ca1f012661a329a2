"""Checks that a verifier loads no stage beyond the memory of its machine."""

from collections.abc import Iterable

from stagewise.config import RunConfig
from stagewise.protocol.trusted import VerifierReport
from stagewise.storage.footprint import PROCESS_BYTES, estimate_footprint
from stagewise.testing.simulator.cluster import Cluster
from stagewise.testing.simulator.world import ViolationError


def compute_required_memory(
    config: RunConfig, stage_indices: Iterable[int], worker_count: int
) -> int:
    footprints = (estimate_footprint(config, i, worker_count, 0) for i in stage_indices)
    return PROCESS_BYTES + sum(footprint.memory_bytes for footprint in footprints)


def check_memory(cluster: Cluster, name: str, report: VerifierReport, config: RunConfig) -> None:
    """`config` has the settings of the records that the verifier has received."""
    machines = (*cluster.verifiers, *cluster.removed_machines)
    machine = next(item for item in machines if item.name == name)
    if compute_required_memory(config, report.stages, worker_count=0) > machine.memory_bytes:
        raise ViolationError("capacity", f"{name} runs out of memory with {list(report.stages)}")
