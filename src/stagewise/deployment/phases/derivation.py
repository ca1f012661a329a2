"""The file that makes an interrupted `init --from-run` repeatable."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.phases.lineage import INITIAL_WEIGHTS_NAME
from stagewise.deployment.phases.predecessor import delete_predecessor
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json

FILE_NAME = "derivation.json"
PARTIAL_PREFIX = ".partial-"
"""Of the directories in which an export is staged, as in `stage_directory`."""


class Derivation(msgspec.Struct, frozen=True):
    """The content of `FILE_NAME`: the arguments that select the weights and the workers."""

    weights_directory: str
    step: int | None
    tokenizer_name: str | None
    workers_directory: str | None
    needs_final_weights: bool
    """Whether the weights are the last ones of the run that supplies the workers."""
    has_own_run_file: bool = False
    """Whether the operator has written the run file before the command."""
    format_version: Literal[1] = 1


def create_derivation(
    from_run: Path, step: int | None, tokenizer_name: str | None, workers_from: Path | None
) -> Derivation:
    directories = [RunDirectory(path) for path in (from_run, workers_from) if path]
    for directory in directories:
        directory.read_config()
    is_one_run = len({directory.read_external_id() for directory in directories}) == 1
    return Derivation(
        str(from_run.resolve()),
        step,
        tokenizer_name,
        str(workers_from.resolve()) if workers_from else None,
        needs_final_weights=bool(workers_from) and is_one_run and step is None,
    )


def read_derivation(run_directory: RunDirectory) -> Derivation | None:
    path = run_directory.path / FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=Derivation)
    except FileNotFoundError:
        return None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DeploymentError(f"{path} is damaged: {error}") from None


def get_weights_path(run_directory: RunDirectory) -> Path:
    return run_directory.path.resolve() / INITIAL_WEIGHTS_NAME


@contextlib.contextmanager
def track_derivation(run_directory: RunDirectory, requested: Derivation | None) -> Iterator[bool]:
    """Enclose an `init`, and yield whether it must export the weights.

    The credentials are its commit point. Without them, a repetition starts again. With them, it
    keeps the weights, and writes the remaining files.
    """
    stored = read_derivation(run_directory)
    has_credentials = bool(run_directory.list_credential_names())
    is_repetition = stored and replace(stored, has_own_run_file=False) == requested
    if has_credentials and requested and not is_repetition:
        raise DeploymentError(f"{run_directory.path} already holds a run. Use a new directory.")
    if stored and not (has_credentials or requested):
        raise DeploymentError(
            f"`stagewise init {run_directory.path} --from-run {stored.weights_directory}` was "
            "interrupted. Repeat it with its other options, or use a new directory."
        )
    if stored and requested:
        for path in run_directory.path.glob(f"{PARTIAL_PREFIX}*"):
            shutil.rmtree(path)
    if requested is None or has_credentials:
        yield False
        return
    if stored:
        _discard_derivation(run_directory, stored)
    if (checkpoint := get_weights_path(run_directory)).exists():
        raise DeploymentError(f"{checkpoint} exists. Move it away, or use a new directory.")
    requested = replace(requested, has_own_run_file=run_directory.run_file.exists())
    write_json(run_directory.path / FILE_NAME, requested)
    try:
        yield True
    finally:
        if not run_directory.list_credential_names():
            _discard_derivation(run_directory, requested)


def finish_derivation(run_directory: RunDirectory) -> None:
    """Refuse later repetitions if the source can continue, since they would keep old weights."""
    if (derivation := read_derivation(run_directory)) and derivation.workers_directory is None:
        (run_directory.path / FILE_NAME).unlink()


def _discard_derivation(run_directory: RunDirectory, derivation: Derivation) -> None:
    if not derivation.has_own_run_file:
        run_directory.run_file.unlink(missing_ok=True)
    shutil.rmtree(get_weights_path(run_directory), ignore_errors=True)
    delete_predecessor(run_directory)
    (run_directory.path / FILE_NAME).unlink()
