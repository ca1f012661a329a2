"""Refuses a source directory with files that a run would wrongly train on, or silently omit."""

import itertools
import os
import re
from pathlib import Path

from stagewise.data.documents import is_document_file
from stagewise.data.errors import DataError
from stagewise.data.paths import (
    check_directory_access,
    expand_path,
    get_format_suffix,
    match_pattern,
)

_SPLIT_NAMES = "val|valid|validation|test|eval|evaluation|held[-_]?out|hold[-_]?out"
HELD_OUT_FILE_PATTERN = re.compile(rf"(?<![a-z])({_SPLIT_NAMES})(?![a-z])")
HELD_OUT_NAME_PATTERN = re.compile(rf"({_SPLIT_NAMES}|dev)([-_]?(set|data|split|\d.*))?")
_TRAINING_SUFFIX = r"[-_. ]train(?:ing)?(?![-_ ]?[a-z])"
SPLIT_PATTERN = re.compile(
    rf"(?<![a-z])(?:(train|training)|(?:{_SPLIT_NAMES}|dev)(?!{_TRAINING_SUFFIX}))(?:set)?(?![a-z])"
)
"""Omits the `dev` of `web-dev-train.txt`, which is part of the corpus's name."""
SPLIT_START_PATTERN = re.compile(
    rf"(?<=[a-z])(?=[A-Z])(?=(?i:(?:train|training|{_SPLIT_NAMES}|dev)(?:set)?(?![a-z])))"
)
"""Matches in `StoriesValid.txt`, but not in `TrainStation.txt`."""
DESCRIPTION_FILE_PATTERN = re.compile(r"readme.*|licen[cs]e.*|merges\.txt|vocab\.txt|.*\.json")


def check_evaluation_data(path: str, files: list[Path]) -> None:
    """`files` are those that the source `path` reads. A pattern selects its files on purpose."""
    for name in _list_held_out_names(_list_relative_names(path, files)):
        raise DataError(
            f"{path} contains {name}, which appears to be evaluation data. Select the "
            f"training files with a pattern, such as '{path}/*train*{name.suffix}'."
        )


def check_mixed_splits(path: str, files: list[Path]) -> None:
    """Unlike `check_evaluation_data`, accepts a directory that has only evaluation data."""
    names = _list_relative_names(path, files)
    held_out = _list_held_out_names(names)
    if len(held_out) == len(names):  # A word such as `test` may be part of the corpus's name.
        held_out = list(itertools.filterfalse(_is_training_file, names))
    if held_out and (other := min(set(names).difference(held_out), default=None)):
        raise DataError(
            f"{path} contains both {held_out[0]}, which appears to be evaluation data, and "
            f"{other}. Name one split's files, or select them with a pattern such as "
            f"'{path}/*train*'."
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


def check_omitted_directories(path: str, files: list[Path]) -> None:
    """A pattern neither enters the directories that it matches, nor reports unreadable ones."""
    location = Path(os.path.expanduser(path))
    if location.exists():
        return
    for parent in itertools.filterfalse(os.path.isdir, location.parents):
        for match in match_pattern(parent):
            check_directory_access(match)
    suffixes, selected = set(map(get_format_suffix, files)), set(map(Path.resolve, files))
    for directory in filter(os.path.isdir, match_pattern(location)):
        for file in filter(os.path.isfile, match_pattern(directory)):
            if get_format_suffix(file) in suffixes and file.resolve() not in selected:
                raise DataError(
                    f"{path} matches the directory {directory}, but not its file {file.name}. "
                    "Include the directory's files with **, or exclude the directory."
                )


def check_repeated_files(path: str, files: list[Path]) -> None:
    """A link to a directory repeats its files. Links to single files may share their content."""
    first_names: dict[Path, Path] = {}
    for file in files:
        if (first_name := first_names.setdefault(file.parent.resolve() / file.name, file)) != file:
            raise DataError(
                f"{path} contains one file twice, as {first_name} and {file}. Remove the "
                "symbolic link, or select one of them with a pattern."
            )


def _list_relative_names(path: str, files: list[Path]) -> list[Path]:
    directory = Path(os.path.expanduser(path))
    return [
        file.relative_to(directory) if file.is_relative_to(directory) else Path(file.name)
        for file in (files if directory.is_dir() else ())
    ]


def _list_held_out_names(names: list[Path]) -> list[Path]:
    """A split's name also counts after a prefix that precedes `train` in another name."""
    matches = [_find_split_words(str(name)) for name in names]
    prefixes = {item.string[: item.start()] for items in matches for item in items if item[1]}
    return [
        name
        for name, items in zip(names, matches, strict=True)
        if _is_held_out(name)
        or any(not item[1] and item.string[: item.start()] in prefixes for item in items)
    ]


def _find_split_words(text: str) -> list[re.Match[str]]:
    """Group 1 matches only a training split."""
    return list(SPLIT_PATTERN.finditer(SPLIT_START_PATTERN.sub("_", text).lower()))


def _is_training_file(name: Path) -> bool:
    """The last split's name in the file name decides, as in `web-dev-train.txt`."""
    return any(item[1] for item in _find_split_words(name.name)[-1:])


def _is_held_out(name: Path) -> bool:
    """The name of a text file is often a title, so only a whole part of it counts."""
    name = Path(str(name).lower())
    if any(map(HELD_OUT_NAME_PATTERN.fullmatch, re.split(r"[./=]", name.as_posix()))):
        return True
    return get_format_suffix(name) != ".txt" and bool(HELD_OUT_FILE_PATTERN.search(name.stem))
