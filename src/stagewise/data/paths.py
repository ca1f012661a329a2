"""Expands the path of a source into files, and tells a file's format from its name."""

import glob
import os
import re
from pathlib import Path

from stagewise.data.errors import DataError

FORMATS_BY_SUFFIX = {
    ".txt": "text",
    ".jsonl": "jsonl",
    ".jsonlines": "jsonl",
    ".ndjson": "jsonl",
    ".json": "jsonl",
    ".parquet": "parquet",
}
TOKEN_SUFFIXES = (".bin", ".npy")
COMPRESSION_SUFFIXES = (".gz", ".bz2", ".xz", ".zst", ".zstd")
SHARD_NUMBER_PATTERN = re.compile(r"[-._]\d+(-of-\d+)?$")
"""As in `a.jsonl.00` and `a.jsonl-00000-of-00002`."""
VERSION_1_DOCUMENT = re.compile(r"(\.(txt|jsonl|ndjson|json|parquet))(\.(gz|bz2|xz|zst))?$")
"""The formats that `data.reader_version = 1` recognizes."""


def expand_path(path: str, reader_version: int = 2) -> list[Path]:
    """Returns a file, the matches of a glob pattern, or the non-hidden files below a directory."""
    location = Path(os.path.expanduser(path))
    matches = [location] if location.is_file() else match_pattern(location)
    if reader_version == 1 and not location.exists():  # Every part of the path is a pattern.
        matches = [Path(name) for name in sorted(glob.glob(str(location), recursive=True))]
    files = list(filter(Path.is_file, matches))
    if reader_version > 1:
        for file in matches:
            if not file.exists() and (not location.is_dir() or _has_known_suffix(file)):
                raise DataError(f"{file} is a broken symbolic link. Repair it, or remove it.")
            check_directory_access(file)
        files = list(dict.fromkeys(map(select_link_name, files)))
    if not files:
        raise DataError(f"{path} does not exist or matches no files")
    return files


def match_pattern(location: Path) -> list[Path]:
    """Returns the files and directories that match a pattern, or that are below a directory."""
    # The name of an existing directory is no pattern, even if it has brackets.
    root = next(filter(os.path.isdir, (location, *location.parents)))
    pattern = "**" if root == location else str(location.relative_to(root))
    return [root / name for name in sorted(glob.glob(pattern, root_dir=root, recursive=True))]


def check_directory_access(path: Path) -> None:
    if path.is_dir() and not os.access(path, os.R_OK | os.X_OK):
        raise DataError(f"{path} is a directory that this user cannot read.")


def get_format_suffix(path: Path, reader_version: int = 2) -> str:
    if reader_version == 1:
        return match[1] if (match := VERSION_1_DOCUMENT.search(path.name.lower())) else ""
    is_compressed = path.suffix.lower() in COMPRESSION_SUFFIXES
    name = SHARD_NUMBER_PATTERN.sub("", path.stem if is_compressed else path.name)
    return Path(name).suffix.lower()


def _has_known_suffix(path: Path) -> bool:
    return get_format_suffix(path) in (*FORMATS_BY_SUFFIX, *TOKEN_SUFFIXES)


def select_link_name(path: Path) -> Path:
    """Returns the target of a symbolic link only if it alone shows the format."""
    if not path.is_symlink():
        return path
    target = select_link_name(path.parent / path.readlink())
    if not _has_known_suffix(path):
        return target if target.suffix and path.suffix not in COMPRESSION_SUFFIXES else path
    lacks_index = path.suffix.lower() == ".bin" and not path.with_suffix(".idx").exists()
    return target if lacks_index and target.with_suffix(".idx").exists() else path
