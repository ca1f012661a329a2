"""The files of a checkpoint other than its weights: the configuration and the tokenizer.

A run stores them, because the tokenization of text and every export depend on them.
"""

import logging
from collections.abc import Mapping
from pathlib import Path

import msgspec

from stagewise.files import replace_file
from stagewise.model.errors import CheckpointError, HubUnreachableError
from stagewise.model.repository import CONFIG_FILE_NAME, find_model_file

ADDED_TOKENS_FILE_NAME = "added_tokens.json"
METADATA_FILE_NAMES = (
    CONFIG_FILE_NAME,
    "generation_config.json",
    "tokenizer.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    ADDED_TOKENS_FILE_NAME,
    "chat_template.jinja",
)
CHAT_TEMPLATE_PATTERN = "additional_chat_templates/*.jinja"

logger = logging.getLogger(__name__)


def read_checkpoint_metadata(checkpoint: str) -> dict[str, bytes]:
    """Return the content of each file by its relative path."""
    paths = {name: find_metadata_file(checkpoint, name) for name in METADATA_FILE_NAMES}
    if (config_path := paths[CONFIG_FILE_NAME]) is None:
        raise CheckpointError(f"{checkpoint} is not a directory or hub model with a config.json")
    for template in sorted(config_path.parent.glob(CHAT_TEMPLATE_PATTERN)):
        paths[template.relative_to(config_path.parent).as_posix()] = template
    return {name: path.read_bytes() for name, path in paths.items() if path is not None}


def write_checkpoint_metadata(directory: Path, files: Mapping[str, bytes]) -> None:
    for name, content in files.items():
        replace_file(directory / name, content)


def encode_checkpoint_metadata(files: Mapping[str, bytes]) -> bytes:
    return msgspec.msgpack.encode(files)


def decode_checkpoint_metadata(data: bytes) -> dict[str, bytes]:
    return msgspec.msgpack.decode(data, type=dict[str, bytes])


def find_metadata_file(checkpoint: str, name: str) -> Path | None:
    """Offline, an optional file that is not cached counts as absent, as in `transformers`."""
    try:
        return find_model_file(checkpoint, name)
    except HubUnreachableError:
        if name in (CONFIG_FILE_NAME, "tokenizer.json"):
            raise
        logger.warning("The hub is unreachable, so %s of %s is omitted.", name, checkpoint)
        return None
