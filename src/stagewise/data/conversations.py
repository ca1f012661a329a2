"""Reads conversations in the `messages` format from JSON Lines or Parquet."""

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from stagewise.data.documents import (
    MAX_FRAGMENT_LENGTH,
    ReadOptions,
    normalize_document,
    read_records,
)

ROLES = ("system", "developer", "user", "assistant", "tool", "ipython", "function")
REASONING_FIELDS = ("reasoning_content", "thinking", "reasoning")
TEXT_PART_TYPES = (None, "text", "input_text", "output_text")
MAX_MESSAGE_COUNT = 1000
"""Some templates take quadratic time."""

Message = dict[str, Any]


class Conversation(NamedTuple):
    messages: list[Message]
    tools: list[Any] | None
    character_count: int
    location: str = ""
    """The file and the line or row."""

    def limit_replies(self, reply_count: int) -> "Conversation":
        """Return the conversation up to the last of its first `reply_count` counted replies."""
        indices = [
            index
            for index, message in enumerate(self.messages)
            if message["role"] == "assistant" and message.get("weight") != 0
        ]
        return self._replace(messages=self.messages[: indices[reply_count - 1] + 1])


class EncodedConversation(NamedTuple):
    tokens: np.ndarray
    reply_ends: list[int]
    """The index of the last token of each counted reply."""


def read_conversations(path: Path, options: ReadOptions) -> Iterator[Conversation]:
    """Omits conversations without a message of the assistant, in which no token would count."""
    is_parquet = options.get_format(path) == "parquet"

    def parse_record(record: dict[str, Any]) -> Conversation:
        return _parse_conversation(_remove_nulls(record) if is_parquet else record, options.field)

    optional_fields = ("tools", "functions", "system")
    for location, conversation in read_records(path, options, parse_record, optional_fields):
        if any(message["role"] == "assistant" for message in conversation.messages):
            yield conversation._replace(location=f"{path}, {location[0]} {location[1]}")


def get_function(item: Any) -> dict[str, Any]:
    """Return the object that has the name of a tool or a tool call."""
    function = item.get("function", item) if isinstance(item, dict) else None
    return function if isinstance(function, dict) else {}


def replace_function(item: dict[str, Any], **changes: Any) -> dict[str, Any]:
    function = get_function(item) | changes
    return item | {"function": function} if "function" in item else function


def _remove_nulls(value: Any) -> Any:
    """Parquet gives each object the keys of all others, with null values. A map is a pair list."""
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list) and value and isinstance(value[0], tuple):
        return {key: _remove_nulls(item) for key, item in value}
    return list(map(_remove_nulls, value)) if isinstance(value, list) else value


def _parse_conversation(record: dict[str, Any], field: str) -> Conversation:
    items = _parse_list(record.get(field), field)
    if len(items) > MAX_MESSAGE_COUNT:
        raise ValueError(f"{len(items)} messages exceed the limit of {MAX_MESSAGE_COUNT}")
    messages = list(map(_parse_message, items))
    tools = _parse_list(record.get("tools"), "tools") or [
        {"type": "function", "function": function}
        for function in _parse_list(record.get("functions"), "functions")
    ]
    tools = [_decode_object(tool, "parameters") for tool in tools]
    if record.get("system") and not any(item["role"] in ROLES[:2] for item in messages):
        raise ValueError(
            "a chat template does not read the field 'system'. Make it the first message, with "
            "the role 'system', or remove it."
        )
    text = json.dumps([messages, tools], ensure_ascii=False, default=str)
    text.encode()  # Raises UnicodeEncodeError for an unpaired surrogate escape.
    if len(text) > MAX_FRAGMENT_LENGTH:
        raise ValueError(f"the conversation exceeds the limit of {MAX_FRAGMENT_LENGTH} characters")
    return Conversation(messages, tools or None, len(text))


