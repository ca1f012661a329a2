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
from stagewise.deployment.configuration.run_file import RUN_FILE_FORMAT_VERSION
from stagewise.protocol.settings import flatten_config, migrate_keys

FORMAT_HEADER = "# A stagewise run file. docs/configuration.md describes every key."


def render_run_file(config: RunConfig) -> str:
    lines = [FORMAT_HEADER, f"format_version = {RUN_FILE_FORMAT_VERSION}"]
    for section_name, section in msgspec.structs.asdict(config).items():
        descriptions = get_field_descriptions(type(section))
        lines += ["", *_format_comment(section.__doc__), f"[{section_name}]"]
        for key, value in msgspec.to_builtins(section).items():
            lines += _format_comment(descriptions.get(key, ""))
            if value is None:
                lines.append(f"# {key} =")
            else:
                lines.append(f"{key} = {_create_toml_item(value).as_string()}")
    return "\n".join(lines) + "\n"


def update_run_file(text: str, stored: RunConfig, config: RunConfig) -> str:
    """Change the values of `text`, which holds `stored`, to `config`. Comments are preserved."""
    document = tomlkit.parse(text)
    migrate_keys(document)
    stored_values = flatten_config(stored)
    for key, value in flatten_config(config).items():
        if value != stored_values[key]:
            section_name, _, name = key.partition(".")
            section = document.setdefault(section_name, {})
            if value is None:
                del section[name]
            else:
                section[name] = _create_toml_item(value)
    return tomlkit.dumps(document)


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


def _create_toml_item(value: Any) -> tomlkit.items.Item:
    if not isinstance(value, list | tuple):
        return tomlkit.item(value)
    array = tomlkit.array()
    array.extend(value)
    return array.multiline(len(value) > 1)
