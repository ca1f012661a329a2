"""Checks every stored file, the retained routes, and the weights of the last committed step.

A running verifier deletes blobs that later commits supersede. A missing blob is therefore a
violation only if the most recent ledger still names it.
"""

from collections.abc import Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import BinaryIO

from blake3 import blake3

from stagewise.audit.ledger import Replay
from stagewise.audit.report import AuditReport
from stagewise.audit.routes import find_route_violation
from stagewise.codecs.errors import CodecError
from stagewise.model.layout import create_layout
from stagewise.protocol.records import BlobId
from stagewise.storage.blob_id import BLOB_DIRECTORY, is_blob_id
from stagewise.storage.blobs import CHUNK_BYTES
from stagewise.storage.errors import LogDamagedError, RecordError
from stagewise.storage.files import iterate_entries, read_checkpoint
from stagewise.storage.ledger_contents import StoredStage
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.sqlite_log import LedgerFile
from stagewise.training.snapshot import rebuild_state
from stagewise.training.state import StateError
from stagewise.transport.disk import drop_page_cache

MAX_REBUILD_ATTEMPTS = 5


class BlobAudit:
    """`directories` are all node directories on this machine. `is_complete` states that the run
    has no verifier elsewhere, so that a blob which is not here is lost."""

    def __init__(self, directories: Sequence[Path], is_complete: bool, report: AuditReport) -> None:
        self._directories = directories
        self._is_complete = is_complete
        self._report = report
        self._damaged_paths: set[Path] = set()

    def check_files(self) -> None:
        """Check every copy of every blob against the hash in its name."""
        file_count = byte_count = 0
        for directory in self._directories:
            for path in sorted(directory.glob(f"{BLOB_DIRECTORY}/*")):
                if not is_blob_id(path.name):
                    continue
                with suppress(FileNotFoundError):
                    byte_count += path.stat().st_size
                    file_count += 1
                    if damage := _find_damage(path):
                        self._damaged_paths.add(path)
                        self._report.violations.append(f"{path} {damage}")
        self._report.checks.append(f"files: {file_count} blobs, {byte_count / 1e6:.1f} MB")

    def check_presence(self, state: LedgerState) -> None:
        """Check that every live blob exists, and that each holder has those of its stages."""
        missing = {
            blob_id: stage_index
            for stage_index in range(len(state.stages))
            for blob_id in state.get_stage_blobs(stage_index)
            if not self._find_paths(blob_id)
        }
        unreplicated = [
            (directory.name, stage_index, blob_id)
            for directory in self._directories
            for stage_index, placement in enumerate(state.placements)
            if directory.name in placement.holders
            for blob_id in state.get_stage_blobs(stage_index)
            if not (directory / BLOB_DIRECTORY / blob_id).exists()
        ]
        latest = self._read_latest_state(state)
        live = latest.get_live_blobs()
        for blob_id, stage_index in missing.items():
            if self._is_complete and blob_id in live:
                self._report.violations.append(
                    f"stage {stage_index}: no verifier has an intact copy of blob {blob_id}"
                )
        for name, stage_index in sorted({item[:2] for item in unreplicated if item[2] in live}):
            if name not in latest.placements[stage_index].holders:
                continue
            findings = self._report.warnings if self._is_complete else self._report.violations
            findings.append(f"stage {stage_index}: {name} lacks a part of the committed state")

    def check_routes(self, replay: Replay) -> None:
        """Check the retained routes that are on this machine."""
        step_count = microbatch_count = 0
        for step in replay.steps:
            with ExitStack() as stack:
                if (file := self._open_blob(step.commit.routes, stack)) is None:
                    continue
                violation = find_route_violation(step, file.read(), replay.state.evictions)
            if violation is not None:
                self._report.violations.append(f"step {step.commit.attempt.step}: {violation}")
            step_count += 1
            microbatch_count += step.commit.admitted_count
        self._report.checks.append(
            f"routes: {microbatch_count} microbatches in {step_count} of the last "
            f"{len(replay.steps)} steps"
        )

    def check_weights(self, state: LedgerState) -> None:
        """Rebuild each stage from its snapshot and updates, and compare it with the ledger."""
        if not any(state.stages):
            return
        skipped = [
            index for index in range(len(state.stages)) if not self._check_stage(state, index)
        ]
        self._report.checks.append(
            f"weights: {len(state.stages) - len(skipped)} of {len(state.stages)} stages rebuilt"
        )
        if skipped:
            self._report.warnings.append(f"the state of stages {skipped} is not on this machine")

    def _check_stage(self, state: LedgerState, stage_index: int) -> bool:
        for _ in range(MAX_REBUILD_ATTEMPTS):
            if (stage := state.stages[stage_index]) is None:
                break
            with ExitStack() as stack:
                # An open file stays readable after a verifier deletes it.
                blob_ids = (stage.snapshot, *stage.updates)
                files = [file for blob_id in blob_ids if (file := self._open_blob(blob_id, stack))]
                if len(files) == len(blob_ids):
                    if violation := _find_weight_violation(state, stage_index, stage, files):
                        self._report.violations.append(f"stage {stage_index}: {violation}")
                    return True
            previous_length, state = state.length, self._read_latest_state(state)
            if state.length == previous_length:
                break
        return False

    def _find_paths(self, blob_id: BlobId) -> list[Path]:
        if not is_blob_id(blob_id):
            return []
        paths = (directory / BLOB_DIRECTORY / blob_id for directory in self._directories)
        return [path for path in paths if path.exists() and path not in self._damaged_paths]

    def _open_blob(self, blob_id: BlobId, stack: ExitStack) -> BinaryIO | None:
        for path in self._find_paths(blob_id):
            with suppress(FileNotFoundError):
                return stack.enter_context(path.open("rb"))
        return None

    def _read_latest_state(self, state: LedgerState) -> LedgerState:
        """Return the most recent state, or `state`. It includes entries that are not marked as
        confirmed, because a node may have been killed before it saved that mark."""
        for directory in self._directories:
            with (
                suppress(LogDamagedError, RecordError),
                closing(LedgerFile(directory, is_read_only=True)) as file,
            ):
                if file.path.exists() and file.get_length() > state.length:
                    latest = read_checkpoint(file)
                    for entry in iterate_entries(file, latest.length, file.get_length()):
                        latest.apply(entry.decode_record(), entry.hash)
                    state = latest
        return state


def _find_damage(path: Path) -> str | None:
    """Hash the file as the device has it. A memory map would turn a read error into SIGBUS."""
    drop_page_cache(path)
    hasher = blake3()
    try:
        with path.open("rb") as file:
            while chunk := file.read(CHUNK_BYTES):
                hasher.update(chunk)
    except FileNotFoundError:
        return None
    except OSError as error:
        return f"is unreadable: {error}"
    return None if path.name.endswith(hasher.hexdigest()) else "does not match its hash"


def _find_weight_violation(
    state: LedgerState, stage_index: int, stage: StoredStage, files: Sequence[BinaryIO]
) -> str | None:
    layout = create_layout(state.model, stage_index)
    try:
        rebuilt = rebuild_state(layout, files[0].read(), (file.read() for file in files[1:]))
    except (StateError, CodecError) as error:
        return f"version {stage.version} cannot be rebuilt: {error}"
    for field_name in ("version", "weights_hash", "replica_hash"):
        actual, expected = getattr(rebuilt, field_name), getattr(stage, field_name)
        if actual != expected:
            return f"the stored state has {field_name} {actual}, and the ledger has {expected}"
    if not rebuilt.weights.isfinite().all():
        return f"version {stage.version} has non-finite weights"
    return None
