"""Converts untyped settings, as TOML gives them, into a `RunConfig`.

Each key is converted separately, so that a refusal names the key, the value and the remedy.
"""

import difflib
import json
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from stagewise.config import RunConfig, Section
from stagewise.deployment.errors import DeploymentError
from stagewise.protocol.settings import flatten_config

Settings = dict[str, Any]
SectionType = TypeVar("SectionType", bound=Section)


class SettingError(DeploymentError):
    """One setting has an unusable value."""

    def __init__(self, key: str, value: object, remedy: str) -> None:
        super().__init__(f"{key} = {format_value(value)}: {remedy}")


def format_value(value: object) -> str:
    return json.dumps(msgspec.to_builtins(value), ensure_ascii=False)


def convert_settings(settings: Settings) -> RunConfig:
    return _convert_table(settings, RunConfig, prefix="")


def _convert_table(table: Settings, struct_type: type[SectionType], prefix: str) -> SectionType:
    fields = {field.name: field for field in msgspec.structs.fields(struct_type)}
    values = {}
    for name, value in table.items():
        if name not in fields:
            raise SettingError(prefix + name, value, _suggest_key(prefix, name, list(fields)))
        values[name] = _convert_value(prefix + name, value, fields[name].type)
    for name, field in fields.items():
        if field.required and name not in values:
            raise SettingError(prefix.rstrip("."), table, f"add the required key `{name}`.")
    return struct_type(**values)


def _convert_value(key: str, value: Any, annotation: Any) -> Any:
    expected = inspect.type_info(annotation)
    if isinstance(expected, inspect.StructType) and isinstance(value, dict):
        return _convert_table(value, annotation, f"{key}.")
    if isinstance(expected, inspect.VarTupleType) and isinstance(value, list | tuple):
        item_annotation = annotation.__args__[0]
        return tuple(
            _convert_value(f"{key}[{index}]", item, item_annotation)
            for index, item in enumerate(value)
        )
    types = expected.types if isinstance(expected, inspect.UnionType) else (expected,)
    is_choice = isinstance(value, str) and inspect.LiteralType in map(type, types)
    try:
        return msgspec.convert(value.lower() if is_choice else value, annotation, strict=False)
    except msgspec.ValidationError:
        raise SettingError(key, value, f"use {describe_type(expected)}.") from None


def describe_type(expected: inspect.Type) -> str:
    """Return a noun phrase for the values that a setting accepts."""
    match expected:
        case inspect.UnionType():
            types = (item for item in expected.types if not isinstance(item, inspect.NoneType))
            return ", or ".join(map(describe_type, types))
        case inspect.LiteralType(values=[value]):
            return format_value(value)
        case inspect.LiteralType():
            return "one of " + ", ".join(map(format_value, expected.values))
        case inspect.IntType():
            return "an integer" + _describe_bounds(expected)
        case inspect.FloatType():
            return "a number" + _describe_bounds(expected)
        case inspect.BoolType():
            return "true or false"
        case inspect.VarTupleType():
            return f"an array in which each item is {describe_type(expected.item_type)}"
        case inspect.StructType():
            return "a table with the keys " + ", ".join(field.name for field in expected.fields)
    return "a quoted string"


def _describe_bounds(expected: inspect.IntType | inspect.FloatType) -> str:
    bounds = {"greater than": expected.gt, "of at least": expected.ge, "at most": expected.le}
    phrases = [f" {relation} {bound:g}" for relation, bound in bounds.items() if bound is not None]
    return " and".join(phrases)


def _suggest_key(prefix: str, name: str, valid_names: list[str]) -> str:
    normalized_name = name.lower().replace("-", "_")
    matches = [key for key in flatten_config(RunConfig()) if key.endswith(f".{normalized_name}")]
    matches += [prefix + match for match in difflib.get_close_matches(normalized_name, valid_names)]
    if matches:
        return f"unknown key. Did you mean {matches[0]}?"
    return f"unknown key. Use one of {', '.join(valid_names)}."
