"""Reads conversations in the `messages` format from JSON Lines or Parquet."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from stagewise.data.documents import (
    MAX_FRAGMENT_LENGTH,
    ReadOptions,
    normalize_document,
    read_records,
)

ROLES = ("system", "developer", "user", "assistant", "tool", "ipython")
MAX_MESSAGE_COUNT = 1000
"""The template is rendered once for each of the assistant's messages."""


class Conversation(NamedTuple):
    messages: list[dict[str, Any]]
    tools: list[Any] | None
    character_count: int
    location: str = ""
    """The file and the line or row."""


def read_conversations(path: Path, options: ReadOptions) -> Iterator[Conversation]:
    """Omits conversations without a message of the assistant, in which no token would count."""

    def parse_record(record: dict[str, Any]) -> Conversation:
        return _parse_conversation(record, options.field)

    for location, conversation in read_records(path, options, parse_record, ("tools",)):
        if any(message["role"] == "assistant" for message in conversation.messages):
            yield conversation._replace(location=f"{path}, {location[0]} {location[1]}")


def _parse_conversation(record: dict[str, Any], field: str) -> Conversation:
    items, tools = (_parse_list(record.get(name), name) for name in (field, "tools"))
    if len(items) > MAX_MESSAGE_COUNT:
        raise ValueError(f"{len(items)} messages exceed the limit of {MAX_MESSAGE_COUNT}")
    messages = list(map(_parse_message, items))
    text = json.dumps([messages, tools], ensure_ascii=False, default=str)
    text.encode()  # Raises UnicodeEncodeError for an unpaired surrogate escape.
    if len(text) > MAX_FRAGMENT_LENGTH:
        raise ValueError(f"the conversation exceeds the limit of {MAX_FRAGMENT_LENGTH} characters")
    return Conversation(messages, tools or None, len(text))


def _parse_list(value: Any, name: str) -> list[Any]:
    """A table often stores a nested value as JSON text."""
    if isinstance(value, str) and value.lstrip().startswith("["):
        value = json.loads(value)
    if value not in (None, "") and not isinstance(value, list):
        raise ValueError(f"the field {name!r} has type {type(value).__name__}, expected a list")
    return value or []


def _parse_message(item: Any) -> dict[str, Any]:
    if (
        not isinstance(item, dict)
        or "role" not in item
        or not item.keys() & {"content", "tool_calls"}
    ):
        raise ValueError(f"expected a message with 'role' and 'content', got {item!r:.80}")
    # Parquet gives each message the keys of all others, with null values.
    message = {key: value for key, value in item.items() if value is not None}
    role, content = str(item["role"]).strip().lower(), message.get("content", "")
    if role not in ROLES:
        raise ValueError(f"the role {item['role']!r:.80} is not one of {', '.join(ROLES)}")
    if isinstance(content, list) and all(map(_is_text_part, content)):
        content = "".join(part["text"] for part in content)
    if not isinstance(content, str):
        raise ValueError(f"expected text as the content of a message, got {content!r:.80}")
    return message | {"role": role, "content": normalize_document(content)}


def _is_text_part(part: Any) -> bool:
    return isinstance(part, dict) and isinstance(part.get("text"), str)
