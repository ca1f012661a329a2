"""Renders a conversation, finds its replies, and checks that the chat template omitted nothing.

A template may rewrite earlier turns: Qwen3's drops their reasoning, and Mistral's moves the system
message. So a reply's prompt need not be a prefix of the document, and only the prompt's text after
the preceding message is compared with it.
"""

import bisect
import os
import re
from typing import Any, NamedTuple

from stagewise.data.chat_markers import (
    CONTENT_END,
    CONTENT_START,
    FIRST_CALL,
    KEYWORD_PATTERN,
    TAG_ESCAPE,
    TEXT_ESCAPE,
    MarkedMessages,
    MarkedText,
)
from stagewise.data.chat_template import ChatTemplate, TemplateError
from stagewise.data.conversations import REASONING_FIELDS, Message, get_function

ESCAPE = "\ufdd0\ufdef"
"""Unicode noncharacters. Inside a special token's text, they prevent its match."""
INSTRUCTION_ROLES = ("system", "developer")
REASONING_END_PATTERN = re.compile(r"</(?:\w+:)?think>|\[/THINK\]")
WORD_PATTERN = re.compile(r"<[^<>]*>|\[[^\[\]]*\]|\w+")


class TurnFormat(NamedTuple):
    header: str
    """The part of the generation prompt that precedes every reply. It may be empty."""
    end_tokens: tuple[str, ...]
    """The token that ends the last reply, and then that of earlier replies if it differs."""
    call_end_patterns: tuple[str, ...] = ()
    """Matches the token that ends a tool call instead, if the next turn follows it directly."""


class RenderedConversation(NamedTuple):
    text: str
    reply_ranges: list[tuple[int, int]]
    """The characters that count in the loss."""


def probe_turn_format(template: ChatTemplate, special_pattern: re.Pattern[str]) -> TurnFormat:
    header, end_tokens, _ = _probe_text_turns(template, special_pattern)
    call_tokens = special_pattern.findall(template.call_suffix)
    turn_start = special_pattern.search(header)
    if not (call_tokens and turn_start and set(call_tokens).isdisjoint(end_tokens)):
        return TurnFormat(header, end_tokens)
    pattern = rf"{re.escape(call_tokens[-1])}(?=\s*{re.escape(turn_start[0])})"
    return TurnFormat(header, end_tokens, (pattern,))


def _probe_text_turns(template: ChatTemplate, special_pattern: re.Pattern[str]) -> TurnFormat:
    messages = [{"role": role, "content": "a"} for role in ("user", "assistant") * 2]
    messages[-1]["reasoning_content"] = "b"
    renderer = _Renderer(template, TurnFormat("", ()), messages, None)
    document = renderer.render_messages(len(messages))
    ends = [document.positions[index].get(CONTENT_END, 0) for index in range(len(messages))]
    suffix, closing = (
        item.text[item.positions[0].get(CONTENT_END, 0) :]
        for item in (renderer.render_messages(1, True), renderer.render_messages(1))
    )
    header_start = _measure_common_prefix(suffix, closing)
    lengths = [_measure_common_prefix(suffix, document.text[end:]) for end in ends[::2]]
    header_end = min((length for length in lengths if length > header_start), default=0)
    header = suffix[header_start:header_end]
    if not (last_tokens := special_pattern.findall(document.text, ends[3])):
        raise TemplateError(
            "the chat template ends no reply with a special token, so the model could not learn "
            "to stop. Add one in chat_template.jinja."
        )
    earlier_tokens = special_pattern.findall(document.text, ends[1], ends[2])
    for token in (template.special_tokens.get("eos_token"), last_tokens[0]):
        if token in last_tokens and token in earlier_tokens:
            return TurnFormat(header, (str(token),))
    # A token that also follows the user's text ends a turn. Another one would start the next.
    return TurnFormat(
        header, (last_tokens[0], *(key for key in earlier_tokens[:1] if key in closing))
    )


