"""Makes the tokenizer files of an export end documents as the training data does."""

import json
from collections.abc import Sequence
from typing import Any

from stagewise.data.tokenizer import Tokenizer

GENERATION_FILE_NAME = "generation_config.json"


def create_tokenizer_files(tokenizer: Tokenizer, end_token_ids: Sequence[int]) -> dict[str, bytes]:
    files = tokenizer.get_files(end_token_ids)
    if GENERATION_FILE_NAME in files:
        settings = json.loads(files[GENERATION_FILE_NAME])
        if (extended := add_end_tokens(settings, end_token_ids)) != settings:
            files[GENERATION_FILE_NAME] = json.dumps(extended, indent=2).encode()
    return files


def add_end_tokens(settings: dict[str, Any], end_token_ids: Sequence[int]) -> dict[str, Any]:
    """Return `settings` with an `eos_token_id` that includes `end_token_ids`."""
    declared = settings.get("eos_token_id")
    declared_ids = declared if isinstance(declared, list) else [declared]
    token_ids = [
        item for item in dict.fromkeys((*declared_ids, *end_token_ids)) if item is not None
    ]
    if token_ids in ([], declared_ids):
        return settings
    return settings | {"eos_token_id": token_ids if len(token_ids) > 1 else token_ids[0]}
