"""Memory-mapped readers for NumPy, nanoGPT, llm.c and Megatron-LM token files, and one writer.

The last three use the suffix `.bin`. A `.idx` file beside it selects Megatron-LM, a magic number
selects NumPy or llm.c, and any other file must be nanoGPT's headerless uint16. Where a format
records the token count, the file size must match it exactly.
"""

import struct
import tokenize
from pathlib import Path

import numpy as np

from stagewise.data.errors import DataError
from stagewise.data.headerless import identify_foreign_content

LLM_C_HEADER_BYTES = 1024
LLM_C_HEADER = struct.Struct("<III")
"""Magic number, version, token count."""
LLM_C_DTYPES = {(20240520, 1): "<u2", (20240801, 7): "<u4"}
"""By magic number and version: the GPT-2 and the Llama 3 variant."""

MEGATRON_MAGIC = b"MMIDIDX\x00\x00"
MEGATRON_HEADER = struct.Struct("<9sQBQQ")
"""Magic number, version, dtype code, sequence count, length of the document index."""
MEGATRON_DTYPES = {1: "u1", 2: "i1", 3: "<i2", 4: "<i4", 5: "<i8", 8: "<u2"}


def open_token_file(path: Path) -> np.ndarray:
    """Returns the tokens of a `.bin` or `.npy` file as a read-only, one-dimensional memory map."""
    with path.open("rb") as file:
        header = file.read(LLM_C_HEADER.size).ljust(LLM_C_HEADER.size, b"\0")
    if header.startswith(np.lib.format.MAGIC_PREFIX):
        return _open_numpy_file(path)
    if path.suffix.lower() == ".npy":
        raise DataError(
            f"{path} has no NumPy header, so its dtype is unknown. If it holds raw tokens, convert "
            "it with numpy.save(OUTPUT, numpy.memmap(INPUT, DTYPE, 'r'))."
        )
    index_path = path.with_suffix(".idx")
    if index_path.exists():
        dtype, token_count = _read_megatron_index(index_path)
        return _map_tokens(path, dtype, 0, token_count)
    magic, version, token_count = LLM_C_HEADER.unpack(header)
    if (magic, version) in LLM_C_DTYPES:
        dtype = np.dtype(LLM_C_DTYPES[magic, version])
        return _map_tokens(path, dtype, LLM_C_HEADER_BYTES, token_count)
    if any(magic == known_magic for known_magic, _ in LLM_C_DTYPES):
        raise DataError(f"{path}: unsupported llm.c version {version} for magic number {magic}")
    return _open_headerless_file(path)


def write_megatron_index(path: Path, dtype: np.dtype, document_lengths: np.ndarray) -> None:
    """Writes the `.idx` file for a `.bin` file that holds one sequence for each document."""
    dtype_code = next(code for code, name in MEGATRON_DTYPES.items() if np.dtype(name) == dtype)
    count = len(document_lengths)
    offsets = (np.cumsum(document_lengths, dtype="<i8") - document_lengths) * dtype.itemsize
    with path.open("wb") as file:
        file.write(MEGATRON_HEADER.pack(MEGATRON_MAGIC, 1, dtype_code, count, count + 1))
        document_lengths.astype("<i4", copy=False).tofile(file)
        offsets.tofile(file)
        np.arange(count + 1, dtype="<i8").tofile(file)


def _open_numpy_file(path: Path) -> np.ndarray:
    """Concatenates the rows of a two-dimensional array."""
    try:
        array = np.load(path, mmap_mode="r", allow_pickle=False)
    except (ValueError, tokenize.TokenError) as error:
        raise DataError(f"{path} is truncated or not an array of integers: {error}") from error
    if array.dtype.kind not in "iu" or array.ndim not in (1, 2) or not array.flags.c_contiguous:
        raise DataError(
            f"{path} is an array of {array.dtype} with shape {array.shape}, expected integers in "
            "1 or 2 dimensions and in C order"
        )
    return _map_tokens(path, array.dtype, array.offset, array.size)


def _open_headerless_file(path: Path) -> np.ndarray:
    content = _map_tokens(path, np.dtype("u1"), 0, path.stat().st_size)
    if description := identify_foreign_content(content):
        raise DataError(
            f"{path} is {description}, but a .bin file without a header must hold uint16 tokens. "
            "Save tokens of another type as .npy with numpy.save, and give text the suffix .txt. "
            f"If it is a Megatron-LM file, copy {path.stem}.idx to the same directory."
        )
    if len(content) % 2:
        raise DataError(
            f"{path}: {len(content)} bytes is not a whole number of uint16 tokens. The file is "
            f"truncated, or it is a Megatron-LM file and {path.stem}.idx is missing."
        )
    return _map_tokens(path, np.dtype("<u2"), 0, len(content) // 2)


def _read_megatron_index(path: Path) -> tuple[np.dtype, int]:
    """Returns the dtype and the token count. Reads only the header and the last sequence."""
    file_bytes = path.stat().st_size
    with path.open("rb") as file:
        header = file.read(MEGATRON_HEADER.size)
    if len(header) < MEGATRON_HEADER.size or not header.startswith(MEGATRON_MAGIC):
        raise DataError(f"{path} is not a Megatron-LM index: it has no complete MMIDIDX header")
    _, version, dtype_code, sequence_count, document_count = MEGATRON_HEADER.unpack(header)
    if version != 1:
        raise DataError(f"{path}: unsupported Megatron-LM index version {version}, expected 1")
    if dtype_code not in MEGATRON_DTYPES:
        raise DataError(f"{path}: dtype code {dtype_code} is not an integer type")
    expected_bytes = MEGATRON_HEADER.size + 12 * sequence_count + 8 * document_count
    if file_bytes < expected_bytes:
        raise DataError(f"{path} is truncated: {file_bytes} bytes, expected {expected_bytes}")
    dtype = np.dtype(MEGATRON_DTYPES[dtype_code])
    if sequence_count == 0:
        return dtype, 0
    lengths_end = MEGATRON_HEADER.size + 4 * sequence_count
    offsets_end = lengths_end + 8 * sequence_count
    last_length = np.fromfile(path, "<i4", count=1, offset=lengths_end - 4).item()
    last_offset = np.fromfile(path, "<i8", count=1, offset=offsets_end - 8).item()
    return dtype, last_offset // dtype.itemsize + last_length


def _map_tokens(path: Path, dtype: np.dtype, header_bytes: int, token_count: int) -> np.ndarray:
    file_bytes = path.stat().st_size
    expected_bytes = header_bytes + token_count * dtype.itemsize
    if file_bytes != expected_bytes:
        problem = "is truncated" if file_bytes < expected_bytes else "has trailing data"
        raise DataError(
            f"{path} {problem}: {file_bytes} bytes, expected {expected_bytes} for the declared "
            f"{token_count} {dtype.name} tokens. Copy or prepare the file again."
        )
    if token_count == 0:
        return np.empty(0, dtype)
    return np.asarray(np.memmap(path, dtype, "r", offset=header_bytes, shape=(token_count,)))
