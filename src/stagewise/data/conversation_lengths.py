"""Keeps each counted reply in one sample with the start of its conversation."""

import bisect
from collections.abc import Callable
from dataclasses import dataclass

import msgspec
import numpy as np

from stagewise.data.conversations import Conversation, EncodedConversation
from stagewise.data.errors import DataError
from stagewise.data.tokenizer import EncodedBatch

EncodeConversations = Callable[[list[Conversation]], list[EncodedConversation]]


class LongestConversation(msgspec.Struct, frozen=True):
    """The conversation of a token file that needs the highest `model.sequence_length`."""

    sequence_length: int
    """The index of its last counted token."""
    location: str

    def check_sequence_length(self, token_file: str, sequence_length: int) -> None:
        if self.sequence_length > sequence_length:
            raise DataError(
                f"{self.location}: this conversation of {token_file} needs a sequence length of "
                f"{self.sequence_length}, but model.sequence_length = {sequence_length}, so its "
                "later tokens would count without its start. Increase that, or repeat `stagewise "
                f"prepare-data` with --sequence-length {sequence_length}, which keeps only the "
                "replies that fit."
            )


@dataclass
class LengthLimit:
    """Ends each conversation with its last reply that fits `sequence_length`, if that is set."""

    sequence_length: int | None = None
    shortened_count: int = 0
    omitted_count: int = 0
    """The conversations of which no reply fits."""
    longest: LongestConversation | None = None

    def limit_batch(
        self,
        conversations: list[Conversation],
        documents: list[EncodedConversation],
        encode: EncodeConversations,
    ) -> tuple[list[Conversation], EncodedBatch]:
        kept, parts = [], [documents[0].tokens[:0]]
        for conversation, complete in zip(conversations, documents, strict=True):
            if (document := self._shorten_conversation(conversation, complete, encode)) is None:
                self.omitted_count += 1
                continue
            self.shortened_count += document is not complete
            tokens, reply_ends = document
            if reply_ends and not (self.longest and self.longest.sequence_length >= reply_ends[-1]):
                self.longest = LongestConversation(reply_ends[-1], conversation.location)
            kept.append(conversation)
            parts.append(tokens)
        return kept, EncodedBatch(np.concatenate(parts), list(map(len, parts[1:])))

    def _shorten_conversation(
        self, conversation: Conversation, document: EncodedConversation, encode: EncodeConversations
    ) -> EncodedConversation | None:
        """Render it again, because a template may put the system message in the last turn."""
        while self.sequence_length and max(document.reply_ends, default=0) > self.sequence_length:
            if not (reply_count := bisect.bisect_right(document.reply_ends, self.sequence_length)):
                return None
            (document,) = encode([conversation.limit_replies(reply_count)])
        return document
