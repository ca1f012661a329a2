"""Tokenizes conversations, and flags every token that is not the assistant's."""

import bisect
import json
import re
from collections.abc import Sequence
from typing import Any

import numpy as np
import tokenizers

from stagewise.data.chat_markers import TEXT_ESCAPE
from stagewise.data.chat_replies import (
    ESCAPE,
    RenderedConversation,
    probe_turn_format,
    render_conversation,
)
from stagewise.data.chat_template import ChatTemplate, TemplateError
from stagewise.data.conversations import Conversation, EncodedConversation
from stagewise.data.errors import DataError
from stagewise.data.tokenizer import HuggingFaceTokenizer, Tokenizer
from stagewise.model.labels import UNCOUNTED_FLAG

TOKEN_TYPE = np.dtype("<i4")


class ChatEncoder:
    """`end_token_id` ends each of the assistant's turns, and counts in the loss."""

    def __init__(self, tokenizer: Tokenizer) -> None:
        if not isinstance(tokenizer, HuggingFaceTokenizer) or not (
            (original := tokenizer.load_with_transformers()).chat_template
        ):
            raise DataError(
                f"the tokenizer {tokenizer.name} has no chat template. Give --tokenizer an "
                "instruction-tuned model, or a directory with a chat_template.jinja."
            )
        self._encoder = tokenizer.copy_definition()
        self._encoder.post_processor = None  # It would trim the offsets.
        normalizers = [tokenizers.normalizers.Replace(ESCAPE, ""), self._encoder.normalizer]
        self._encoder.normalizer = tokenizers.normalizers.Sequence(
            [item for item in normalizers if item is not None]
        )
        self._literal_encoder = _disable_special_normalization(self._encoder)
        added = self._encoder.get_added_tokens_decoder()
        special_ids = {token.content: key for key, token in added.items() if token.special}
        texts = sorted(special_ids, key=len, reverse=True)
        self._special_pattern = re.compile("|".join(map(re.escape, texts)) or "(?!)")
        self._escapes_messages = not tokenizer.parses_special_tokens
        self._template = ChatTemplate(original)
        try:
            self._turn_format = probe_turn_format(self._template, self._special_pattern)
        except TemplateError as error:
            raise DataError(f"{tokenizer.name}: {error}") from error
        self.end_token_id: int = special_ids[self._turn_format.end_tokens[0]]
        self._is_special = np.zeros(tokenizer.vocabulary_size, bool)
        self._is_special[list(special_ids.values())] = True
        self._special_ids = special_ids
        # The model emits its unknown token for ordinary text.
        model = json.loads(self._encoder.to_str())["model"]
        unknown_id = model.get("unk_id", special_ids.get(model.get("unk_token")))
        if unknown_id is not None:
            self._is_special[unknown_id] = False

    def encode_conversations(
        self, conversations: Sequence[Conversation]
    ) -> list[EncodedConversation]:
        documents = list(map(self._render_conversation, conversations))
        texts = [document.text for document in documents]
        encodings = self._encoder.encode_batch(texts, add_special_tokens=False)
        return [
            self._flag_tokens(conversation, document, encoding)
            for conversation, document, encoding in zip(
                conversations, documents, encodings, strict=True
            )
        ]

    def _render_conversation(self, conversation: Conversation) -> RenderedConversation:
        messages, tools = conversation.messages, conversation.tools
        if self._escapes_messages:
            messages, tools = self._escape_special_tokens([messages, tools])
        try:
            return render_conversation(self._template, self._turn_format, messages, tools)
        except TemplateError as error:
            raise DataError(f"{conversation.location}: {error}") from error

    def _flag_tokens(
        self, conversation: Conversation, document: RenderedConversation, encoding: Any
    ) -> EncodedConversation:
        """A token counts if it overlaps a reply."""
        token_ids = np.array(encoding.ids, TOKEN_TYPE)
        if not self._has_literal_special_tokens(token_ids, document.text):
            encoding = self._literal_encoder.encode(document.text, add_special_tokens=False)
            token_ids = np.array(encoding.ids, TOKEN_TYPE)
            if not self._has_literal_special_tokens(token_ids, document.text):
                raise DataError(
                    f"{conversation.location}: the tokenizer gives other special tokens than those "
                    "of the chat template. Remove their text from the messages."
                )
        tokens, offsets, reply_ends = token_ids | UNCOUNTED_FLAG, encoding.offsets, []
        for start, stop in document.reply_ranges:
            first = bisect.bisect_right(offsets, start, key=lambda offset: offset[1])
            last = bisect.bisect_left(offsets, stop, key=lambda offset: offset[0])
            # A special token of the prompt with `rstrip` includes the reply's leading white space.
            if self._is_special[token_ids[first]]:
                first += document.text[start : offsets[first][1]].isspace()
            tokens[first:last] = token_ids[first:last]
            reply_ends.append(last - 1)
        return EncodedConversation(tokens, reply_ends)

    def _has_literal_special_tokens(self, token_ids: np.ndarray, text: str) -> bool:
        expected = (self._special_ids[match] for match in self._special_pattern.findall(text))
        actual = token_ids[self._is_special[token_ids]].tolist()
        return actual == [token_id for token_id in expected if self._is_special[token_id]]

    def _escape_special_tokens(self, value: Any) -> Any:
        """Keep the special tokens in all strings of `value` from ending or starting a turn."""
        if isinstance(value, str):
            return self._special_pattern.sub(lambda match: TEXT_ESCAPE.join(match[0]), value)
        if isinstance(value, dict):
            return {
                self._escape_special_tokens(key): self._escape_special_tokens(item)
                for key, item in value.items()
            }
        return list(map(self._escape_special_tokens, value)) if isinstance(value, list) else value


def _disable_special_normalization(encoder: Any) -> Any:
    """Return an encoder that matches special tokens before the normalizer removes `ESCAPE`."""
    added = encoder.get_added_tokens_decoder().values()
    if not any(token.special and token.normalized for token in added):
        return encoder
    definition = json.loads(encoder.to_str())
    for token in definition["added_tokens"]:
        token["normalized"] &= not token["special"]
    return tokenizers.Tokenizer.from_str(json.dumps(definition))
