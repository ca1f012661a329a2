"""Atomic replacement of small files that other processes read."""

import os
from pathlib import Path

import msgspec

from stagewise.transport.disk import create_directory, sync_directory


def replace_file(path: Path, content: bytes, is_durable: bool = True) -> None:
    create_directory(path.parent)
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}")
    with temporary_path.open("wb") as file:
        file.write(content)
        if is_durable:
            file.flush()
            os.fsync(file.fileno())
    temporary_path.replace(path)
    if is_durable:
        sync_directory(path.parent)


def write_json(path: Path, value: object, is_durable: bool = True) -> None:
    replace_file(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", is_durable)
