"""Tokenizers: one token for each UTF-8 byte, or the `tokenizer.json` of a Hugging Face model.

Every document ends with an end token. A tokenizer's `fingerprint` identifies its vocabulary, so
that data and checkpoints with different tokenizers are refused instead of being trained together.
"""

import contextlib
import functools
import hashlib
import itertools
import json
import os
import re
import secrets
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import numpy as np

from stagewise.data.documents import Fragment
from stagewise.data.errors import DataError
from stagewise.files import replace_file
from stagewise.model.errors import HubUnreachableError
from stagewise.model.metadata import (
    ADDED_TOKENS_FILE_NAME,
    CHAT_TEMPLATE_PATTERN,
    find_metadata_file,
)
from stagewise.model.repository import find_model_file, read_model_json

BYTES_NAME = "bytes"
TOKENIZER_FILE_NAME = "tokenizer.json"
COMPANION_FILE_NAMES = (
    "tokenizer_config.json",
    "special_tokens_map.json",
    "chat_template.jinja",
    "generation_config.json",
)
OVERRIDING_KEYS = ("auto_map", "add_bos_token", "add_eos_token", "add_prefix_space", "from_slow")
DECODER_KEY = "added_tokens_decoder"
END_TOKEN_KEY = "stagewise_end_token_id"
"""In an export's `tokenizer_config.json`, if `eos_token` is not the end token of the run's text."""
CONTEXT_WORD = "a"
WORD_END_PATTERN = re.compile(r"[^\W_](?=[\W_])|\S(?=\s)")
"""Inside a run of digits or spaces, a boundary depends on the distance from the run's start, which
no window of `BOUNDARY_WINDOW_LENGTH` characters shows. So only the ends of words are candidates."""
BOUNDARY_WINDOW_LENGTH = 64
BOUNDARY_CANDIDATE_COUNT = 64
PROBE_TEXT = (
    "The quick brown FOX doesn't pay $1234567.89 for internationalization!\n\n\tif x_1 >= y:   f() "
    "caf\u00e9 cafe\u0301 \ufb01 \uff21 \u0416\u0443\u043a \u4e2d\u6587 \U0001f642 "
)
"""Has the characters that normalizers and pre-tokenizers treat differently."""


class EncodedBatch(NamedTuple):
    """The concatenated tokens of some fragments, and the token count of each fragment."""

    tokens: np.ndarray
    lengths: list[int]


class Tokenizer(Protocol):
    """Turns fragments into tokens."""

    name: str
    fingerprint: str
    vocabulary_size: int
    start_token_id: int | None
    end_token_id: int
    parses_special_tokens: bool
    added_tokens: dict[int, str]
    added_word_ids: frozenset[int]
    """The added tokens that ordinary text can produce."""
    dtype: np.dtype

    def encode_fragments(self, fragments: Sequence[Fragment]) -> EncodedBatch: ...

    def find_boundary(self, text: str, start: int, stop: int) -> int | None:
        """Returns an index in `range(start, stop)` at which a cut of `text` changes no token."""
        ...

    def get_files(self, end_token_ids: Sequence[int] = ()) -> dict[str, bytes]:
        """Returns the files from which `transformers.AutoTokenizer` loads this tokenizer."""
        ...


def load_tokenizer(
    name: str,
    end_token: str | int | None = None,
    parse_special_tokens: bool = False,
) -> Tokenizer:
    """Loads `bytes`, a model directory, the `tokenizer.json` in one, or a hub model.

    `end_token` is a token or its ID, and defaults to the tokenizer's end-of-sequence token.
    """
    if name.lower() == BYTES_NAME:
        if end_token not in (None, ByteTokenizer.end_token_id):
            raise DataError("the byte tokenizer ends documents with byte 0: omit --end-token")
        return ByteTokenizer()
    path = Path(os.path.expanduser(name))
    if path.name == TOKENIZER_FILE_NAME:
        path = path.parent
    location = str(path.resolve()) if path.is_dir() else name
    return HuggingFaceTokenizer(location, end_token, parse_special_tokens)


