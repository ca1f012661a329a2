"""Atomic replacement of small files that other processes read."""

import os
from pathlib import Path

import msgspec


def replace_file(path: Path, content: bytes, is_durable: bool = True) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}")
    with temporary_path.open("wb") as file:
        file.write(content)
        if is_durable:
            file.flush()
            os.fsync(file.fileno())
    temporary_path.replace(path)


def write_json(path: Path, value: object, is_durable: bool = True) -> None:
    replace_file(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", is_durable)
