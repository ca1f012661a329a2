"""Estimates the memory, disk and traffic of each role from the sizes of what it holds and sends.

Each figure is the largest of its role, except that the traffic is that of a mean worker.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.deployment.planning.roofline import Scenario, compute_roofline
from stagewise.model.layout import create_layout
from stagewise.storage.footprint import (
    PROCESS_BYTES,
    estimate_footprint,
    list_default_holders,
)
from stagewise.transport.peers import get_verifier_addresses
from stagewise.worker.memory import estimate_device_bytes, estimate_host_bytes

COMMIT_BYTES_PER_STAGE = 500
COMMIT_BYTES_PER_WORKER = 3


class Requirements(NamedTuple):
    """What one node needs. Traffic is for one step."""

    memory_bytes: float
    disk_bytes: float
    sent_bytes: float = 0
    received_bytes: float = 0


def estimate_requirements(config: RunConfig, workers_per_stage: int) -> dict[str, Requirements]:
    """Return the requirements by role. A worker computes on a GPU."""
    model, training = config.model, config.training
    verifier_count = len(get_verifier_addresses(config.cluster))
    stages, workers = zip(
        *(_estimate_stage(config, index, workers_per_stage) for index in range(model.stage_count)),
        strict=True,
    )
    commit = COMMIT_BYTES_PER_STAGE + COMMIT_BYTES_PER_WORKER * workers_per_stage
    base = Requirements(PROCESS_BYTES, training.step_count * model.stage_count * commit)
    verifiers = [
        _combine_requirements(sum, [base, *stages[index::verifier_count]])
        for index in range(verifier_count)
    ]
    disk_sizes = [base.disk_bytes] * verifier_count
    for stage, holders in zip(stages, list_default_holders(config), strict=True):
        for index in holders:
            disk_sizes[index] += stage.disk_bytes
    layouts = (create_layout(model, index) for index in range(model.stage_count))
    gpu_bytes = max(estimate_device_bytes(layout) for layout in layouts)
    needs = {
        "coordinator": base,
        "verifier": _combine_requirements(max, verifiers)._replace(disk_bytes=max(disk_sizes)),
        "worker": _combine_requirements(max, workers),
        "worker's GPU": Requirements(gpu_bytes, 0),
    }
    local = replace(config.local, workers_per_stage=workers_per_stage)
    scenario = Scenario(verifier_count, len(config.cluster.relays) // model.stage_count)
    roofline = compute_roofline(replace(config, local=local), scenario, training.seed)
    return {
        role: item._replace(**roofline.traffic[role]._asdict())
        if role in roofline.traffic
        else item
        for role, item in needs.items()
    }


def _combine_requirements(
    reduce: Callable[[Sequence[float]], float], parts: Sequence[Requirements]
) -> Requirements:
    return Requirements(*map(reduce, zip(*parts, strict=True)))


def _estimate_stage(
    config: RunConfig, stage_index: int, worker_count: int
) -> tuple[Requirements, Requirements]:
    """Return what one stage adds to its verifier, and what each of its workers needs."""
    # A backup or an export leases one more step.
    checkpoint_count = config.storage.checkpoint_count + 1
    footprint = estimate_footprint(config, stage_index, worker_count, checkpoint_count)
    layout = create_layout(config.model, stage_index)
    worker_memory = PROCESS_BYTES + estimate_host_bytes(layout, has_device_memory=True)
    return Requirements(*footprint), Requirements(worker_memory, 4 * layout.parameter_count)