def render_conversation(
    template: ChatTemplate, turn_format: TurnFormat, messages: list[Message], tools: Any
) -> RenderedConversation:
    """Raise `TemplateError` unless the text has every message, and each reply has its own range.

    Some templates omit the system message unless a conversation ends with the user's turn, or omit
    even the last reply's reasoning. The replies to the last question then follow their prompt.
    """
    renderer = _Renderer(template, turn_format, messages, tools)
    if (problem := renderer.find_omission(document := renderer.render_document())) is not None:
        messages = messages[: renderer.last_reply_index + 1]
        renderer = _Renderer(template, turn_format, messages, tools)
        if not renderer.has_last_reply(renderer.render_document()):
            content = KEYWORD_PATTERN.sub(_escape_keyword, messages[-1]["content"])
            messages[-1] = messages[-1] | {"content": content}
            renderer = _Renderer(template, turn_format, messages, tools)
        document = renderer.render_after_prompt()
        if (problem := renderer.find_omission(document)) is not None:
            raise TemplateError(
                f"the chat template omits {problem}. Remove that from the conversation, or use a "
                "template that renders it."
            )
    return RenderedConversation(document.text, renderer.find_reply_ranges(document))


class _Renderer:
    """Renders one conversation and its prompts."""

    def __init__(
        self, template: ChatTemplate, turn_format: TurnFormat, messages: list[Message], tools: Any
    ) -> None:
        self._template, self._format = template, turn_format
        self._messages, self._tools, self._marked = messages, tools, MarkedMessages(messages)
        self._reply_indices = [
            index for index, message in enumerate(messages) if message["role"] == "assistant"
        ]
        self.last_reply_index = self._reply_indices[-1]
        self._suffixes: dict[str, tuple[str, str]] = {}
        """By the preceding role: a prompt's text after that message, and the part that matched."""

    def render_messages(self, count: int, is_prompt: bool = False) -> MarkedText:
        text = self._template.render_text(self._marked.messages[:count], self._tools, is_prompt)
        return self._marked.extract_markers(_resolve_escapes(text))

    def render_document(self) -> MarkedText:
        return self._render_verified(len(self._messages), False)

    def render_after_prompt(self) -> MarkedText:
        document, roles = self.render_document(), [message["role"] for message in self._messages]
        indices = [index for index in self._reply_indices if roles[:index][-1:] == ["user"]]
        if not indices or not document.positions[index := indices[-1]]:
            return document
        prompt = self._render_verified(index, True)
        start, unmatched_length = self._find_reply_start(document, index)
        return document.replace_prefix(start, prompt, len(prompt.text) - unmatched_length)

    def find_omission(self, document: MarkedText) -> str | None:
        """Describe the first part of the conversation that is absent, or after the last reply."""
        limit = min(document.positions[self.last_reply_index].values(), default=len(document.text))
        for index, message in enumerate(self._messages):
            positions, name = document.positions[index], f"message {index + 1} ({message['role']})"
            if index < self.last_reply_index and min(positions.values(), default=0) > limit:
                return f"{name} before the last reply"
            calls = range(FIRST_CALL, FIRST_CALL + len(message.get("tool_calls", ())))
            if not self._template.omits_call_names and any(part not in positions for part in calls):
                return f"a tool call of {name}"
            if message["content"] != self._marked.messages[index]["content"] and not (
                _has_reply_content(message, positions)
                if message["role"] == "assistant"
                else CONTENT_START in positions and CONTENT_END in positions
            ):
                return f"the text of {name}"
        if not self.has_last_reply(document):
            return f"the reasoning or a part of the text of message {self.last_reply_index + 1}"
        for tool in self._tools or ():
            if (
                _resolve_escapes(name := str(get_function(tool).get("name", "")))
                not in document.text
            ):
                return f"the definition of the tool {name!r:.80}"
        return None

    def has_last_reply(self, document: MarkedText) -> bool:
        """Unlike an earlier reply, the last one must keep its reasoning."""
        if (message := self._messages[self.last_reply_index]).get("weight") == 0:
            return True
        texts = [message["content"], *(message.get(field, "") for field in REASONING_FIELDS)]
        position = self._find_anchor(document, self.last_reply_index)[2]
        rest = document.text[position:]
        return all(
            _resolve_escapes(piece.strip()) in rest
            for text in texts
            for piece in KEYWORD_PATTERN.split(text)[::2]
        )

    def find_reply_ranges(self, document: MarkedText) -> list[tuple[int, int]]:
        ranges: list[tuple[int, int]] = []
        markers, end_tokens = document.markers, self._format.end_tokens
        end_pattern = re.compile(
            "|".join([*map(re.escape, end_tokens), *self._format.call_end_patterns])
        )
        for index in self._reply_indices:
            if self._messages[index].get("weight") == 0:
                continue
            start, _ = self._find_reply_start(document, index)
            match = end_pattern.search(
                document.text, max([start, *document.positions[index].values()])
            )
            end = match.start() if match else start
            first = bisect.bisect_right(markers, start, key=lambda marker: marker.position)
            last = bisect.bisect_right(markers, end, key=lambda marker: marker.position)
            if (
                match is None
                or (ranges and start < ranges[-1][1])
                or any(marker.message_index != index for marker in markers[first:last])
            ):
                raise TemplateError(
                    f"the chat template does not end message {index + 1} with {end_tokens[0]}"
                )
            ranges.append((start, match.end()))
        return ranges

    def _render_verified(self, count: int, is_prompt: bool) -> MarkedText:
        marked = self.render_messages(count, is_prompt)
        text = self._template.render_text(self._messages[:count], self._tools, is_prompt)
        if _resolve_escapes(text) != marked.text:
            position = len(os.path.commonprefix([_resolve_escapes(text), marked.text]))  # noqa: RUF071
            raise TemplateError(
                "the replies cannot be located, because the chat template's format depends on the "
                f"text of a message, after {marked.text[:position][-40:]!r}"
            )
        return marked

    def _find_anchor(self, document: MarkedText, index: int) -> tuple[int, int, int]:
        """Return the message, part and position of the last marker of the turns before `index`."""
        for previous in range(index - 1, -1, -1):
            positions = document.positions[previous]
            if positions and self._messages[previous]["role"] not in INSTRUCTION_ROLES:
                part = max(positions, key=positions.__getitem__)
                return previous, part, positions[part]
        return -1, 0, 0

    def _find_reply_start(self, document: MarkedText, index: int) -> tuple[int, int]:
        """Also return the length of the prompt's end that the document lacks, such as `<think>`."""
        previous, part, position = self._find_anchor(document, index)
        limit = min(document.positions[index].values(), default=len(document.text))
        text, header = document.text[position:limit], self._format.header
        role = self._messages[previous]["role"] if 0 <= previous == index - 1 else None
        if role in self._suffixes and text.startswith(self._suffixes[role][1]):
            # To render the prompt of each reply would take quadratic time.
            suffix = self._suffixes[role][0]
        elif index == 0:
            suffix = header or text
        else:
            prompt = self.render_messages(index, True)
            suffix = prompt.text[prompt.positions[previous].get(part, 0) :]
        length, offset = _measure_common_prefix(suffix, text), 0
        header_start = suffix.rfind(header) if header else -1
        if suffix[length:].strip() and not 0 <= header_start <= length - len(header):
            # The prompt differs from the document before the reply's header.
            offset = text.find(header, min(length, header_start)) if header_start >= 0 else -1
            suffix = suffix[header_start:]
            length = _measure_common_prefix(suffix, text[offset:])
        elif role is not None:
            self._suffixes[role] = suffix, suffix[:length]
        if offset < 0 or limit < position:
            raise TemplateError(
                f"the chat template does not put its generation prompt before message {index + 1}"
            )
        return position + offset + length, len(suffix) - length


def _has_reply_content(message: Message, positions: dict[int, int]) -> bool:
    """The reasoning may be absent, and with it the markers if no other text has them."""
    if CONTENT_END in positions:
        return True
    *reasoning, answer = REASONING_END_PATTERN.split(message["content"])
    has_text = "".join(KEYWORD_PATTERN.split(answer)[::2]).strip()
    return bool(reasoning and not has_text and (answer.strip() or positions))


def _measure_common_prefix(prompt: str, text: str) -> int:
    """Return the length of the common prefix, without a partial word or tag of `prompt`."""
    if text.startswith(prompt):
        return len(prompt)
    length = len(os.path.commonprefix([prompt, text]))  # noqa: RUF071
    words = WORD_PATTERN.finditer(prompt)
    return next((word.start() for word in words if word.start() < length < word.end()), length)


def _escape_keyword(match: re.Match[str]) -> str:
    return match[0][0] + TAG_ESCAPE + match[0][1:]


def _resolve_escapes(text: str) -> str:
    return text.replace(TAG_ESCAPE, "").replace(TEXT_ESCAPE, ESCAPE)
