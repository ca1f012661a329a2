"""Streams the documents of text, JSON Lines and Parquet files in bounded memory.

A text file is one document. A line of JSON Lines or a row of Parquet is one document. Long
documents are cut into fragments, because a tokenizer needs far more memory than its input.
"""

import bz2
import contextlib
import functools
import gzip
import io
import json
import lzma
import os
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from types import ModuleType
from typing import IO, Any, NamedTuple, TypeVar

from stagewise.data.errors import DataError
from stagewise.data.multi_stream import DecompressorFactory, MultiStreamReader
from stagewise.data.paths import (
    COMPRESSION_SUFFIXES,
    FORMATS_BY_SUFFIX,
    expand_path,
    get_format_suffix,
)

FRAGMENT_LENGTH = 1 << 14
MAX_FRAGMENT_LENGTH = 1 << 22
MAX_LINE_LENGTH = 1 << 28
UNSUPPORTED_SUFFIXES = (
    *(".csv", ".tsv", ".xlsx", ".docx", ".pdf", ".arrow", ".zip", ".tar"),
    *(".bin", ".npy", ".npz", ".pt", ".safetensors", ".h5", ".pkl", ".ds"),
)
DECOMPRESSORS: dict[str, DecompressorFactory] = {
    ".bz2": bz2.BZ2Decompressor,
    ".xz": lzma.LZMADecompressor,
}

BoundaryFinder = Callable[[str, int, int], int | None]
"""See `Tokenizer.find_boundary`."""
Parsed = TypeVar("Parsed")


class Fragment(NamedTuple):
    """A non-empty part of a document."""

    text: str
    is_first: bool
    is_last: bool


@dataclass(frozen=True)
class ReadOptions:
    """How to interpret the input files."""

    format_name: str | None = None
    """`text`, `jsonl`, `parquet` or `chat`. Default: by suffix, and `text` for an unknown one."""
    field: str = "text"
    encoding: str = "utf-8-sig"
    reader_version: int = 2
    """See `data.reader_version`. With 1, rows keep byte-order marks and carriage returns."""

    def get_format(self, path: Path) -> str | None:
        """Returns the format that the suffix of `path` names."""
        return FORMATS_BY_SUFFIX.get(get_format_suffix(path, self.reader_version))


def find_document_files(path: str, options: ReadOptions) -> tuple[list[Path], list[Path]]:
    """Returns the files to read, and the files of a directory that are skipped for their suffix."""
    files = expand_path(path, options.reader_version)
    if options.format_name not in (None, "chat") or not Path(os.path.expanduser(path)).is_dir():
        return files, []
    omitted = (None, "text") if options.format_name == "chat" else (None,)
    selected = [item for item in files if options.get_format(item) not in omitted]
    if not selected and options.format_name == "chat":
        raise DataError(f"{path} has no JSON Lines or Parquet files")
    if not selected:
        raise DataError(
            f"{path} has no {', '.join(FORMATS_BY_SUFFIX)} files. To read other files as text, "
            f"give a pattern such as '{Path(path, '**', '*' + files[0].suffix)}'."
        )
    return selected, sorted(set(files) - set(selected))


def is_document_file(path: Path, reader_version: int = 2) -> bool:
    return get_format_suffix(path, reader_version) in FORMATS_BY_SUFFIX


def read_fragments(
    path: Path, options: ReadOptions, find_boundary: BoundaryFinder
) -> Iterator[Fragment]:
    """Yields the documents of one file in order. Empty and null documents are omitted."""
    format_name, is_current = (
        options.format_name or options.get_format(path),
        options.reader_version > 1,
    )
    if format_name not in (None, "text"):
        for _, text in read_records(path, options, functools.partial(_get_text, options.field)):
            document = normalize_document(text) if is_current else text
            yield from _split_document([document], find_boundary, path)
        return
    with _explain_read_errors(path, options, "text"):
        has_json_suffix = options.format_name is None and ".json" in path.name.lower()
        if (format_name is None or has_json_suffix) and is_current:
            _check_plain_text(path, options)
        yield from _split_document(_read_text_blocks(path, options), find_boundary, path)


