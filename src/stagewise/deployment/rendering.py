"""Writes a `RunConfig` as a commented run file.

The comments are the docstrings of `stagewise.config`, so each setting is documented in one place.
"""

import ast
import inspect
import itertools
import textwrap
from typing import Any

import msgspec
import tomlkit

from stagewise.config import RunConfig, Section

FORMAT_HEADER = "# A stagewise run file. docs/configuration.md describes every key."


def render_run_file(config: RunConfig) -> str:
    lines = [FORMAT_HEADER]
    for section_name, section in msgspec.structs.asdict(config).items():
        descriptions = get_field_descriptions(type(section))
        lines += ["", *_format_comment(section.__doc__), f"[{section_name}]"]
        for key, value in msgspec.to_builtins(section).items():
            lines += _format_comment(descriptions.get(key, ""))
            lines.append(f"# {key} =" if value is None else f"{key} = {_format_toml(value)}")
    return "\n".join(lines) + "\n"


def get_field_descriptions(section_type: type[Section]) -> dict[str, str]:
    """Return the docstring that follows each field of a section, on one line."""
    definition = ast.parse(inspect.getsource(section_type)).body[0]
    descriptions = {}
    for statements in itertools.pairwise(ast.iter_child_nodes(definition)):
        match statements:
            case ast.AnnAssign(target=ast.Name(id=name)), ast.Expr(ast.Constant(str(text))):
                descriptions[name] = " ".join(text.split())
    return descriptions


def _format_comment(text: str) -> list[str]:
    return textwrap.wrap(" ".join(text.split()), 100, initial_indent="# ", subsequent_indent="# ")


def _format_toml(value: Any) -> str:
    if not isinstance(value, tuple):
        return tomlkit.item(value).as_string()
    array = tomlkit.array()
    array.extend(value)
    return array.multiline(len(value) > 1).as_string()
