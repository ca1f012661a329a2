"""The file in which a new phase keeps the workers of its predecessor until its start."""

import contextlib
from pathlib import Path
from typing import Literal

import msgspec

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.phases.successor import Successor, find_successor, read_source_identity
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.files import lock_directory, write_json
from stagewise.protocol.inheritance import decode_inheritance
from stagewise.storage.errors import StorageError

FILE_NAME = "predecessor.json"


class Predecessor(msgspec.Struct, frozen=True):
    """The content of `FILE_NAME`."""

    directory: str
    stage_count: int
    inheritance: bytes = b""
    verifiers: tuple[str, ...] = ()
    """Those of its `Succession` record. Both fields are empty until it has ended."""
    source_verifiers: tuple[str, ...] = ()
    source_settings_hash: str = ""
    """Both are those of the predecessor before the export."""
    format_version: Literal[1] = 1
    replacement_count: int = 0
    """That of its `Succession` record."""
    source_copy_id: str | None = None
    """The `RunDirectory.read_copy_id` of the predecessor. Release 0.6.0 stored none."""
    abandoned_inheritances: tuple[bytes, ...] = ()
    """Of phases that never start. They can have bans that a restored predecessor lacks."""
    source_identity: str = ""
    """The `read_source_identity` of `directory`. Release 0.6.0 stored none."""

    def list_inheritances(self) -> tuple[bytes, ...]:
        return tuple(filter(None, (*self.abandoned_inheritances, self.inheritance)))


def store_predecessor(run_directory: RunDirectory, predecessor: Predecessor) -> None:
    write_json(run_directory.path / FILE_NAME, predecessor)


def delete_predecessor(run_directory: RunDirectory) -> None:
    (run_directory.path / FILE_NAME).unlink(missing_ok=True)


def read_predecessor(run_directory: RunDirectory) -> Predecessor | None:
    path = run_directory.path / FILE_NAME
    try:
        predecessor = msgspec.json.decode(path.read_bytes(), type=Predecessor)
        for inheritance in predecessor.list_inheritances():
            decode_inheritance(inheritance)
    except FileNotFoundError:
        return None
    except (msgspec.DecodeError, ValueError) as error:
        raise DeploymentError(f"{path} is damaged: {error}") from None
    return predecessor


def lock_succession(predecessor: Predecessor | None) -> contextlib.AbstractContextManager[None]:
    """Serialize `start` and `--abandon-phase`, each from its check to its write.

    The lock is on the predecessor's `credentials/`, because other commands lock its root.
    """
    if predecessor:
        source = RunDirectory(Path(predecessor.directory))
        if (path := source.get_credentials_directory(OPERATOR_NAME).parent).is_dir():
            return lock_directory(path, is_blocking=True)
    return contextlib.nullcontext()


def read_inheritance(run_directory: RunDirectory, allows_outdated: bool = False) -> bytes:
    """Return `Genesis.inheritance`. Without it, a phase would admit the evicted workers again."""
    if not (predecessor_id := run_directory.load_authority().predecessor_id):
        return b""
    if (predecessor := read_predecessor(run_directory)) and predecessor.inheritance:
        _refuse_abandoned_phase(predecessor, predecessor_id, allows_outdated)
        return predecessor.inheritance
    remedy = (
        f"Run `stagewise init {run_directory.path}` to complete it."
        if predecessor
        else "Copy that file, or repeat `stagewise init --keep-workers` with a new directory."
    )
    raise DeploymentError(
        f"{run_directory.path / FILE_NAME} lacks the workers of run {predecessor_id}. {remedy}"
    )


def _refuse_abandoned_phase(
    predecessor: Predecessor, predecessor_id: str, allows_outdated: bool
) -> None:
    """`--abandon-phase` removes the workers from the phase's directory, but not from its copies."""
    source = RunDirectory(Path(predecessor.directory))
    if not source.list_credential_names() or source.load_any_credentials().run_id != predecessor_id:
        if allows_outdated:
            return
        raise DeploymentError(
            f"{source.path} no longer holds run {predecessor_id}, whose directory shows whether "
            "--abandon-phase has replaced this phase. Put it or a link to it there, or pass "
            "--allow-outdated if you know that no other phase has its workers."
        )
    state = None
    # Only the ledger has a replacement by another operator. This phase may have its addresses.
    if not set(predecessor.source_verifiers).issubset(predecessor.verifiers):
        with (
            contextlib.suppress(DeploymentError, OSError, StorageError),
            open_ledger(source) as view,
        ):
            state = view.state
    successor = find_successor(source, state)
    if successor and successor.replacement_count > predecessor.replacement_count:
        directory = successor.directory if isinstance(successor, Successor) else "its directory"
        raise DeploymentError(
            f"this phase was abandoned, and the workers of run {predecessor_id} continue in run "
            f"{successor.run_id}. Use {directory}."
        )
    if (
        predecessor.source_identity not in ("", read_source_identity(source))
        and not allows_outdated
    ):
        raise DeploymentError(
            f"{source.path} is a copy of the directory that handed over the workers of run "
            f"{predecessor_id}, and only the original shows whether --abandon-phase has replaced "
            "this phase. Run `stagewise start` beside the original, or pass --allow-outdated if "
            "you know that no other phase has its workers."
        )
