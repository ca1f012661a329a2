"""Estimates the memory, disk and traffic of each role from the sizes of what it holds and sends.

Each figure is the largest of its role. With `compression.weight_gradient = "auto"`, uploads are
counted at the most precise code, so the figures are upper estimates. The codecs are not imported,
because their first import compiles kernels for over 10 s.
"""

import string
from collections.abc import Callable, Sequence
from typing import NamedTuple

from stagewise.config import RunConfig
from stagewise.model.layout import create_layout
from stagewise.worker.memory import HOST_BYTES_PER_PARAMETER, estimate_memory_bytes

PROCESS_BYTES = 400_000_000
"""An interpreter with PyTorch loaded."""
BFLOAT16_BYTES = 2
SCALE_OVERHEAD = 1 / 16
"""The size of an integer code's scales, relative to its values."""
STATE_BYTES_PER_PARAMETER = 16
COMMIT_BYTES_PER_STAGE = 500
COMMIT_BYTES_PER_WORKER = 3


class Requirements(NamedTuple):
    """What one node needs. Traffic is for one step."""

    memory_bytes: float
    disk_bytes: float
    sent_bytes: float
    received_bytes: float


def estimate_requirements(config: RunConfig, workers_per_stage: int) -> dict[str, Requirements]:
    """Return the requirements by role. A worker computes on a GPU, in bfloat16."""
    model, training = config.model, config.training
    verifier_count = len(config.cluster.verifiers)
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
    layouts = (create_layout(model, index) for index in range(model.stage_count))
    gpu_bytes = max(estimate_memory_bytes(layout, BFLOAT16_BYTES) for layout in layouts)
    token_bytes = 2 * 4 * training.microbatch_count * model.sequence_length
    return {
        "coordinator": base._replace(sent_bytes=token_bytes),
        "verifier": _combine_requirements(max, verifiers),
        "worker": _combine_requirements(max, workers),
        "worker's GPU": Requirements(gpu_bytes, 0, 0, 0),
    }


def estimate_payload_bytes(codec_name: str, value_count: int) -> float:
    """A codec's name ends in its bits for each value."""
    overhead = SCALE_OVERHEAD if codec_name.startswith("int") else 0
    return (1 + overhead) * value_count * float(codec_name.lstrip(string.ascii_letters)) / 8


def _combine_requirements(
    reduce: Callable[[Sequence[float]], float], parts: Sequence[Requirements]
) -> Requirements:
    return Requirements(*map(reduce, zip(*parts, strict=True)))


def _estimate_stage(
    config: RunConfig, stage_index: int, worker_count: int
) -> tuple[Requirements, Requirements]:
    """Return what one stage adds to its verifier, and what each of its workers needs."""
    layout, storage = create_layout(config.model, stage_index), config.storage
    model, compression = config.model, config.compression
    codec_name = "int8" if compression.weight_gradient == "auto" else compression.weight_gradient
    upload = estimate_payload_bytes(codec_name, layout.parameter_count)
    delta = estimate_payload_bytes(compression.weights, layout.parameter_count)
    hand_off = estimate_payload_bytes(
        compression.hand_off, model.sequence_length * model.hidden_size
    )
    hand_offs = 2 * config.training.microbatch_count * hand_off
    state = STATE_BYTES_PER_PARAMETER * layout.parameter_count
    update: float = layout.parameter_count * (4 if codec_name == "float32" else 2)
    update += 0 if compression.weights == "float32" else delta
    replication = update + state / storage.snapshot_interval_steps
    # The current and the prepared state, and one snapshot each as owner and as backup.
    memory = 4 * state + 2 * hand_offs + worker_count * upload
    memory += 4 * layout.parameter_count  # The sum of the uploads.
    # Each retained step is a snapshot and the updates after it, held as owner and as backup.
    retained_step = state + storage.snapshot_interval_steps * update
    verifier = Requirements(
        memory_bytes=memory,
        disk_bytes=2 * ((storage.checkpoint_count + 1) * retained_step + state),
        sent_bytes=2 * hand_offs + worker_count * delta + replication,
        received_bytes=2 * hand_offs + worker_count * upload + replication,
    )
    share = hand_offs / worker_count
    worker_memory = PROCESS_BYTES + HOST_BYTES_PER_PARAMETER * layout.parameter_count
    return verifier, Requirements(worker_memory, 0, share + upload, share + delta)
