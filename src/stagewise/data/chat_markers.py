"""Finds where a chat template puts each message, by inserting markers into the messages.

A marker is a random number, because digits pass unchanged through every filter of a template.
"""

import collections
import re
import secrets
from collections.abc import Sequence
from typing import Any, NamedTuple

from stagewise.data.conversations import Message, get_function, replace_function

MARKER_PREFIX, TEXT_ESCAPE, TAG_ESCAPE = (f"9{secrets.randbits(64):022o}8" for _ in range(3))
"""Each has only one 9, so it cannot overlap with itself. `TEXT_ESCAPE` is inserted into the text of
a special token, and `TAG_ESCAPE` into a tag that the template must not interpret."""
MARKER_PATTERN = re.compile(MARKER_PREFIX + r"(\d{4})(\d{7})")
CONTENT_START, CONTENT_END, FIRST_CALL = range(3)
"""The parts of a message. Each tool call is one."""
KEYWORD_PATTERN = re.compile(r"(<[/\w:|]{1,30}>|\[/?[A-Z_]{1,30}\]|/(?<!\S/)\w{1,30}\b)")
"""Tags and commands that a template may interpret, such as `</think>` and `/no_think`."""


class Marker(NamedTuple):
    position: int
    message_index: int
    part: int


class MarkedText:
    """A rendered conversation without its markers, and their positions in it."""

    def __init__(self, text: str, markers: list[Marker]) -> None:
        self.text, self.markers = text, markers
        self.positions: dict[int, dict[int, int]] = collections.defaultdict(dict)
        """By message and part. A template may repeat a tool's name in its result."""
        for position, message_index, part in markers:
            self.positions[message_index].setdefault(part, position)

    def replace_prefix(self, length: int, other: "MarkedText", other_length: int) -> "MarkedText":
        """Replace the first `length` characters by the first `other_length` of `other`."""
        shifted = [
            marker._replace(position=marker.position - length + other_length)
            for marker in self.markers
            if marker.position >= length
        ]
        return MarkedText(other.text[:other_length] + self.text[length:], other.markers + shifted)


class MarkedMessages:
    """Equal messages of the user get equal markers, because a template may compare them."""

    def __init__(self, messages: Sequence[Message]) -> None:
        self.messages: list[Message] = []
        self._indices: dict[int, list[int]] = collections.defaultdict(list)
        first_indices: dict[str, int] = {}
        for index, message in enumerate(messages):
            is_user = message["role"] == "user"
            marker_id = first_indices.setdefault(message["content"], index) if is_user else index
            self._indices[marker_id].append(index)
            self.messages.append(_mark_message(message, marker_id))

    def extract_markers(self, rendered: str) -> MarkedText:
        first, *fields = MARKER_PATTERN.split(rendered)
        texts, markers, position = [first], [], len(first)
        counts: dict[tuple[str, str], int] = {}
        for marker_id, part, text in zip(fields[::3], fields[1::3], fields[2::3], strict=True):
            indices = self._indices[int(marker_id)]
            count = counts[marker_id, part] = counts.get((marker_id, part), 0) + 1
            markers.append(Marker(position, indices[min(count, len(indices)) - 1], int(part)))
            texts.append(text)
            position += len(text)
        return MarkedText("".join(texts), markers)


def _mark_message(message: Message, marker_id: int) -> Message:
    def create_marker(part: int) -> str:
        return f"{MARKER_PREFIX}{marker_id:04}{part:07}"

    def mark_call(call: Any, part: int) -> Any:
        if isinstance(call, str):
            return call + create_marker(part)
        return replace_function(call, name=get_function(call)["name"] + create_marker(part))

    marked, text = dict(message), message["content"]
    if span := _find_marked_span(text):
        start, stop = span
        inner = create_marker(CONTENT_START) + text[start:stop] + create_marker(CONTENT_END)
        marked["content"] = text[:start] + inner + text[stop:]
    if calls := message.get("tool_calls"):
        marked["tool_calls"] = [
            mark_call(call, part) for part, call in enumerate(calls, FIRST_CALL)
        ]
    return marked


def _find_marked_span(text: str) -> tuple[int, int] | None:
    """Exclude the white space and keywords at both ends, which a template may test or remove."""
    pieces = KEYWORD_PATTERN.split(text)
    indices = [index for index in range(0, len(pieces), 2) if pieces[index].strip()]
    if not indices:
        indices = [index for index in range(1, len(pieces), 2) if pieces[index][0] != "/"]
    if not indices:
        return None
    start = len(text) - len("".join(pieces[indices[0] :]).lstrip())
    return start, len("".join(pieces[: indices[-1] + 1]).rstrip())
