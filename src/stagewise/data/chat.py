"""Applies a tokenizer's chat template, and flags every token that is not the assistant's.

A template may rewrite earlier turns, as Qwen3's drops their reasoning, so a turn's prompt need not
be a prefix of the whole text. Turns are therefore located by counting the tokens that end them.
"""

import os
import re
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import tokenizers

from stagewise.data.conversations import Conversation
from stagewise.data.errors import DataError
from stagewise.data.tokenizer import EncodedBatch, HuggingFaceTokenizer, Tokenizer
from stagewise.model.labels import UNCOUNTED_FLAG

TOKEN_TYPE = np.dtype("<i4")
ESCAPE = "\ufdd0\ufdef"
"""Unicode noncharacters. Inside a special token's text, they prevent its match."""
PROBE_REPLY = "stagewise"


class ChatEncoder:
    """`end_token_id` ends each of the assistant's turns, and counts in the loss."""

    def __init__(self, tokenizer: Tokenizer) -> None:
        if not isinstance(tokenizer, HuggingFaceTokenizer) or not (
            (template := tokenizer.load_with_transformers()).chat_template
        ):
            raise DataError(
                f"the tokenizer {tokenizer.name} has no chat template. Give --tokenizer an "
                "instruction-tuned model, or a directory with a chat_template.jinja."
            )
        self._template, self._encoder = template, tokenizer.copy_definition()
        normalizers = [tokenizers.normalizers.Replace(ESCAPE, ""), self._encoder.normalizer]
        self._encoder.normalizer = tokenizers.normalizers.Sequence(
            [item for item in normalizers if item is not None]
        )
        added = self._encoder.get_added_tokens_decoder().values()
        texts = sorted((token.content for token in added if token.special), key=len, reverse=True)
        self._special_pattern = re.compile("|".join(map(re.escape, texts)) or "(?!)")
        self._escapes_messages = not tokenizer.parses_special_tokens
        messages = [{"role": "user", "content": "a"}, {"role": "assistant", "content": PROBE_REPLY}]
        text = self._render_text(Conversation(messages, None, 0, tokenizer.name), len(messages))
        if (match := self._special_pattern.search(text.partition(PROBE_REPLY)[2])) is None:
            raise DataError(
                f"the chat template of {tokenizer.name} ends no reply with a special token, so the "
                "model could not learn to stop. Add one in chat_template.jinja."
            )
        self._end_token = match[0]
        self.end_token_id: int = self._encoder.token_to_id(self._end_token)

    def encode_conversations(self, conversations: Sequence[Conversation]) -> EncodedBatch:
        if self._escapes_messages:
            conversations = [
                item._replace(
                    messages=self._escape_special_tokens(item.messages),
                    tools=self._escape_special_tokens(item.tools),
                )
                for item in conversations
            ]
        texts = [self._render_text(item, len(item.messages)) for item in conversations]
        encodings, parts = self._encoder.encode_batch(texts, add_special_tokens=False), []
        for conversation, text, encoding in zip(conversations, texts, encodings, strict=True):
            is_reply = np.zeros(len(text) + 1, bool)
            for start, stop in self._find_replies(conversation, text):
                is_reply[start + 1 : stop + 1] = True
            is_counted = is_reply[[stop for _, stop in encoding.offsets]]
            parts.append(np.array(encoding.ids) | ~is_counted * UNCOUNTED_FLAG)
        return EncodedBatch(np.concatenate(parts).astype(TOKEN_TYPE), list(map(len, parts)))

    def _find_replies(self, conversation: Conversation, text: str) -> Iterator[tuple[int, int]]:
        """Yield the range of characters from each generation prompt through the next end token."""
        ends = [0, *(match.end() for match in re.finditer(re.escape(self._end_token), text))]
        for index, message in enumerate(conversation.messages):
            if message["role"] != "assistant" or message.get("weight") == 0 or index == 0:
                continue
            *turns, header = self._render_text(conversation, index).split(self._end_token)
            if len(turns) + 1 >= len(ends):
                raise DataError(
                    f"{conversation.location}: the chat template does not end message "
                    f"{index + 1} with {self._end_token}"
                )
            start, stop = ends[len(turns) : len(turns) + 2]
            prompt = os.path.commonprefix([header, text[start:stop]])  # noqa: RUF071
            yield start + len(prompt), stop

    def _render_text(self, conversation: Conversation, message_count: int) -> str:
        """A part of a conversation ends with the prompt of the next reply."""
        try:
            return self._template.apply_chat_template(
                conversation.messages[:message_count],
                tools=conversation.tools,
                add_generation_prompt=message_count < len(conversation.messages),
                tokenize=False,
            )
        except Exception as error:  # A template can raise any type.
            raise DataError(f"{conversation.location}: the chat template fails: {error}") from error

    def _escape_special_tokens(self, value: Any) -> Any:
        """Keep the special tokens in all strings of `value` from ending or starting a turn."""
        if isinstance(value, str):
            return self._special_pattern.sub(lambda match: ESCAPE.join(match[0]), value)
        if isinstance(value, dict):
            return {
                self._escape_special_tokens(key): self._escape_special_tokens(item)
                for key, item in value.items()
            }
        return list(map(self._escape_special_tokens, value)) if isinstance(value, list) else value
