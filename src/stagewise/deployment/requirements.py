"""Estimates the memory, disk and traffic of each role from the sizes of what it holds and sends.

Every figure is for the largest stage. With `compression.weight_gradient = "auto"`, uploads are
counted at the most precise code, so the figures are upper estimates.
"""

import math
from dataclasses import dataclass

import torch

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.model.layout import create_layout
from stagewise.verifier.reduction import MAX_DECODED_GRADIENT_COUNT
from stagewise.worker.device import estimate_memory_bytes

PROCESS_BYTES = 400_000_000
"""An interpreter with PyTorch loaded."""
STATE_BYTES_PER_PARAMETER = 16
COMMIT_BYTES_PER_STAGE = 500
COMMIT_BYTES_PER_WORKER = 3


@dataclass(frozen=True)
class Requirements:
    """What one node needs. Traffic is for one step."""

    memory_bytes: float
    disk_bytes: float
    sent_bytes: float
    received_bytes: float


def estimate_requirements(config: RunConfig, workers_per_stage: int) -> dict[str, Requirements]:
    """Return the requirements by role. A worker's memory is that of a GPU, in bfloat16."""
    model, training, storage = config.model, config.training, config.storage
    layouts = [create_layout(model, index) for index in range(model.stage_count)]
    layout = max(layouts, key=lambda layout: layout.parameter_count)
    codecs = StageCodecs(layout, config.compression)
    codec_name = config.compression.weight_gradient
    upload = codecs.get_gradient_codec("int8" if codec_name == "auto" else codec_name).payload_size
    delta = codecs.replica.delta_size
    hand_offs = 2 * training.microbatch_count * codecs.hand_off_size
    state = STATE_BYTES_PER_PARAMETER * layout.parameter_count
    update = layout.parameter_count * (4 if codec_name == "float32" else 2)
    update += 0 if config.compression.weights == "float32" else delta
    replication = update + state / storage.snapshot_interval_steps
    ledger = training.step_count * model.stage_count
    ledger *= COMMIT_BYTES_PER_STAGE + COMMIT_BYTES_PER_WORKER * workers_per_stage
    tokens = 2 * 4 * training.microbatch_count * model.sequence_length

    # The current and the prepared state, and one snapshot each as owner and as backup.
    stage_memory = 4 * state + 2 * hand_offs + workers_per_stage * upload
    stage_memory += (1 + MAX_DECODED_GRADIENT_COUNT) * 4 * layout.parameter_count
    # Each retained step is a snapshot and the updates after it, held as owner and as backup.
    retained_step = state + storage.snapshot_interval_steps * update
    stage_disk = 2 * ((storage.checkpoint_count + 1) * retained_step + state)
    stage_count = math.ceil(model.stage_count / len(config.cluster.verifiers))
    return {
        "coordinator": Requirements(PROCESS_BYTES, ledger, tokens, 0),
        "verifier": Requirements(
            PROCESS_BYTES + stage_count * stage_memory,
            ledger + stage_count * stage_disk,
            stage_count * (2 * hand_offs + workers_per_stage * delta + replication),
            stage_count * (2 * hand_offs + workers_per_stage * upload + replication),
        ),
        "worker": Requirements(
            max(estimate_memory_bytes(layout, torch.bfloat16) for layout in layouts),
            0,
            hand_offs / workers_per_stage + upload,
            hand_offs / workers_per_stage + delta,
        ),
    }