def read_records(
    path: Path,
    options: ReadOptions,
    parse_record: Callable[[dict[str, Any]], Parsed],
    optional_fields: Sequence[str] = (),
) -> Iterator[tuple[tuple[str, int], Parsed]]:
    """Yields a location such as `("line", 3)` with each result. A record has `options.field`.

    `parse_record` refuses a record with `ValueError`.
    """
    format_name = options.format_name
    if format_name in (None, "chat"):
        format_name = options.get_format(path)
    is_parquet = format_name == "parquet"
    unit, items = (
        ("row", _read_parquet(path, options, optional_fields))
        if is_parquet
        else ("line", _read_lines(path, options))
    )
    with _explain_read_errors(path, options, "parquet" if is_parquet else "jsonl"):
        for number, item in enumerate(items, 1):
            try:
                if record := item if is_parquet else _parse_json_line(item, options.field):
                    yield (unit, number), parse_record(record)
            except (ValueError, RecursionError) as error:
                raise DataError(f"{path}, {unit} {number}: {error}") from None


@contextlib.contextmanager
def _explain_read_errors(path: Path, options: ReadOptions, format_name: str) -> Iterator[None]:
    suffix = get_format_suffix(path, options.reader_version)
    if options.format_name in (None, "chat") and suffix in UNSUPPORTED_SUFFIXES:
        raise DataError(
            f"{path}: {suffix} files are not a supported corpus format. Convert the file to text, "
            "JSON Lines or Parquet. Token IDs need no preparation: name an uncompressed .bin or "
            ".npy file in data.sources."
        )
    try:
        yield
    except UnicodeError as error:
        raise DataError(
            f"{path} is not valid {options.encoding.removesuffix('-sig')} text ({error}). Give "
            "its encoding to `stagewise prepare-data`, such as --encoding utf-16 or cp1252."
        ) from error
    except (OSError, EOFError, lzma.LZMAError, zlib.error) as error:
        raise DataError(f"{path} cannot be read as {format_name}: {error}") from error


def _check_plain_text(path: Path, options: ReadOptions) -> None:
    """An unknown suffix or `.jsonl.txt` means text, unless the file starts with a JSON object."""
    with _open_text(path, options) as file:
        while (line := file.readline(MAX_LINE_LENGTH)).isspace():
            pass
    with contextlib.suppress(ValueError, RecursionError):
        if not isinstance(json.loads(line), dict):
            return
        raise OSError("it starts with a JSON object. Give it the suffix .jsonl, or give --format.")


def normalize_document(text: str) -> str:
    """Does to a row what `open` does to a text file."""
    return text.removeprefix("\ufeff").replace("\r\n", "\n").replace("\r", "\n")


def _split_document(
    blocks: Iterable[str], find_boundary: BoundaryFinder, path: Path
) -> Iterator[Fragment]:
    """Ends each fragment at the first token boundary after `FRAGMENT_LENGTH` characters."""
    text, search_start, is_first = "", FRAGMENT_LENGTH, True
    for block in blocks:
        text, start = text + block, 0
        # Whether an index is a boundary also depends on the text after it.
        while search_start + 2 * FRAGMENT_LENGTH <= len(text):
            end = find_boundary(text, search_start, search_start + FRAGMENT_LENGTH)
            if end is not None:
                yield Fragment(text[start:end], is_first, False)
                start, search_start, is_first = end, end, False
            search_start += FRAGMENT_LENGTH
            if search_start - start > MAX_FRAGMENT_LENGTH:
                raise DataError(
                    f"{path} has more than {MAX_FRAGMENT_LENGTH} consecutive characters in which "
                    f"no word ends a token, near {text[search_start:][:20]!r}. Remove them, or "
                    "divide them into several documents."
                )
        text, search_start = text[start:], search_start - start
    if text:
        yield Fragment(text, is_first, True)


