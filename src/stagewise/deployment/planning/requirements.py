"""Estimates the memory, disk and traffic of each role from the sizes of what it holds and sends.

Each figure is the largest of its role.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from stagewise.config import RunConfig
from stagewise.detection.auditor_count import compute_auditor_count
from stagewise.detection.quorum import compute_quorum
from stagewise.model.layout import create_layout
from stagewise.storage.footprint import (
    PROCESS_BYTES,
    estimate_footprint,
    estimate_stage_sizes,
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
    sent_bytes: float
    received_bytes: float


def estimate_requirements(config: RunConfig, workers_per_stage: int) -> dict[str, Requirements]:
    """Return the requirements by role. A worker computes on a GPU."""
    model, training = config.model, config.training
    verifier_count = len(get_verifier_addresses(config.cluster))
    stages, workers = zip(
        *(_estimate_stage(config, index, workers_per_stage) for index in range(model.stage_count)),
        strict=True,
    )
    commit = COMMIT_BYTES_PER_STAGE + COMMIT_BYTES_PER_WORKER * workers_per_stage
    base = Requirements(PROCESS_BYTES, training.step_count * model.stage_count * commit, 0, 0)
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
    token_bytes = 2 * 4 * training.microbatch_count * model.sequence_length
    return {
        "coordinator": base._replace(sent_bytes=token_bytes),
        "verifier": _combine_requirements(max, verifiers)._replace(disk_bytes=max(disk_sizes)),
        "worker": _combine_requirements(max, workers),
        "worker's GPU": Requirements(gpu_bytes, 0, 0, 0),
    }


def _combine_requirements(
    reduce: Callable[[Sequence[float]], float], parts: Sequence[Requirements]
) -> Requirements:
    return Requirements(*map(reduce, zip(*parts, strict=True)))


def _estimate_stage(
    config: RunConfig, stage_index: int, worker_count: int
) -> tuple[Requirements, Requirements]:
    """Return what one stage adds to its verifier, and what each of its workers needs."""
    sizes, storage = estimate_stage_sizes(config, stage_index), config.storage
    # A backup or an export leases one more step.
    footprint = estimate_footprint(config, stage_index, worker_count, storage.checkpoint_count + 1)
    replication = sizes.update + sizes.snapshot / storage.snapshot_interval_steps
    layout = create_layout(config.model, stage_index)
    hand_offs = sizes.hand_offs * (1 - (layout.is_first + layout.is_last) / 2)
    quorum = compute_quorum(worker_count, worker_count, config.verification)
    auditor_count = compute_auditor_count(config.verification, quorum.size, worker_count - 1)
    audits = config.verification.audit_fraction * auditor_count * hand_offs
    verifier = Requirements(
        memory_bytes=footprint.memory_bytes,
        disk_bytes=footprint.disk_bytes,
        sent_bytes=2 * hand_offs + audits + worker_count * sizes.delta + replication,
        received_bytes=2 * hand_offs + worker_count * sizes.upload + replication,
    )
    share = hand_offs / worker_count
    parameter_count = layout.parameter_count
    worker_memory = PROCESS_BYTES + estimate_host_bytes(layout, has_device_memory=True)
    return verifier, Requirements(
        worker_memory,
        4 * parameter_count,
        share + sizes.upload,
        share + audits / worker_count + sizes.delta,
    )
