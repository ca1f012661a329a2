"""Keeps the configuration and the tokenizer of `model.checkpoint` in a run directory.

A coordinator tokenizes text before it has a ledger, so it cannot use the verifiers' copy.
"""

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.data.sources import find_token_files
from stagewise.deployment.configuration.launch_settings import read_launch_settings
from stagewise.deployment.configuration.settings import SettingError
from stagewise.deployment.control import PENDING_START
from stagewise.deployment.ledger.quorum_read import LedgerView, open_ledger
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.deployment.transfers.blob_transfer import transfer_blobs
from stagewise.files import create_temporary_directory, rename_tree
from stagewise.model.errors import CheckpointError
from stagewise.model.huggingface import compute_checkpoint_fingerprint
from stagewise.model.metadata import (
    decode_checkpoint_metadata,
    read_checkpoint_metadata,
    write_checkpoint_metadata,
)
from stagewise.storage.blob_id import get_blob_path
from stagewise.storage.errors import BlobUnavailableError

METADATA_DIRECTORY_NAME = "checkpoint-metadata"


def resolve_checkpoint(run_directory: RunDirectory, config: RunConfig) -> RunConfig:
    """Return `config` with the directory's copy, if it has one, as `model.checkpoint`."""
    directory = run_directory.path.resolve() / METADATA_DIRECTORY_NAME
    has_copy = config.model.checkpoint is not None and directory.is_dir()
    return replace_checkpoint(config, str(directory)) if has_copy else config


def replace_checkpoint(config: RunConfig, checkpoint: str | None) -> RunConfig:
    return replace(config, model=replace(config.model, checkpoint=checkpoint))


def find_checkpoint_metadata(run_directory: RunDirectory, config: RunConfig) -> str | None:
    """Return the location of the metadata for `config`, which is about to become the run file."""
    checkpoint = config.model.checkpoint
    if checkpoint is None or not has_started(run_directory):
        return checkpoint
    bundle = run_directory.get_bundle(FIRST_COORDINATOR_NAME)
    previous = (
        (bundle if bundle.run_file.exists() else run_directory).read_config().model.checkpoint
    )
    if not bundle.run_file.exists():  # The operator may have edited a local run's only file.
        previous = read_launch_settings(run_directory).checkpoint or previous
    if checkpoint != previous and not _check_moved_checkpoint(run_directory, checkpoint, previous):
        return checkpoint
    if not (run_directory.path / METADATA_DIRECTORY_NAME).is_dir():
        with open_ledger(run_directory) as ledger, contextlib.suppress(BlobUnavailableError):
            if files := fetch_checkpoint_metadata(run_directory, ledger):
                _replace_metadata(run_directory.path, files)
    location = str(resolve_checkpoint(run_directory, config).model.checkpoint)
    try:
        read_checkpoint_metadata(location)
    except CheckpointError:
        # A run of release 0.4.0 has no copy. Only text needs the tokenizer.
        sources, version = config.data.sources, config.data.reader_version
        if not (sources and all(find_token_files(source.path, version) for source in sources)):
            raise
        return None
    return location


def has_started(run_directory: RunDirectory) -> bool:
    marker = run_directory.new_run_marker
    is_new = marker.exists() and marker.read_bytes() != PENDING_START
    return bool(run_directory.list_credential_names()) and not is_new


def store_checkpoint_metadata(run_directory: RunDirectory, location: str | None) -> None:
    """Copy the metadata at `location` into `run_directory` and into each of its bundles."""
    if location is not None:
        files = read_checkpoint_metadata(location)
        for directory in (run_directory.path, *run_directory.bundles_directory.glob("*/")):
            _replace_metadata(directory, files)


def fetch_checkpoint_metadata(run_directory: RunDirectory, ledger: LedgerView) -> dict[str, bytes]:
    """Return the files that the ledger names, if any. Raises `BlobUnavailableError`."""
    if (blob_id := ledger.state.checkpoint_metadata) is None:
        return {}
    sources = run_directory.list_node_directories("verifier")
    verifiers = (ledger.running_names, ledger.state.verifiers)
    with tempfile.TemporaryDirectory() as staging:
        asyncio.run(transfer_blobs(run_directory, [blob_id], sources, Path(staging), *verifiers))
        return decode_checkpoint_metadata(Path(staging, get_blob_path(blob_id)).read_bytes())


def _check_moved_checkpoint(
    run_directory: RunDirectory, checkpoint: str, previous: str | None
) -> bool:
    """Return whether the run has stored `checkpoint`. Refuse one that it would ignore."""
    with open_ledger(run_directory) as ledger:
        state, uncertainty = ledger.state, ledger.describe_uncertainty()
    if state.checkpoint_fingerprint:
        if state.checkpoint_fingerprint == compute_checkpoint_fingerprint(checkpoint):
            return True
        cause = "the run has stored other initial weights"
    elif uncertainty and not any(state.stages):
        cause = "too few nodes answer to tell whether the run has stored its initial weights"
    else:
        return False
    remedy = f"Keep {previous}, which a run that has stored it does not read, or create a new run."
    raise SettingError("model.checkpoint", checkpoint, f"{cause}. {remedy}")


def _replace_metadata(parent: Path, files: Mapping[str, bytes]) -> None:
    directory = parent / METADATA_DIRECTORY_NAME
    with contextlib.suppress(CheckpointError):
        if read_checkpoint_metadata(str(directory.resolve())) == files:
            return
    with create_temporary_directory(parent) as staging:
        write_checkpoint_metadata(staging / directory.name, files)
        shutil.rmtree(directory, ignore_errors=True)
        rename_tree(staging / directory.name, directory)
