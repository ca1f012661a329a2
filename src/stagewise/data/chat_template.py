"""Renders conversations with a chat template, in the form of messages that it expects."""

import hashlib
import itertools
import json
import re
from collections.abc import Sequence
from typing import Any, NamedTuple

from transformers.utils.chat_template_utils import render_jinja_template

from stagewise.data.conversations import Message, get_function, replace_function

ROLE_SYNONYMS = {"developer": "system", "ipython": "tool"}
"""Replace the roles that a template does not name."""
DATE_FIELDS = (
    "Y=2024 y=24 m=07 -m=7 b=Jul B=July d=26 -d=26 e=26 a=Fri A=Friday j=208 F=2024-07-26 "
    "H=12 I=12 M=00 S=00 p=PM T=12:00:00 z=+0000 Z=UTC"
)
DATE_MACRO = (
    "{% macro strftime_now(format) %}{{ format"
    + "".join(" | replace('%{}', '{}')".format(*item.split("=")) for item in DATE_FIELDS.split())
    + " }}{% endmacro %}\n"
)
"""Shadows the function of `transformers`, which depends on the clock, time zone and locale."""
SHORT_ID_LENGTH = 9
PROBE_NAME, PROBE_VALUE = "probe_function", "stagewise"


class TemplateError(ValueError):
    """The chat template cannot represent a conversation."""


class CallFormat(NamedTuple):
    """The representation of tool calls that a template requires."""

    has_short_ids: bool = False
    """Mistral's templates require IDs of `SHORT_ID_LENGTH` characters."""
    has_null_content: bool = False
    """DeepSeek's render the calls only of a message whose content is null."""
    has_text_arguments: bool = False
    """DeepSeek's insert the arguments as they are, and most others serialize them."""


class ChatTemplate:
    def __init__(self, tokenizer: Any) -> None:
        """`tokenizer` is one of `transformers`."""
        self._tokenizer, self.special_tokens = tokenizer, dict(tokenizer.special_tokens_map)
        formats = itertools.starmap(CallFormat, itertools.product((False, True), repeat=3))
        self._call_format = next(filter(self._render_probe_call, formats), CallFormat())
        text = self._render_probe_call(self._call_format)
        self.omits_call_names = bool(text) and PROBE_NAME not in text
        """Whether a call consists only of its arguments."""
        self.call_suffix = text.rpartition(PROBE_VALUE)[2]
        """The text that follows the arguments of a call in the last message."""

    def render_text(
        self, messages: Sequence[Message], tools: list[Any] | None, is_prompt: bool = False
    ) -> str:
        return self._render_in_format(messages, tools, is_prompt, self._call_format)

    def _render_in_format(
        self,
        messages: Sequence[Message],
        tools: list[Any] | None,
        is_prompt: bool,
        call_format: CallFormat,
    ) -> str:
        try:
            source = self._tokenizer.get_chat_template(tools=tools)
            converted = [_convert_message(message, source, call_format) for message in messages]
            if call_format.has_short_ids:
                converted = _shorten_call_ids(converted)
            # `apply_chat_template` would remove a null content.
            rendered = render_jinja_template(
                conversations=[converted],
                tools=tools,
                chat_template=DATE_MACRO + source if "strftime_now" in source else source,
                add_generation_prompt=is_prompt,
                **self.special_tokens,
            )
        except Exception as error:  # A template can raise any type.
            raise TemplateError(f"the chat template fails: {error}") from error
        return rendered[0][0]

    def _render_probe_call(self, call_format: CallFormat) -> str:
        """Return no text if the argument is omitted, or rendered as escaped JSON or as a `repr`."""
        schema = {"type": "object", "properties": {"key": {"type": "string", "description": "a"}}}
        tool = {"name": "find", "description": "a", "parameters": schema}
        function = {"name": PROBE_NAME, "arguments": {"key": PROBE_VALUE}}
        call = {"id": "call_1", "type": "function", "function": function}
        messages: list[Message] = [
            {"role": "user", "content": "a"},
            {"role": "assistant", "content": "", "tool_calls": [call]},
        ]
        tools = [{"type": "function", "function": tool}]
        try:
            text = self._render_in_format(messages, tools, False, call_format)
        except TemplateError:
            return ""
        return (
            text
            if PROBE_VALUE in text and not re.search(rf"{PROBE_VALUE}(\\\"|'\}})", text)
            else ""
        )


def _convert_message(message: Message, template_source: str, call_format: CallFormat) -> Message:
    if (role := message["role"]) in ROLE_SYNONYMS and not any(
        f"{quote}{role}{quote}" in template_source for quote in "'\""
    ):
        return message | {"role": ROLE_SYNONYMS[role]}
    if "tool_calls" not in message:
        return message
    if call_format.has_null_content and not message["content"]:
        message = message | {"content": None}
    if call_format.has_text_arguments:
        return message | {"tool_calls": list(map(_serialize_arguments, message["tool_calls"]))}
    return message


def _serialize_arguments(call: Any) -> Any:
    if "arguments" not in (function := get_function(call)):
        return call
    return replace_function(call, arguments=json.dumps(function["arguments"], ensure_ascii=False))


def _shorten_call_ids(messages: list[Message]) -> list[Message]:
    """Calls and results without an ID are paired in order."""

    def shorten_id(value: Any) -> str:
        if len(text := str(value)) == SHORT_ID_LENGTH and text.isalnum():
            return text
        return hashlib.sha256(text.encode()).hexdigest()[:SHORT_ID_LENGTH]

    converted = []
    pending_ids: list[str] = []
    for index, message in enumerate(messages):
        changes: Message = {}
        if "tool_calls" in message:
            changes["tool_calls"] = [
                call | {"id": shorten_id(call.get("id", (index, call_index)))}
                for call_index, call in enumerate(message["tool_calls"])
            ]
            pending_ids = [call["id"] for call in reversed(changes["tool_calls"])]
        elif "tool_call_id" in message:
            changes["tool_call_id"] = shorten_id(message["tool_call_id"])
        elif message["role"] == "tool" and pending_ids:
            changes["tool_call_id"] = pending_ids.pop()
        converted.append(message | changes)
    return converted
