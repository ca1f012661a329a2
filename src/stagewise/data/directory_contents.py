"""Refuses a source directory with files that a run would wrongly train on, or silently omit."""

import os
import re
from pathlib import Path

from stagewise.data.documents import is_document_file
from stagewise.data.errors import DataError
from stagewise.data.paths import expand_path, get_format_suffix

_SPLIT_NAMES = "val|valid|validation|test|eval|evaluation|held[-_]?out|hold[-_]?out"
HELD_OUT_FILE_PATTERN = re.compile(rf"(?<![a-z])({_SPLIT_NAMES})(?![a-z])")
HELD_OUT_NAME_PATTERN = re.compile(rf"({_SPLIT_NAMES}|dev)([-_]?(set|data|split|\d.*))?")
DESCRIPTION_FILE_PATTERN = re.compile(r"readme.*|licen[cs]e.*|merges\.txt|vocab\.txt|.*\.json")


def check_evaluation_data(path: str, files: list[Path]) -> None:
    """`files` are those that the source `path` reads. A pattern selects its files on purpose."""
    directory = Path(os.path.expanduser(path))
    for file in files if directory.is_dir() else ():
        name = file.relative_to(directory) if file.is_relative_to(directory) else Path(file.name)
        if _is_held_out(Path(str(name).lower())):
            raise DataError(
                f"{path} contains {name}, which appears to be evaluation data. Select the "
                f"training files with a pattern, such as '{path}/*train*{name.suffix}'."
            )


def check_omitted_documents(path: str, token_files: list[Path]) -> None:
    """A document with the name of a token file is taken as its input."""
    if not Path(os.path.expanduser(path)).is_dir():
        return
    names = {file.name.partition(".")[0] for file in token_files}
    for file in filter(is_document_file, expand_path(path)):
        is_description = DESCRIPTION_FILE_PATTERN.fullmatch(file.name.lower())
        if not is_description and file.name.partition(".")[0] not in names:
            raise DataError(
                f"{path} names both {token_files[0].name} and {file.name}. Select one format with "
                f"a pattern that ends in *{token_files[0].suffix} or *{file.suffix}."
            )


def _is_held_out(name: Path) -> bool:
    """The name of a text file is often a title, so only a whole part of it counts."""
    if any(map(HELD_OUT_NAME_PATTERN.fullmatch, re.split(r"[./=]", name.as_posix()))):
        return True
    return get_format_suffix(name) != ".txt" and bool(HELD_OUT_FILE_PATTERN.search(name.stem))
