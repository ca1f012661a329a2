"""Compares a coordinator's data with what `init` checked, until the ledger has its fingerprint."""

import contextlib
import os
from typing import Literal

import msgspec

from stagewise.config import RunConfig
from stagewise.data.errors import DataError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.protocol.data_records import DataVersion
from stagewise.storage.errors import LogDamagedError
from stagewise.storage.files import read_state
from stagewise.transport.peers import get_coordinator_addresses

FILE_NAME = "expected-data.json"
DATA_VERSION_FILE_NAME = "data-version.json"


class _ExpectedData(msgspec.Struct, frozen=True):
    revision: int
    source_names: list[str]
    """Without their directories, which can be symbolic links on another machine."""
    token_count: int
    source_hashes: list[str] = []
    """Format 1 has only the token count."""
    format_version: Literal[1, 2] = 2


class _StoredDataVersion(msgspec.Struct, frozen=True):
    version: DataVersion
    format_version: Literal[1] = 1


def store_expected_data(
    run_directory: RunDirectory, config: RunConfig, version: DataVersion
) -> None:
    """Write the file of each coordinator's bundle."""
    for name in get_coordinator_addresses(config.cluster):
        path = run_directory.get_bundle(name).path / FILE_NAME
        write_json(path, _describe_data(config, version))


def check_expected_data(
    bundle: RunDirectory, name: str, config: RunConfig, version: DataVersion
) -> None:
    """Refuse an incomplete copy. The file applies only to the `[data]` that it was written for."""
    if not (config.data.sources and (path := bundle.path / FILE_NAME).exists()):
        return
    expected = msgspec.json.decode(path.read_bytes(), type=_ExpectedData)
    actual = _describe_data(config, version)
    if (expected.revision, expected.source_names) != (actual.revision, actual.source_names):
        return
    has_same_hashes = expected.source_hashes in ([], actual.source_hashes)
    if expected.token_count != actual.token_count or not has_same_hashes:
        with contextlib.suppress(LogDamagedError):
            recorded = read_state(bundle.get_node_directory(name)).data
            if recorded and recorded.revision >= version.revision:
                return
        raise DataError(
            f"the data has {version.token_count:,} tokens here, which differ from the "
            f"{expected.token_count:,} of `stagewise init`. Complete the copy or, "
            f"if this data is right, delete {path}."
        )


def store_data_version(run_directory: RunDirectory, version: DataVersion, is_new: bool) -> None:
    """Keep the bundles' data for checks without a ledger. A started run's revision is immutable.

    `is_new` is False if the run has trained on this revision, whose files may have changed since.
    """
    stored = _read_stored_version(run_directory)
    if not (stored or is_new):
        return
    if stored and not run_directory.new_run_marker.exists():
        if stored.revision == version.revision:
            return
        if stored.revision < version.revision:
            version = version.add_history(stored)
    write_json(run_directory.path / DATA_VERSION_FILE_NAME, _StoredDataVersion(version))


def read_data_version(run_directory: RunDirectory, revision: int) -> DataVersion | None:
    """Return None if the file is missing, damaged or of another `revision`."""
    version = _read_stored_version(run_directory)
    return version if version and version.revision == revision else None


def _read_stored_version(run_directory: RunDirectory) -> DataVersion | None:
    try:
        content = (run_directory.path / DATA_VERSION_FILE_NAME).read_bytes()
        return msgspec.json.decode(content, type=_StoredDataVersion).version
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None


def _describe_data(config: RunConfig, version: DataVersion) -> _ExpectedData:
    names = [os.path.basename(source.path) for source in config.data.sources]
    hashes = [source.content_hash for source in version.summaries]
    return _ExpectedData(version.revision, names, version.token_count, hashes)
