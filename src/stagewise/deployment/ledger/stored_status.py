"""Reads the state of a run without a leading coordinator."""

import contextlib
import time
from pathlib import Path

import msgspec

from stagewise.coordinator.pending_changes import describe_pending_changes
from stagewise.coordinator.status import create_run_status
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.records import Genesis
from stagewise.protocol.settings import describe_changes, get_shared_settings
from stagewise.protocol.status import RunState, RunStatus
from stagewise.storage.errors import LogDamagedError
from stagewise.storage.files import read_confirmed_length, read_state
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.settings import select_latest_config
from stagewise.storage.sqlite_log import LedgerFile


def read_longest_ledger(run_directory: RunDirectory) -> tuple[Path | None, LedgerState]:
    """Return the node directory with the longest intact confirmed ledger, and its state."""
    lengths = {}
    for role in ("coordinator", "verifier"):
        for directory in run_directory.list_node_directories(role):
            with (
                contextlib.suppress(LogDamagedError),
                contextlib.closing(LedgerFile(directory, is_read_only=True)) as file,
            ):
                lengths[directory] = read_confirmed_length(file)
    for directory in sorted(lengths, key=lambda directory: -lengths[directory]):
        with contextlib.suppress(LogDamagedError):
            return directory, read_state(directory)
    if run_directory.has_ledger():
        raise LogDamagedError(f"every ledger in {run_directory.path} is damaged")
    return None, LedgerState()


def read_stored_status(run_directory: RunDirectory) -> RunStatus:
    config = run_directory.read_config()
    with open_ledger(run_directory) as ledger:
        state = ledger.state
        uncertainty = ledger.describe_uncertainty()
        pending_changes = describe_pending_changes(ledger.list_pending_records(), state)
    requested, config = select_latest_config(state.settings, config), state.resolve_config(config)
    changes = describe_changes(get_shared_settings(config), get_shared_settings(requested))
    warnings = [f"a change in the run file has not applied: {change}" for change in changes]
    if state.length == 0:
        state.apply(Genesis(run_directory.load_any_credentials().run_id, config.model))
    is_finished = state.committed_step_count >= config.training.step_count
    is_finished |= state.succession is not None
    run_state: RunState = "unknown" if ledger.has_live_leader else "stopped"
    status = create_run_status(state, config, "finished" if is_finished else run_state, time.time())
    status = msgspec.structs.replace(status, pending_changes=pending_changes)
    if uncertainty is None:
        return msgspec.structs.replace(status, warnings=(*status.warnings, *warnings))
    return msgspec.structs.replace(status, warnings=(uncertainty,), is_current=False)