def _open_text(path: Path, options: ReadOptions) -> IO[str]:
    suffix, encoding = path.suffix.lower(), options.encoding
    if options.reader_version > 1 and suffix in COMPRESSION_SUFFIXES and path.stat().st_size == 0:
        raise EOFError("a compressed file cannot have 0 bytes")
    if suffix in (".zst", ".zstd"):
        stream = _import_pyarrow(path).input_stream(str(path), compression="zstd")
        return io.TextIOWrapper(stream, encoding=encoding)
    if suffix in DECOMPRESSORS:
        reader = io.BufferedReader(MultiStreamReader(path, DECOMPRESSORS[suffix]))
        return io.TextIOWrapper(reader, encoding=encoding)
    if suffix == ".gz":
        return gzip.open(path, "rt", encoding=encoding)
    return path.open(encoding=encoding)


def _read_text_blocks(path: Path, options: ReadOptions) -> Iterator[str]:
    with _open_text(path, options) as file:
        # Only some encodings remove the byte-order mark.
        start = file.read(1).removeprefix("\ufeff") if options.reader_version > 1 else ""
        while block := start + file.read(16 * FRAGMENT_LENGTH):
            start = ""
            if "\0" in block:
                raise UnicodeError("it contains a NUL character")
            yield block


def _read_lines(path: Path, options: ReadOptions) -> Iterator[Any]:
    with _open_text(path, options) as file:
        yield from iter(functools.partial(file.readline, MAX_LINE_LENGTH), "")


def _parse_json_line(line: str, field: str) -> dict[str, Any] | None:
    # Files that were joined with `cat` have a byte-order mark on later lines too.
    if (line := line.removeprefix("\ufeff")).isspace():
        return None
    if len(line) >= MAX_LINE_LENGTH - 1:
        raise ValueError(f"the line exceeds the limit of {MAX_LINE_LENGTH} characters")
    if line.lstrip().startswith("["):
        raise ValueError(
            "expected one JSON object on each line, got an array. `jq -c '.[]'` converts it."
        )
    try:
        record = json.loads(line)
    except json.JSONDecodeError as error:
        if "\0" in line:
            raise ValueError("NUL characters suggest UTF-16: use --encoding utf-16-le") from None
        raise ValueError(
            f"invalid JSON at column {error.pos + 1} ({error.msg}). JSON Lines has one complete "
            "object on each line."
        ) from None
    if not isinstance(record, dict):
        raise ValueError(f"expected one JSON object on each line, got {type(record).__name__}")
    if field not in record:
        raise ValueError(_describe_missing_field(field, record))
    return record


def _get_text(field: str, record: dict[str, Any]) -> str:
    text = record[field]
    if text is None:
        return ""
    if not isinstance(text, str):
        raise ValueError(f"the field {field!r} has type {type(text).__name__}, expected a string")
    if not text.isascii():
        text.encode()  # Raises UnicodeEncodeError for an unpaired surrogate escape.
    return text


def _read_parquet(
    path: Path, options: ReadOptions, optional_fields: Sequence[str]
) -> Iterator[Any]:
    pyarrow = _import_pyarrow(path)
    try:
        with pyarrow.parquet.ParquetFile(
            path, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True
        ) as file:
            if options.field not in file.schema_arrow.names:
                problem = _describe_missing_field(options.field, file.schema_arrow.names)
                raise DataError(f"{path}: {problem}")
            if pyarrow.types.is_integer(column_type := file.schema_arrow.field(options.field).type):
                raise DataError(
                    f"{path}: the column {options.field!r} has type {column_type}, expected text"
                )
            columns = {options.field, *optional_fields}.intersection(file.schema_arrow.names)
            for batch in file.iter_batches(batch_size=256, columns=sorted(columns)):
                yield from batch.to_pylist()
    except pyarrow.ArrowException as error:
        raise DataError(f"{path} is not a readable Parquet file: {error}") from error


def _describe_missing_field(field: str, names: Iterable[str]) -> str:
    names = list(names)[:20]
    remedy = f"Select one of {names} with --field of `stagewise prepare-data`"
    if "messages" in names:
        remedy = "Tokenize conversations with `stagewise prepare-data --format chat`"
    return f"there is no field {field!r}. {remedy}."


def _import_pyarrow(path: Path) -> ModuleType:
    try:
        import pyarrow.parquet
    except ImportError as error:
        raise DataError(
            f"reading {path} needs pyarrow. In the stagewise source directory, run: "
            "pip install '.[huggingface]'"
        ) from error
    return pyarrow
