"""Recognizes headerless `.bin` files that do not hold uint16 tokens.

Any file of even size can be read as uint16, and a large vocabulary admits every value, so the
content is the only evidence. The checks read evenly spaced blocks, in constant time.
"""

import numpy as np

BLOCK_BYTES = 4096
BLOCK_COUNT = 16
MIN_SAMPLE_BYTES = 64
FORMATS_BY_MAGIC = {
    b"PK\x03\x04": "a ZIP archive, as written by torch.save or numpy.savez",
    b"\x1f\x8b\x08": "compressed with gzip",
    b"\x28\xb5\x2f\xfd": "compressed with Zstandard",
    b"\xfd7zXZ": "compressed with xz",
    b"BZh9": "compressed with bzip2",
    b"PAR1": "a Parquet file",
    b"ARROW1": "an Arrow file",
    b"\x89HDF": "an HDF5 file",
    b"\x80\x04\x95": "a pickle",
    b"\x80\x05\x95": "a pickle",
}
MAX_TEXT_CONTROL_FRACTION = 0.03
"""Control characters are 11% of random bytes, and the upper byte of most IDs below 8,192."""
MAX_LANE_RATIO = 4


def identify_foreign_content(content: np.ndarray) -> str | None:
    """Describes the bytes `content`, or returns None if they are plausible uint16 tokens."""
    for magic, description in FORMATS_BY_MAGIC.items():
        if content[: len(magic)].tobytes() == magic:
            return description
    if len(content) < MIN_SAMPLE_BYTES:
        return None
    if _is_litdata_chunk(content):
        return "a LitData chunk, whose header is a table of offsets"
    stride = BLOCK_BYTES * (len(content) // (BLOCK_BYTES * BLOCK_COUNT) + 1)
    sample = np.concatenate(
        [content[start : start + BLOCK_BYTES] for start in range(0, len(content), stride)]
    )
    is_control = (sample < 32) & ~np.isin(sample, list(b"\t\n\v\f\r"))
    if is_control.mean() < MAX_TEXT_CONTROL_FRACTION:
        return "text, such as a web page or a Git LFS pointer from a failed download"
    # The lower bytes of uint16 tokens have one distribution at every even offset. In a wider type,
    # some of those offsets hold bytes that hardly vary.
    distinct_counts = [len(np.unique(sample[offset::8])) for offset in range(0, 8, 2)]
    if max(distinct_counts) >= MAX_LANE_RATIO * min(distinct_counts):
        return "an array of 32-bit or 64-bit values"
    return None


def _is_litdata_chunk(content: np.ndarray) -> bool:
    """It starts with the item count, the offset of each item, and the size of the file."""
    words = content[: len(content) // 4 * 4].view("<u4")
    header_length = words.item(0) + 2
    return (
        header_length <= len(words)
        and words.item(1) == 4 * header_length
        and words.item(header_length - 1) == len(content)
    )