def load_checkpoint_tokenizer(checkpoint: str | None) -> Tokenizer | None:
    """Returns the tokenizer that is stored with a checkpoint, if there is one."""
    if checkpoint is None or find_model_file(checkpoint, TOKENIZER_FILE_NAME) is None:
        return None
    return load_tokenizer(checkpoint)


def omit_declared_tokens(tokenizer: Tokenizer, trained_ids: Iterable[int] = ()) -> Tokenizer:
    """Returns the tokenizer of `tokenizer.json` alone, as releases up to 0.6.0 loaded it.

    The tokens of the other files stay if the end token or one of `trained_ids` is among them.
    """
    if not isinstance(tokenizer, HuggingFaceTokenizer) or not tokenizer.declared_token_ids:
        return tokenizer
    end_token_id = tokenizer.end_token_id
    reduced = HuggingFaceTokenizer(
        tokenizer.name, end_token_id, tokenizer.parses_special_tokens, adds_declared_tokens=False
    )
    is_unused = tokenizer.declared_token_ids.isdisjoint(trained_ids)
    return reduced if is_unused and end_token_id < reduced.vocabulary_size else tokenizer


def hash_encoding(tokenizer: Tokenizer) -> str:
    """Distinguishes tokenizers that share a vocabulary, but encode text differently."""
    tokenizer = omit_declared_tokens(tokenizer)  # Token files of earlier releases keep their hash.
    try:
        tokens = tokenizer.encode_fragments([Fragment(PROBE_TEXT, True, False)]).tokens
    except Exception:  # The library raises the base class if a character has no token.
        return ""
    return hashlib.sha256(tokens.astype("<i4").tobytes()).hexdigest()


def hash_chat_template(tokenizer: Tokenizer) -> str | None:
    """Returns None if the tokenizer has no chat template."""
    if not isinstance(tokenizer, HuggingFaceTokenizer):
        return None
    if not (template := tokenizer.load_with_transformers().chat_template):
        return None
    return hashlib.sha256(json.dumps(template, sort_keys=True).encode()).hexdigest()


class ByteTokenizer:
    """The token ID is the byte value."""

    name = BYTES_NAME
    parses_special_tokens = False
    fingerprint = BYTES_NAME
    vocabulary_size = 256
    start_token_id: int | None = None
    end_token_id = 0
    dtype: np.dtype = np.dtype("u1")

    def __init__(self) -> None:
        self.added_tokens: dict[int, str] = {}
        self.added_word_ids: frozenset[int] = frozenset()

    def encode_fragments(self, fragments: Sequence[Fragment]) -> EncodedBatch:
        parts = [text.encode() + b"\0" * is_last for text, _, is_last in fragments]
        return EncodedBatch(np.frombuffer(b"".join(parts), self.dtype), list(map(len, parts)))

    def find_boundary(self, text: str, start: int, stop: int) -> int | None:
        return start

    def get_files(self, end_token_ids: Sequence[int] = ()) -> dict[str, bytes]:
        byte_level = {
            "type": "ByteLevel",
            "add_prefix_space": False,
            "trim_offsets": False,
            "use_regex": False,
        }
        definition = {
            "version": "1.0",
            "added_tokens": [],
            "pre_tokenizer": byte_level,
            "decoder": byte_level,
            "model": {"type": "BPE", "vocab": _create_byte_vocabulary(), "merges": []},
        }
        settings: dict[str, Any] = {"tokenizer_class": "PreTrainedTokenizerFast"}
        settings |= dict.fromkeys(("eos_token", "pad_token", "unk_token"))  # Overrides defaults.
        return {
            TOKENIZER_FILE_NAME: json.dumps(definition).encode(),
            "tokenizer_config.json": json.dumps(settings).encode(),
        }


