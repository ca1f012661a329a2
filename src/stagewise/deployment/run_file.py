"""Reads run files."""

import tomllib
from pathlib import Path
from typing import Any

import msgspec

from stagewise.config import RunConfig

Settings = dict[str, Any]


def read_settings(path: Path) -> Settings:
    return tomllib.loads(path.read_text(encoding="utf-8-sig"))


def convert_settings(settings: Settings) -> RunConfig:
    return msgspec.convert(settings, RunConfig)