def _parse_list(value: Any, name: str) -> list[Any]:
    """A table often stores a nested value as JSON text."""
    if value in (None, ""):
        return []
    if not isinstance(value := _decode_json(value, name), list):
        raise ValueError(f"the field {name!r} has type {type(value).__name__}, expected a list")
    return [_decode_json(item, name) for item in value]


def _decode_json(value: Any, name: str) -> Any:
    if not isinstance(value, str) or not value.lstrip().startswith(("[", "{")):
        return value
    try:
        return json.loads(value)
    except json.JSONDecodeError as error:
        raise ValueError(f"the field {name!r} has invalid JSON text: {error}") from None


def _decode_object(item: Any, name: str) -> Any:
    """Return a tool or a tool call in which the field `name`, if present, is an object."""
    if name in (function := get_function(item)):
        value = {} if function[name] in (None, "", []) else _decode_json(function[name], name)
        if not isinstance(value, dict):
            raise ValueError(f"expected a JSON object as {name!r}, got {value!r:.80}")
        item = replace_function(item, **{name: value})
    try:
        json.dumps(item)
    except TypeError as error:
        raise ValueError(f"{error}. Store the field {name!r} as JSON text.") from None
    return item


def _parse_message(item: Any) -> Message:
    if (
        not isinstance(item, dict)
        or "role" not in item
        or not item.keys() & {"content", "tool_calls", "function_call", "refusal"}
    ):
        raise ValueError(f"expected a message with 'role' and 'content', got {item!r:.80}")
    message = {key: value for key, value in item.items() if value is not None}
    if (role := str(item["role"]).strip().lower()) not in ROLES:
        raise ValueError(f"the role {item['role']!r:.80} is not one of {', '.join(ROLES)}")
    message["role"] = "tool" if role == "function" else role
    if calls := _parse_calls(message.pop("tool_calls", None), message.pop("function_call", None)):
        message["tool_calls"] = calls
    if role == "assistant":
        if (weight := message.pop("weight", "")) != "":
            message["weight"] = _parse_weight(weight)
        if not message.get("content") and message.get("refusal"):
            message["content"] = message["refusal"]
        if "content" not in message and not calls and message.get("weight") != 0:
            raise ValueError("a message of the assistant has neither 'content' nor 'tool_calls'")
    for field in message.keys() & REASONING_FIELDS:
        message[field] = _parse_text(message[field], field)
    return message | {"content": _parse_text(message.get("content", ""), "content")}


def _parse_calls(tool_calls: Any, function_call: Any) -> list[Any]:
    """`function_call` is the older form of OpenAI's format."""
    calls = _parse_list(tool_calls, "tool_calls")
    if function_call and not calls:
        calls = [{"type": "function", "function": _decode_json(function_call, "function_call")}]
    for call in calls:
        name = call if isinstance(call, str) else get_function(call).get("name")
        if not name or not isinstance(name, str):
            raise ValueError(f"expected a tool call with a 'name', got {call!r:.80}")
    return [
        call
        if isinstance(call, str)
        else _decode_object(
            replace_function(call, arguments=get_function(call).get("arguments")), "arguments"
        )
        for call in calls
    ]


def _parse_weight(value: Any) -> int:
    with contextlib.suppress(TypeError, ValueError, OverflowError):
        if (weight := float(value)) in (0, 1):
            return int(weight)
    raise ValueError(f"expected 0 or 1 as the 'weight' of a message, got {value!r:.80}")


def _parse_text(value: Any, name: str) -> str:
    if isinstance(value, list) and all(map(_is_text_part, value)):
        value = "".join(part["text"] for part in value)
    if not isinstance(value, str):
        raise ValueError(f"expected text as the {name} of a message, got {value!r:.80}")
    return normalize_document(value)


def _is_text_part(part: Any) -> bool:
    return (
        isinstance(part, dict)
        and part.get("type") in TEXT_PART_TYPES
        and isinstance(part.get("text"), str)
    )