class HuggingFaceTokenizer:
    """Encodes a document as `transformers` does, and appends the end token if that adds none."""

    def __init__(
        self,
        location: str,
        end_token: str | int | None,
        parse_special_tokens: bool,
        adds_declared_tokens: bool = True,
    ) -> None:
        self.name, self.parses_special_tokens = location, parse_special_tokens
        self._tokenizer = _open_tokenizer_file(location)
        self.declared_token_ids = self._add_declared_tokens() if adds_declared_tokens else set()
        # A stored truncation length would silently discard the rest of each document.
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()
        self._tokenizer.encode_special_tokens = not parse_special_tokens
        vocabulary = self._tokenizer.get_vocab(with_added_tokens=False)
        is_byte_vocabulary = vocabulary == _create_byte_vocabulary()
        digest = hashlib.sha256(json.dumps(sorted(vocabulary.items())).encode()).hexdigest()
        self.fingerprint = BYTES_NAME if is_byte_vocabulary else digest
        self.vocabulary_size = max(self._tokenizer.get_vocab().values()) + 1
        self.dtype: np.dtype = np.dtype("<u2" if self.vocabulary_size <= 1 << 16 else "<i4")
        probe = self._tokenizer.encode(CONTEXT_WORD)
        start = probe.special_tokens_mask.index(0)
        self._context_length = probe.special_tokens_mask.count(0)
        self._prefix = probe.ids[:start]
        self.start_token_id: int | None = self._prefix[0] if self._prefix else None
        self.end_token_id = self._find_end_token(
            end_token, probe.ids[start + self._context_length :]
        )
        added = self._tokenizer.get_added_tokens_decoder()
        self.added_tokens = {token_id: token.content for token_id, token in added.items()}
        self.added_word_ids = frozenset(
            key for key, token in added.items() if parse_special_tokens or not token.special
        )
        self._encoder = self._tokenizer
        if not parse_special_tokens:
            self._encoder = _hide_special_pieces(self._tokenizer)

    def encode_fragments(self, fragments: Sequence[Fragment]) -> EncodedBatch:
        # SentencePiece vocabularies insert a space at the start of each input. A word before a
        # continuation absorbs that space, and its tokens are then removed.
        encodings = self._encoder.encode_batch_fast(
            [CONTEXT_WORD * (not is_first) + text for text, is_first, _ in fragments],
            add_special_tokens=False,
        )
        parts = [
            self._prefix * fragment.is_first
            + encoding.ids[self._context_length * (not fragment.is_first) :]
            + [self.end_token_id] * fragment.is_last
            for fragment, encoding in zip(fragments, encodings, strict=True)
        ]
        tokens = np.fromiter(itertools.chain.from_iterable(parts), self.dtype)
        return EncodedBatch(tokens, list(map(len, parts)))

    def find_boundary(self, text: str, start: int, stop: int) -> int | None:
        """Tokenizes the text around each word end, with and without a cut, until both agree."""
        word_ends = WORD_END_PATTERN.finditer(text, start, stop)
        for match in itertools.islice(word_ends, BOUNDARY_CANDIDATE_COUNT):
            index = match.end()
            left = text[max(0, index - BOUNDARY_WINDOW_LENGTH) : index]
            right = text[index : index + BOUNDARY_WINDOW_LENGTH]
            right_ids = self._encode_text(CONTEXT_WORD + right)[self._context_length :]
            if self._encode_text(left) + right_ids == self._encode_text(left + right):
                return index
        return None

    def copy_definition(self) -> Any:
        """Returns a `tokenizers.Tokenizer` that parses special tokens."""
        return self._tokenizer.from_str(self._tokenizer.to_str())

    def get_files(self, end_token_ids: Sequence[int] = ()) -> dict[str, bytes]:
        files = self._read_files()
        settings = read_model_json(self.name, "tokenizer_config.json") or {}
        # A model's own class, or one of these keys, replaces parts of `tokenizer.json` at loading.
        settings = {key: value for key, value in settings.items() if key not in OVERRIDING_KEYS}
        settings["tokenizer_class"] = "PreTrainedTokenizerFast"
        if self.declared_token_ids:  # Fixes their IDs, whichever file declared them.
            added = sorted(self._tokenizer.get_added_tokens_decoder().items())
            settings[DECODER_KEY] = {key: token.__getstate__() for key, token in added}
        special_tokens = dict(self.load_with_transformers().special_tokens_map)
        # The class of a `model_type` has default tokens, which it would add to the vocabulary.
        for key, token in list(special_tokens.items()):
            if isinstance(token, str) and self._tokenizer.token_to_id(token) is None:
                settings[key] = None
                del special_tokens[key]
        # A special token would shadow the character that spells byte 0 in the byte vocabulary.
        if self.fingerprint != BYTES_NAME:
            special_tokens.setdefault("eos_token", self._tokenizer.id_to_token(self.end_token_id))
        settings |= {key: token for key, token in special_tokens.items() if not settings.get(key)}
        # An ordinary token that became special would split the text around it.
        end_tokens = [self.added_tokens[key] for key in end_token_ids if key in self.added_tokens]
        if end_tokens and special_tokens.get("eos_token") not in (None, *end_tokens):
            settings["eos_token"] = end_tokens[0]
            files.pop("special_tokens_map.json", None)  # `settings` has its other entries.
        settings.pop(END_TOKEN_KEY, None)
        if (token := settings.get("eos_token")) and self._get_token_id(token) != self.end_token_id:
            settings[END_TOKEN_KEY] = self.end_token_id
        return files | {"tokenizer_config.json": json.dumps(settings, indent=2).encode()}

    def _add_declared_tokens(self) -> set[int]:
        """Adds the tokens of `transformers` that `tokenizer.json` lacks, and returns their IDs."""
        known = self._tokenizer.get_added_tokens_decoder()
        # The import of `transformers` takes seconds.
        if _read_declared_tokens(self.name) <= {token.content for token in known.values()}:
            return set()
        with contextlib.suppress(DataError):  # Conversations and exports report this error.
            added = sorted(self.load_with_transformers().added_tokens_decoder.items())
            self._tokenizer.add_tokens([token for key, token in added if key not in known])
        return self._tokenizer.get_added_tokens_decoder().keys() - known.keys()

    def _get_token_id(self, token: str | dict[str, Any]) -> int | None:
        return self._tokenizer.token_to_id(token["content"] if isinstance(token, dict) else token)

    def _encode_text(self, text: str) -> list[int]:
        return self._encoder.encode(text, add_special_tokens=False).ids

    def _read_files(self) -> dict[str, bytes]:
        names = (TOKENIZER_FILE_NAME, *COMPANION_FILE_NAMES)
        paths = {name: find_metadata_file(self.name, name) for name in names}
        directory = Path(str(paths[TOKENIZER_FILE_NAME])).parent
        for template in sorted(directory.glob(CHAT_TEMPLATE_PATTERN)):
            paths[template.relative_to(directory).as_posix()] = template
        return {
            name: path.read_text(encoding="utf-8-sig").encode()
            for name, path in paths.items()
            if path is not None
        }

    def load_with_transformers(self) -> Any:
        """Includes the defaults that `transformers` infers from the original's `model_type`."""
        return self._transformers_tokenizer

    @functools.cached_property
    def _transformers_tokenizer(self) -> Any:
        import transformers

        with tempfile.TemporaryDirectory() as directory:
            for name, content in self._read_files().items():
                replace_file(Path(directory, name), content, is_durable=False)
            for name in ("config.json", ADDED_TOKENS_FILE_NAME):
                with contextlib.suppress(HubUnreachableError):
                    if settings := read_model_json(self.name, name):
                        Path(directory, name).write_text(json.dumps(settings))
            try:
                return transformers.AutoTokenizer.from_pretrained(
                    directory, trust_remote_code=False
                )
            except Exception as error:  # The library's errors have no common base class.
                raise DataError(
                    f"transformers cannot load the tokenizer {self.name}: {error}"
                ) from error

    def _find_end_token(self, end_token: str | int | None, appended_ids: list[int]) -> int:
        if end_token is None:
            end_token = self._read_setting("tokenizer_config.json", END_TOKEN_KEY)
        if isinstance(end_token, int):
            return end_token
        token: Any = end_token or self._read_setting("tokenizer_config.json", "eos_token")
        if token:
            if (token_id := self._get_token_id(token)) is None:
                raise DataError(f"the end token {token!r} is not in the vocabulary of {self.name}")
            return token_id
        if self.fingerprint == BYTES_NAME:
            return ByteTokenizer.end_token_id
        token_ids = appended_ids or self._read_setting("config.json", "eos_token_id")
        if token_ids is None:
            raise DataError(
                f"{self.name} declares no eos_token in tokenizer_config.json. Add it there, or "
                "give --end-token to `stagewise prepare-data`."
            )
        return token_ids[0] if isinstance(token_ids, list) else token_ids

    def _read_setting(self, file_name: str, key: str) -> Any:
        return (read_model_json(self.name, file_name) or {}).get(key)


