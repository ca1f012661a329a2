"""Collects the files of one committed step into a staging directory, from disk or from verifiers.

A running verifier deletes a step's files soon after later steps replace them. All stages are
therefore linked, or leased and downloaded, before the slower work of loading them.
"""

import asyncio
import contextlib
import os
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
from torch import Tensor

from stagewise.codecs.floats import decode_floats
from stagewise.config import ModelConfig, RunConfig
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import LedgerView
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.deployment.transfers.blob_lease import lease_blobs
from stagewise.model.layout import create_layout
from stagewise.protocol.base import RequestError
from stagewise.protocol.export import ExportedWeights, ExportWeights, get_export_blob_id
from stagewise.protocol.records import BlobId
from stagewise.storage.blob_id import BLOB_DIRECTORY, get_blob_path
from stagewise.storage.blob_progress import call_with_progress
from stagewise.storage.blobs import BlobStore
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.files import read_blob
from stagewise.storage.ledger_contents import StoredStage
from stagewise.storage.ledger_state import LedgerState
from stagewise.training.snapshot import rebuild_state
from stagewise.training.state import StateError
from stagewise.transport.peers import Peers
from stagewise.transport.system import create_host

DOWNLOAD_CONCURRENCY = 4


@dataclass(frozen=True)
class StagedWeights:
    """One version of every stage. `load_stage` checks its result against the ledger's hash."""

    model: ModelConfig
    run_id: str
    stages: list[StoredStage]
    load_stage: Callable[[int], Tensor]


class StageUnavailableError(DeploymentError):
    """The files of a stage are lost, or were deleted because the run has moved past its step."""


def select_stages(state: LedgerState, step: int | None) -> list[StoredStage]:
    """Returns the stages after `step` committed steps, or after the last one.

    A pinned `step` always names the same weights, even after the run has trained it again.
    """
    if step in state.discarded_checkpoints:
        return state.discarded_checkpoints[step]
    if state.committed_step_count == 0 and (step is None or not any(state.stages)):
        raise DeploymentError("the run has not committed a step yet")
    if step is None or step == state.committed_step_count:
        return [stage for stage in state.stages if stage is not None]
    retained = state.get_retained_stages()
    if step not in retained:
        available = sorted({*retained, state.committed_step_count})
        raise DeploymentError(
            f"step {step} is not retained. Available steps: {', '.join(map(str, available))}. "
            "storage.checkpoint_interval_steps and storage.checkpoint_count set the retention."
        )
    return retained[step]


def link_weights(
    run_directory: RunDirectory,
    state: LedgerState,
    step: int | None,
    staging: Path,
    is_running: bool = False,
) -> StagedWeights:
    """Uses the node directories on this machine. Hard links keep the files while a run goes on."""
    stages = select_stages(state, step)
    node_directories = run_directory.list_node_directories("verifier")
    link_directories = _link_blobs(node_directories, stages, staging)
    directories = link_directories if is_running else link_directories + node_directories

    def create_error(stage_index: int, cause: object) -> StageUnavailableError:
        return StageUnavailableError(
            f"cannot rebuild stage {stage_index} of step {stages[0].version} from "
            f"{run_directory.path}: {cause}. Start the verifiers, or copy their nodes/ directories "
            "here, and try again."
        )

    for index, stage in enumerate(stages):
        for blob_id in (stage.snapshot, *stage.updates):
            if not any((directory / get_blob_path(blob_id)).exists() for directory in directories):
                raise create_error(index, f"blob {blob_id} is missing")

    def load_stage(stage_index: int) -> Tensor:
        try:
            return _rebuild_weights(directories, state.model, stage_index, stages[stage_index])
        except (BlobUnavailableError, StateError) as error:
            raise create_error(stage_index, error) from error

    return StagedWeights(state.model, state.run_id, stages, load_stage)


async def download_weights(
    run_directory: RunDirectory,
    config: RunConfig,
    ledger: LedgerView,
    step: int | None,
    staging: Path,
) -> StagedWeights:
    """Uses the verifiers that answered for `ledger`."""
    names, state = ledger.running_names, ledger.state
    stages = select_stages(state, step)
    host = create_host(staging, run_directory.load_any_credentials())
    peers = Peers(host, config.cluster)
    peers.add_verifiers(state.verifiers)
    store = BlobStore(host, peers, OPERATOR_NAME, config, is_background=True)
    download_slots = asyncio.Semaphore(DOWNLOAD_CONCURRENCY)

    export_ids = [get_export_blob_id(stage.weights_hash) for stage in stages]
    leased_ids = [*export_ids, *(blob_id for stage in stages for blob_id in stage.blob_ids)]

    async def download_stage(stage_index: int, stored: StoredStage) -> bool:
        """Returns False if it got the snapshot and the updates in place of the weights."""
        holders = [name for name in state.placements[stage_index].holders if name in names]
        request = ExportWeights(stage_index, msgspec.msgpack.encode(stored))
        for name in holders:
            # A verifier may lack the memory for a rebuild, or the disk space for the weights.
            with contextlib.suppress(OSError, RequestError, BlobUnavailableError):
                await call_with_progress(peers, name, request, ExportedWeights, leased_ids)
                async with download_slots:
                    await store.repair_blob(export_ids[stage_index], name)
                return True
        try:
            async with download_slots:
                for blob_id in stored.blob_ids:
                    await store.repair_blob(blob_id, next(iter(holders), None))
        except BlobUnavailableError as error:
            raise StageUnavailableError(
                f"cannot get stage {stage_index} of step {stored.version}: {error}"
            ) from error
        return False

    try:
        async with lease_blobs(peers, names, leased_ids), asyncio.TaskGroup() as group:
            tasks = [group.create_task(download_stage(*item)) for item in enumerate(stages)]
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None
    finally:
        peers.close()

    def load_stage(stage_index: int) -> Tensor:
        if tasks[stage_index].result():
            return decode_floats(_read_any_copy([staging], export_ids[stage_index]), "float32")
        return _rebuild_weights([staging], state.model, stage_index, stages[stage_index])

    return StagedWeights(state.model, state.run_id, stages, load_stage)


def _rebuild_weights(
    directories: list[Path], model: ModelConfig, stage_index: int, stored: StoredStage
) -> Tensor:
    rebuilt = rebuild_state(
        create_layout(model, stage_index),
        _read_any_copy(directories, stored.snapshot),
        (_read_any_copy(directories, blob_id) for blob_id in stored.updates),
    )
    if rebuilt.weights_hash != stored.weights_hash:
        raise StateError("the weights do not match the hash in the ledger")
    return rebuilt.weights


def _link_blobs(directories: list[Path], stages: list[StoredStage], staging: Path) -> list[Path]:
    """Links every copy of the stages' blobs, and returns a directory of links for each node."""
    blob_ids = {blob_id for stage in stages for blob_id in (stage.snapshot, *stage.updates)}
    for directory in directories:
        (staging / directory.name / BLOB_DIRECTORY).mkdir(parents=True, exist_ok=True)
        for path in directory.glob(f"{BLOB_DIRECTORY}/*"):
            # If linking fails, as it does across file systems, a stopped run's original is read.
            if path.name in blob_ids:
                with contextlib.suppress(OSError):
                    os.link(path, staging / directory.name / get_blob_path(path.name))
    return [staging / directory.name for directory in directories]


def _read_any_copy(directories: list[Path], blob_id: BlobId) -> bytes:
    for directory in directories:
        if (data := read_blob(directory, blob_id)) is not None:
            return data
    raise BlobUnavailableError(f"blob {blob_id} is missing or damaged")
