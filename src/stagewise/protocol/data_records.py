"""What the ledger records about the training data."""

from collections.abc import Mapping
from typing import Literal

import msgspec

MAX_ADDED_TOKEN_COUNT = 4096

SplitRule = Literal["content", "tail", "every_tail", "text_windows"]
"""See `data.content_split` for the first, and `data.positional_split` for the others."""


class Split(msgspec.Struct, frozen=True):
    """Selects the held-out part of a source."""

    rule: SplitRule
    fraction: float
    length: int
    """The effective `data.split_length`, or 0 if it is unknown."""

    @property
    def is_by_content(self) -> bool:
        return self.rule == "content"

    def includes(self, other: "Split") -> bool:
        """Return whether, of the same tokens, this split holds out all that `other` does."""
        is_same_rule = (self.rule, self.length) == (other.rule, other.length)
        return is_same_rule and self.fraction >= other.fraction

    def has_segments_of(self, other: "Split") -> bool:
        """Return whether both splits give equal text the same keys."""
        return self.is_by_content and other.is_by_content and self.length == other.length


class ReleasedSample(msgspec.Struct, frozen=True):
    """All that release 0.5.0 recorded about the text of a mixture. See `data.released_passages`."""

    sequence_length: int
    passage_hashes: tuple[int, ...]


class SourceSummary(msgspec.Struct, frozen=True):
    """Describes a source well enough for a comparison after its files have been deleted."""

    source_id: str
    split: Split
    content_hash: str = ""
    """Of every token and document boundary. If it is empty, the next two fields are unknown."""
    passage_hashes: tuple[int, ...] = ()
    held_out_keys: tuple[int, ...] = ()
    """Both are the lowest ones, in order. See `data.segments`."""
    is_checked: bool = False
    """Release 0.5.0 accepted its held-out part, after a comparison with all earlier data."""
    released_sample: ReleasedSample | None = None
    """Only on the first source of a mixture, and only if a source lacks `content_hash`."""
    duplicate_keys: tuple[int, ...] = ()
    max_checked_key: int | None = None
    """The held-out segments with a near-duplicate in the mixture, complete up to that key."""
    vocabulary_size: int = 0
    max_added_word_id: int = -1
    """The IDs that its tokenizer is known to have, and the highest added word that occurs."""

    @property
    def identity(self) -> str:
        return self.content_hash or self.source_id

    def find_same_tokens(self, earlier: Mapping[str, "SourceSummary"]) -> "SourceSummary | None":
        """The keys of `earlier` are each source's `identity`."""
        return earlier.get(self.identity) or earlier.get(self.source_id)


MixtureSummary = tuple[SourceSummary, ...]


class DataVersion(msgspec.Struct, frozen=True):
    """Identifies the data from which sample IDs select their tokens."""

    revision: int
    fingerprint: str
    token_count: int
    """Releases before 0.5.0 recorded no further fields."""
    sources: tuple[tuple[str, float], ...] = ()
    """The ID and the weight of each source."""
    validation_fraction: float = 0.0
    summaries: MixtureSummary = ()
    """With the splits of a new run. Release 0.5.0 recorded none."""
    inherited_mixtures: tuple[MixtureSummary, ...] = ()
    """Those on which the initial weights were trained, by the runs of `init --from-run`."""
    tokenizer_fingerprint: str = ""
    """Empty if no source names its tokenizer."""
    end_token_ids: tuple[int, ...] = ()
    has_foreign_tokens: bool = False
    """Whether a file has an unknown tokenizer, in a vocabulary that is larger than bytes need."""
    encoding_hash: str = ""
    """Distinguishes tokenizers with one `tokenizer_fingerprint`. Empty if no source has one."""
    added_token_hashes: tuple[tuple[int, int], ...] = ()
    """The ID and the hash of the text of the added tokens with the lowest IDs."""
    earlier_tokenizer_fingerprint: str = ""
    """In a ledger's state, this and the three fields above also cover the earlier revisions."""
    chat_template_hashes: tuple[str, ...] = ()
    """Of the templates that rendered its conversations."""
    masks_documents: bool = False
    """The effective `data.mask_documents`. Releases up to 0.6.0 did not record it."""
    parses_special_tokens: bool | None = False
    """Whether any of its text was prepared with that option, or None if it has only conversations.
    Not recorded up to release 0.6.0."""
    released_fingerprints: tuple[str, ...] = ()
    """The values of `fingerprint + content_hash` that earlier releases give the same data."""
    content_hash: str = ""
    text_sources: tuple[str, ...] = ()
    trained_passages: tuple[int, ...] = ()
    """Only release 0.5.0 wrote these three: a hash of its token files, the IDs of its text, and
    `ReleasedSample.passage_hashes`."""

    @property
    def known_tokenizer_fingerprint(self) -> str:
        return self.tokenizer_fingerprint or self.earlier_tokenizer_fingerprint

    @property
    def has_text(self) -> bool:
        return self.parses_special_tokens is not None

    @property
    def is_complete(self) -> bool:
        """Whether it has the fields that releases up to 0.6.0 did not record."""
        return bool(self.summaries) and self.summaries[0].max_checked_key is not None

    def add_history(self, previous: "DataVersion") -> "DataVersion":
        """Return this version with what later revisions must also respect of `previous`."""
        added_tokens = sorted({*previous.added_token_hashes, *self.added_token_hashes})
        return msgspec.structs.replace(
            self,
            has_foreign_tokens=self.has_foreign_tokens or previous.has_foreign_tokens,
            encoding_hash=self.encoding_hash or previous.encoding_hash,
            added_token_hashes=tuple(added_tokens[:MAX_ADDED_TOKEN_COUNT]),
            earlier_tokenizer_fingerprint=previous.known_tokenizer_fingerprint,
        )

    def has_fingerprint_of(self, recorded: "DataVersion") -> bool:
        own = (self.fingerprint, self.fingerprint + self.content_hash, *self.released_fingerprints)
        return recorded.fingerprint + recorded.content_hash in own

    def is_same_data(self, recorded: "DataVersion") -> bool:
        return recorded.revision == self.revision and self.has_fingerprint_of(recorded)

    def supersedes(self, recorded: "DataVersion | None") -> bool:
        """Return whether this version changes the revision, or completes the record of it."""
        if recorded is None or self.revision > recorded.revision:
            return True
        is_partial = not recorded.summaries or (self.is_complete and not recorded.is_complete)
        return bool(self.sources) and is_partial and self.is_same_data(recorded)


class DataPeriod(msgspec.Struct, frozen=True):
    """One revision in a ledger's state. It lasts until the next one begins."""

    first_step: int
    first_sample_id: int
    first_version: DataVersion
    version: DataVersion
    """Differs from `first_version` once a later release has completed the record."""
    summaries: MixtureSummary
    """With the splits in force, which depend on the earlier revisions."""
