"""Hands the workers of a run to its next phase, which is another run.

The first run ends with a `Succession` record before its workers are read, so that no eviction can
follow. `stagewise start` puts them into the first record of the next phase.
"""

import asyncio
import logging
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.deployment.access.exclusions import repeat_exclusions
from stagewise.deployment.access.invitations import copy_invitation_batches
from stagewise.deployment.control import NoLeaderError, request_change, request_leader_state
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.phases.predecessor import Predecessor, read_predecessor, store_predecessor
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.transfers.blob_transfer import transfer_blobs
from stagewise.protocol.inheritance import MAX_INHERITANCE_BYTES, encode_inheritance
from stagewise.protocol.records import Succession
from stagewise.protocol.status import Applied, EndRun
from stagewise.storage.files import read_blob
from stagewise.storage.ledger_state import LedgerState

if TYPE_CHECKING:
    from stagewise.detection.state import DetectorState

SIZE_MARGIN = 0.9
"""The check before the end of the run lacks the lists of members, and the last enrolments."""

logger = logging.getLogger(__name__)


def begin_succession(source: RunDirectory, run_directory: RunDirectory, is_forced: bool) -> None:
    """Check that `source` can hand over its workers, and note it in `run_directory`."""
    source.load_authority()
    state = _request_state(source)
    _check_successor(state, "", is_forced)
    size = len(_encode_workers(state, {}))
    if size > SIZE_MARGIN * MAX_INHERITANCE_BYTES:
        raise DeploymentError(
            f"the {len(state.workers):,} enrolments of {source.path} need {size:,} bytes, and the "
            f"limit is {SIZE_MARGIN * MAX_INHERITANCE_BYTES:,.0f}. Omit --keep-workers."
        )
    store_predecessor(run_directory, Predecessor(str(source.path.resolve()), len(state.stages)))


def check_stage_count(predecessor: Predecessor, config: RunConfig) -> None:
    if config.model.stage_count != predecessor.stage_count:
        raise DeploymentError(
            f"model.stage_count = {config.model.stage_count}, but the workers are enrolled at "
            f"{predecessor.stage_count} stages. Keep that number, or omit --keep-workers."
        )


def complete_succession(
    run_directory: RunDirectory, config: RunConfig, is_forced: bool
) -> LedgerState | None:
    """End the predecessor, and return its last state. Return None if that is already done."""
    authority, predecessor = run_directory.load_authority(), read_predecessor(run_directory)
    if predecessor is None or predecessor.verifiers == config.cluster.verifiers:
        return None
    source = RunDirectory(Path(predecessor.directory))
    try:
        state = _request_state(source)
    except DeploymentError as error:
        if not predecessor.inheritance:
            raise
        logger.warning("Warning: the workers are not told of the new addresses (%s).", error)
        return None
    if state.run_id != authority.predecessor_id:
        raise DeploymentError(f"{source.path} no longer holds run {authority.predecessor_id}.")
    _check_successor(state, authority.run_id, is_forced)
    if state.succession is None:
        repeat_exclusions(source)
    request_change(source, EndRun(Succession(authority.run_id, config.cluster.verifiers)), Applied)
    state = _request_state(source)
    _check_successor(state, authority.run_id, is_forced=False)
    inheritance = _encode_workers(state, _fetch_detectors(source, state))
    copy_invitation_batches(source, state, run_directory)
    store_predecessor(
        run_directory,
        replace(predecessor, inheritance=inheritance, verifiers=config.cluster.verifiers),
    )
    return state


def _request_state(source: RunDirectory) -> LedgerState:
    try:
        return request_leader_state(source)
    except NoLeaderError as error:
        raise DeploymentError(
            f"the run in {source.path} must be running to hand over its workers, but {error}. "
            "Start its trusted nodes, and repeat the command."
        ) from error


def _check_successor(state: LedgerState, run_id: str, is_forced: bool) -> None:
    if state.succession and state.succession.run_id != run_id and not is_forced:
        raise DeploymentError(
            f"run {state.run_id} has handed its workers to run {state.succession.run_id}, which "
            "may have evicted some. Pass the directory of that phase as --workers-from. If it has "
            "never started, add --allow-outdated."
        )


def _encode_workers(state: LedgerState, detectors: dict[int, "DetectorState"]) -> bytes:
    """The detector imports PyTorch, which an `init` without a predecessor does not need."""
    from stagewise.deployment.phases.inheritance import create_inheritance

    return encode_inheritance(create_inheritance(state, detectors))


def _fetch_detectors(source: RunDirectory, state: LedgerState) -> dict[int, "DetectorState"]:
    from stagewise.detection.state import decode_state

    blob_ids = {index: blob_id for index, blob_id in enumerate(state.detectors) if blob_id}
    with open_ledger(source) as ledger:
        verifiers = ledger.running_names, state.verifiers
    with tempfile.TemporaryDirectory() as name:
        directories = source.list_node_directories("verifier"), Path(name)
        asyncio.run(transfer_blobs(source, list(blob_ids.values()), *directories, *verifiers))
        return {
            index: decode_state(read_blob(Path(name), blob_id) or b"")
            for index, blob_id in blob_ids.items()
        }
