"""Locates the files of a Hugging Face model, in a directory or on the hub.

A hub model is written `NAME` or `NAME@REVISION`. Files are downloaded one at a time, so a verifier
fetches only the shards that hold its stages. A cached file is used without a network request, so a
restart works offline and reads the same revision.
"""

import functools
import json
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from blake3 import blake3

from stagewise.model.errors import CheckpointError, HubUnreachableError

CONFIG_FILE_NAME = "config.json"
HASH_CHUNK_BYTES = 4 << 20


def find_model_file(location: str, file_name: str) -> Path | None:
    """Returns the local path of a file of the model, or None if the model has no such file."""
    directory = Path(os.path.expanduser(location))
    if directory.is_dir():
        return directory / file_name if (directory / file_name).is_file() else None
    if directory.exists() or directory.is_absolute() or location.startswith("."):
        raise CheckpointError(
            f"{location} is not a directory on this machine. Copy the model there."
        )
    return _download_model_file(location, file_name)


def read_model_json(location: str, file_name: str) -> dict[str, Any] | None:
    """Returns the content of a JSON file of the model, or None if the model has no such file."""
    path = find_model_file(location, file_name)
    if path is None:
        return None
    try:
        content = json.loads(path.read_bytes())
    except (ValueError, RecursionError) as error:
        raise CheckpointError(f"{path} is not valid JSON: {error}") from error
    if not isinstance(content, dict):
        raise CheckpointError(f"{path} does not contain a JSON object")
    return content


def has_hub_file(location: str, file_name: str) -> bool:
    """Returns whether a hub model has the file, without downloading it."""
    return _download_model_file(location, file_name, is_dry_run=True) is not None


def compute_model_fingerprint(location: str, file_names: Iterable[str]) -> str:
    """Returns the commit of a hub model, or a hash of `file_names` in a directory."""
    directory = Path(os.path.expanduser(location))
    if not directory.is_dir():
        return _find_commit(location) or ""
    digests = []
    for name in sorted(file_names):
        status = (path := directory / name).stat()
        digests.append(_hash_file(path, status.st_ino, status.st_size, status.st_ctime_ns))
    return blake3(b"".join(digests)).hexdigest()


@functools.cache  # Each stage of a verifier needs the hashes of all files.
def _hash_file(path: Path, *file_identity: int) -> bytes:
    hasher = blake3()
    with path.open("rb") as file:
        while chunk := file.read(HASH_CHUNK_BYTES):
            hasher.update(chunk)
    return hasher.digest()


def _find_commit(location: str) -> str | None:
    """Returns the commit of the cached `config.json`, if there is one."""
    import huggingface_hub

    name, _, revision = location.partition("@")
    path = huggingface_hub.try_to_load_from_cache(name, CONFIG_FILE_NAME, revision=revision or None)
    return Path(path).parent.name if isinstance(path, str) else None


def _download_model_file(location: str, file_name: str, is_dry_run: bool = False) -> Path | None:
    import huggingface_hub

    name, _, revision = location.partition("@")
    try:
        # A branch can advance between two downloads, so all files come from one commit.
        revision = _find_commit(location) or revision
        cached = huggingface_hub.try_to_load_from_cache(name, file_name, revision=revision or None)
        if cached is not None:
            # Any value but a path is the cache's record that the file does not exist.
            return Path(cached) if isinstance(cached, str) else None
        if is_dry_run:
            exists = huggingface_hub.file_exists(name, file_name, revision=revision or None)
            return Path(file_name) if exists else None
        return Path(huggingface_hub.hf_hub_download(name, file_name, revision=revision or None))
    except huggingface_hub.errors.RemoteEntryNotFoundError:
        return None
    except Exception as error:  # The errors of the hub and its HTTP client have no common base.
        # A mirror of the hub answers with a plain 404, which the client wraps in another error.
        if getattr(getattr(error.__cause__, "response", None), "status_code", None) == 404:
            return None
        cause = f"{type(error).__name__}: {str(error).strip()}".splitlines()[0]
        is_offline = isinstance(error, huggingface_hub.errors.LocalEntryNotFoundError)
        raise (HubUnreachableError if is_offline else CheckpointError)(
            f"{location} is not a directory, and downloading its {file_name} from the Hugging Face "
            f"hub failed: {cause}"
        ) from error