def _open_tokenizer_file(location: str) -> Any:
    import tokenizers

    path = find_model_file(location, TOKENIZER_FILE_NAME)
    if path is None:
        raise DataError(f"{location} is not a directory or hub model with a {TOKENIZER_FILE_NAME}")
    try:
        return tokenizers.Tokenizer.from_str(path.read_text(encoding="utf-8-sig"))
    except Exception as error:  # The library raises the base class for every parse error.
        raise DataError(f"{path} is not a valid tokenizer: {error}") from error


def _read_declared_tokens(location: str) -> set[str]:
    """Returns the tokens that `transformers` adds if `tokenizer.json` lacks them."""
    settings = read_model_json(location, "tokenizer_config.json") or {}
    try:
        declared = {item["content"] for item in (settings.get(DECODER_KEY) or {}).values()}
        if DECODER_KEY not in settings:
            with contextlib.suppress(HubUnreachableError):
                declared.update(read_model_json(location, ADDED_TOKENS_FILE_NAME) or {})
            with contextlib.suppress(HubUnreachableError):
                settings |= read_model_json(location, "special_tokens_map.json") or {}
        for key in ("additional_special_tokens", "extra_special_tokens"):
            entries = settings.get(key) or ()
            for item in entries.values() if isinstance(entries, dict) else entries:
                declared.add(item["content"] if isinstance(item, dict) else item)
    except (AttributeError, KeyError, TypeError) as error:
        raise DataError(
            f"the tokenizer_config.json of {location} has an invalid {DECODER_KEY} or list of "
            f"special tokens: {error}"
        ) from error
    return declared


def _hide_special_pieces(tokenizer: Any) -> Any:
    """A Unigram model matches special tokens as pieces, despite `encode_special_tokens`."""
    import tokenizers

    if not isinstance(tokenizer.model, tokenizers.models.Unigram):
        return tokenizer
    definition = json.loads(tokenizer.to_str())
    suffix, special = secrets.token_hex(16), set()
    for token in filter(lambda token: token["special"], definition["added_tokens"]):
        special.add(token["content"])
        token["content"] += suffix
    for piece in definition["model"]["vocab"]:
        piece[0] += suffix if piece[0] in special else ""
    return tokenizers.Tokenizer.from_str(json.dumps(definition))


def _create_byte_vocabulary() -> dict[str, int]:
    """Returns the `ByteLevel` alphabet, in which non-printing bytes map to U+0100 and up."""
    substitutes = map(chr, itertools.count(256))
    return {
        chr(value) if chr(value).isprintable() and value != 32 else next(substitutes): value
        for value in range(256)
    }
