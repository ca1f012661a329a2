"""The files of a backup, which `backup` and `restore` share.

backup.json            the `Manifest`
run.toml               the run file
credentials/operator/  only on request: the run's secret
detector-secrets.json  otherwise: the keys of the baselines' projections
ledger.sqlite          every record up to the step: data cursor, enrolments and evictions
blobs/                 the weights, optimizer state and detector state, and the pinned steps
invitations/           the IDs of the invitations
exclusions/            the bans of the whole ledger, if the step is not its last
checkpoint-metadata/   the configuration and the tokenizer of `model.checkpoint`
trained-data.json      the data of the runs from which `init --from-run` took the weights
launcher/              `local` only: the record of who attacks, and the workers' keys
"""

import shutil
import tempfile
from collections.abc import Iterable
from contextlib import closing
from itertools import islice
from pathlib import Path
from typing import Literal

import msgspec

from stagewise.deployment.configuration.rendering import update_run_file
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.exports.checkpoint_metadata import METADATA_DIRECTORY_NAME
from stagewise.deployment.phases.lineage import TRAINED_DATA_FILE_NAME
from stagewise.deployment.run_directory import (
    MANIFEST_FILE_NAME,
    RunDirectory,
)
from stagewise.deployment.transfers.object_store import Location
from stagewise.files import (
    create_directory,
    create_temporary_directory,
    has_contents,
    replace_file,
    sync_directory,
)
from stagewise.storage.chain import CONFIRMED_LENGTH_KEY
from stagewise.storage.entry import Entry, encode_checked
from stagewise.storage.errors import LogDamagedError
from stagewise.storage.files import read_state
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import MAX_BATCH_COUNT
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME, LedgerFile


class Manifest(msgspec.Struct, frozen=True):
    """Identifies the last record of a backup."""

    run_id: str
    committed_step_count: int
    record_count: int
    head_hash: str
    unix_time: float
    """The backup has every record that was reported before this time."""
    format_version: Literal[1] = 1
    source_directory: str | None = None
    """The run directory of `stagewise backup`, which may know of later evictions."""
    omitted_steps: tuple[int, ...] = ()
    """The pinned steps whose blobs were unavailable."""


def read_backup(source: Location, backup: Path) -> tuple[Manifest, LedgerState]:
    try:
        manifest = msgspec.json.decode((backup / MANIFEST_FILE_NAME).read_bytes(), type=Manifest)
        state = read_state(backup)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError, LogDamagedError) as error:
        raise DeploymentError(f"{source} is not an intact `stagewise backup`: {error}") from error
    if state.head_hash != manifest.head_hash:
        raise DeploymentError(f"the ledger in {source} does not match {MANIFEST_FILE_NAME}")
    return manifest, state


def copy_run_files(source: RunDirectory, output: RunDirectory, run_file_content: bytes) -> None:
    if (path := source.path / TRAINED_DATA_FILE_NAME).exists():
        replace_file(output.path / path.name, path.read_bytes())
    metadata_directory = source.path / METADATA_DIRECTORY_NAME
    directories = (source.invitations_directory, source.launcher_directory, metadata_directory)
    for directory in directories:
        for path in filter(Path.is_file, directory.rglob("*")):
            replace_file(output.path / path.relative_to(source.path), path.read_bytes())
        if directory.exists():
            create_directory(output.path / directory.name)
    replace_file(output.run_file, run_file_content)


def read_portable_run_file(run_directory: RunDirectory) -> str:
    """Return the run file with absolute paths, so that it means the same in any directory."""
    with tempfile.TemporaryDirectory() as name:
        moved = RunDirectory(Path(name, *run_directory.path.resolve().parts[1:]))
        moved.path.mkdir(parents=True)
        shutil.copyfile(run_directory.run_file, moved.run_file)
        text = moved.run_file.read_text(encoding="utf-8-sig")
        return update_run_file(text, moved.read_config(), run_directory.read_config())


def write_ledger(directory: Path, entries: Iterable[Entry]) -> None:
    """Create the ledger of `directory` atomically, with all of `entries` confirmed."""
    create_directory(directory)
    with create_temporary_directory(directory) as staging:
        with closing(LedgerFile(staging)) as file:
            iterator = iter(entries)
            while batch := list(islice(iterator, MAX_BATCH_COUNT)):
                file.append(batch[0].index, [entry.data for entry in batch])
            file.write_metadata(CONFIRMED_LENGTH_KEY, encode_checked(file.get_length()), True)
        file.path.replace(directory / LEDGER_FILE_NAME)
    sync_directory(directory)


def is_empty(directory: Path) -> bool:
    return not directory.exists() or not has_contents(directory)
