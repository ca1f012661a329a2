"""Locates the files of a Hugging Face model, in a directory or on the hub.

A hub model is written `NAME` or `NAME@REVISION`. Files are downloaded one at a time, so a verifier
fetches only the shards that hold its stages. A cached file is used without a network request, so a
restart works offline and reads the same revision.
"""

import json
import os
from pathlib import Path
from typing import Any

from stagewise.model.errors import CheckpointError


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


def _download_model_file(location: str, file_name: str) -> Path | None:
    import huggingface_hub

    name, _, revision = location.partition("@")
    try:
        cached = huggingface_hub.try_to_load_from_cache(name, file_name, revision=revision or None)
        if cached is not None:
            # Any value but a path is the cache's record that the file does not exist.
            return Path(cached) if isinstance(cached, str) else None
        return Path(huggingface_hub.hf_hub_download(name, file_name, revision=revision or None))
    except huggingface_hub.errors.RemoteEntryNotFoundError:
        return None
    except Exception as error:  # The errors of the hub and its HTTP client have no common base.
        # A mirror of the hub answers with a plain 404, which the client wraps in another error.
        if getattr(getattr(error.__cause__, "response", None), "status_code", None) == 404:
            return None
        cause = f"{type(error).__name__}: {str(error).strip()}".splitlines()[0]
        raise CheckpointError(
            f"{location} is not a directory, and downloading its {file_name} from the Hugging Face "
            f"hub failed: {cause}"
        ) from error
