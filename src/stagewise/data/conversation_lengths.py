"""Keeps each counted reply in one sample with the start of its conversation."""

from dataclasses import dataclass

import msgspec
import numpy as np

from stagewise.data.conversations import Conversation
from stagewise.data.errors import DataError
from stagewise.data.tokenizer import EncodedBatch
from stagewise.model.labels import mark_counted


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
        self, conversations: list[Conversation], batch: EncodedBatch
    ) -> tuple[list[Conversation], EncodedBatch]:
        kept, parts = [], [batch.tokens[:0]]
        documents = np.split(batch.tokens, np.cumsum(batch.lengths)[:-1])
        for conversation, tokens in zip(conversations, documents, strict=True):
            is_counted = np.append(mark_counted(tokens), False)
            reply_ends = np.flatnonzero(is_counted[:-1] > is_counted[1:]).tolist()
            if self.sequence_length and max(reply_ends, default=0) > self.sequence_length:
                reply_ends = [end for end in reply_ends if end <= self.sequence_length]
                if not reply_ends:
                    self.omitted_count += 1
                    continue
                self.shortened_count += 1
                tokens = tokens[: reply_ends[-1] + 1]
            if reply_ends and not (self.longest and self.longest.sequence_length >= reply_ends[-1]):
                self.longest = LongestConversation(reply_ends[-1], conversation.location)
            kept.append(conversation)
            parts.append(tokens)
        return kept, EncodedBatch(np.concatenate(parts), list(map(len, parts[1:])))
