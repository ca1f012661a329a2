"""Memory-mapped readers for NumPy, nanoGPT, llm.c, LitGPT and Megatron-LM token files.

All but the first use the suffix `.bin`. A `.idx` file beside it selects Megatron-LM, a magic number
selects NumPy, llm.c or LitGPT, and any other file must be nanoGPT's headerless uint16. Where a
format records the token count, the file size must match it exactly.
"""

import bisect
import ctypes
import mmap
import os
import struct
import tokenize
import weakref
from pathlib import Path
from typing import BinaryIO

import numpy as np
from blake3 import blake3

from stagewise.data.content_hash import compute_cached_by_status, get_change_marker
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
CHECK_ENTRY_COUNT = 1 << 16

LITGPT_MAGIC = b"LITPKDS"
LITGPT_HEADER = struct.Struct("<7sQBQ")
"""Magic number, version, dtype code as in Megatron-LM, token count."""
PADDING_BLOCK_LENGTH = 4096


class MegatronIndex:
    """A `.idx` file. Its memory map outlasts a move or a deletion."""

    def __init__(self, path: Path) -> None:
        self._hash: str | None = None
        with path.open("rb") as file:
            self._path, self._status = path, os.fstat(file.fileno())
            self._content = _map_without_descriptor(file, self._status.st_size)
        header = self._content[: MEGATRON_HEADER.size].tobytes()
        if len(header) < MEGATRON_HEADER.size or not header.startswith(MEGATRON_MAGIC):
            raise DataError(f"{path} is not a Megatron-LM index: it has no complete MMIDIDX header")
        _, version, dtype_code, sequence_count, entry_count = MEGATRON_HEADER.unpack(header)
        if version != 1:
            raise DataError(f"{path}: unsupported Megatron-LM index version {version}, expected 1")
        self.dtype = _get_dtype(path, dtype_code)
        expected_bytes = MEGATRON_HEADER.size + 12 * sequence_count + 8 * entry_count
        if (file_bytes := self._status.st_size) < expected_bytes:
            raise DataError(f"{path} is truncated: {file_bytes} bytes, expected {expected_bytes}")
        self._sequence_count, self._entry_count = sequence_count, entry_count
        self.token_count = 0
        if sequence_count:
            lengths, byte_offsets, _ = self._split_content()
            self.token_count = byte_offsets.item(-1) // self.dtype.itemsize + lengths.item(-1)

    def compute_hash(self) -> str:
        """Omits the byte offsets, which depend on the dtype."""
        if self._hash is None:
            self._check_unmodified()
            self._hash = self._hash_content(self._status)
        return self._hash

    def find_document_boundaries(self, start: int, stop: int) -> np.ndarray:
        """Returns sorted token offsets, which include both ends of each document in the range."""
        self._check_unmodified()
        _, byte_offsets, first_sequences = self._split_content()
        # The arrays are unaligned, so `searchsorted` would copy them.
        low, high = (
            bisect.bisect_left(first_sequences, bisect.bisect_right(byte_offsets, offset))
            for offset in (start * self.dtype.itemsize, stop * self.dtype.itemsize)
        )
        indices = first_sequences[max(0, low - 1) : high + 1]
        indices = indices[(indices >= 0) & (indices < self._sequence_count)]
        offsets = byte_offsets[indices] // self.dtype.itemsize
        return np.union1d(offsets.clip(0, self.token_count), [0, self.token_count])

    def _check_unmodified(self) -> None:
        """Raises `DataError` if the boundaries have changed, but not for other file metadata."""
        try:
            status = self._path.stat()
        except OSError:
            return
        if not os.path.samestat(status, self._status):
            return  # The map has the original file.
        if get_change_marker(status) != get_change_marker(self._status):
            if status.st_size != self._status.st_size or (
                self._hash and self._hash != self._hash_content(status)
            ):
                raise DataError(f"{self._path} was modified while the run was reading it. Restart.")
            self._status = status

    def _hash_content(self, status: os.stat_result) -> str:
        def hash_arrays() -> bytes:
            lengths, byte_offsets, first_sequences = self._split_content()
            for start in range(0, max(len(lengths), len(first_sequences)), CHECK_ENTRY_COUNT):
                part = slice(start, start + CHECK_ENTRY_COUNT + 1)
                sizes = lengths[part][:-1].astype(np.int64) * self.dtype.itemsize
                has_gap = (np.diff(byte_offsets[part]) != sizes).any()
                if has_gap or (np.diff(first_sequences[part]) < 0).any():
                    raise DataError(
                        f"{self._path} is damaged: its offsets do not match its lengths, or its "
                        "table of documents decreases. Copy or prepare the file again."
                    )
            return blake3(lengths.view("u1").data).update(first_sequences.view("u1").data).digest()

        # Releases up to 0.6.0 cached unchecked results as "boundaries".
        return compute_cached_by_status(hash_arrays, status, "checked-boundaries").hex()

    def _split_content(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Returns the sequences' lengths and byte offsets, and each document's first sequence."""
        content, count = self._content[MEGATRON_HEADER.size :], self._sequence_count
        return (
            np.frombuffer(content, "<i4", count),
            np.frombuffer(content, "<i8", count, 4 * count),
            np.frombuffer(content, "<i8", self._entry_count, 12 * count),
        )


def open_index(token_file: Path) -> MegatronIndex | None:
    path = token_file.with_suffix(".idx")
    return MegatronIndex(path) if token_file.suffix.lower() != ".npy" and path.exists() else None


def open_token_file(path: Path) -> np.ndarray:
    """Returns the tokens of a `.bin` or `.npy` file as a read-only, one-dimensional memory map."""
    with path.open("rb") as file:
        header = file.read(LITGPT_HEADER.size).ljust(LITGPT_HEADER.size, b"\0")
    if header.startswith(np.lib.format.MAGIC_PREFIX):
        return _open_numpy_file(path)
    if path.suffix.lower() == ".npy":
        raise DataError(
            f"{path} has no NumPy header, so its dtype is unknown. If it holds raw tokens, convert "
            "it with numpy.save(OUTPUT, numpy.memmap(INPUT, DTYPE, 'r'))."
        )
    if index := open_index(path):
        return _map_tokens(path, index.dtype, 0, index.token_count)
    if header.startswith(LITGPT_MAGIC):
        return _open_litgpt_file(path, header)
    magic, version, token_count = LLM_C_HEADER.unpack_from(header)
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


def _open_litgpt_file(path: Path, header: bytes) -> np.ndarray:
    """LitGPT fills its last file with the separator token. One of them is kept."""
    _, version, dtype_code, token_count = LITGPT_HEADER.unpack(header)
    if version != 1:
        raise DataError(f"{path}: unsupported LitGPT version {version}, expected 1")
    tokens = _map_tokens(path, _get_dtype(path, dtype_code), LITGPT_HEADER.size, token_count)
    for start in reversed(range(0, token_count, PADDING_BLOCK_LENGTH)):
        indices = np.flatnonzero(tokens[start : start + PADDING_BLOCK_LENGTH] != tokens[-1])
        if len(indices):
            return tokens[: start + indices[-1] + 2]
    return tokens[:0]


def _get_dtype(path: Path, dtype_code: int) -> np.dtype:
    if dtype_code not in MEGATRON_DTYPES:
        raise DataError(f"{path}: dtype code {dtype_code} is not an integer type")
    return np.dtype(MEGATRON_DTYPES[dtype_code])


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


def _map_without_descriptor(file: BinaryIO, byte_count: int) -> np.ndarray:
    """Before Python 3.13, `mmap.mmap` keeps a file descriptor, which counts toward the limit."""
    if byte_count == 0:
        return np.empty(0, np.uint8)
    library, pointer, size = ctypes.CDLL(None, use_errno=True), ctypes.c_void_p, ctypes.c_size_t
    library.mmap.argtypes = [pointer, size, *[ctypes.c_int] * 3, ctypes.c_int64]
    library.mmap.restype, library.munmap.argtypes = pointer, [pointer, size]
    address = library.mmap(None, byte_count, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
    if address == pointer(-1).value:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), file.name)
    buffer = (ctypes.c_uint8 * byte_count).from_address(address)
    weakref.finalize(buffer, library.munmap, address, byte_count).atexit = False
    return np.frombuffer(memoryview(buffer).toreadonly(), np.uint8)
