"""The scrub finds damage that an open SQLite connection hides until the next restart."""

import asyncio
import shutil
import subprocess
import sys

import pytest

from stagewise.protocol.records import Epoch, Pause
from stagewise.storage.chain import Chain
from stagewise.storage.entry import encode_checked, parse_entries
from stagewise.storage.errors import LogDamagedError
from stagewise.storage.files import read_state
from stagewise.storage.sqlite_log import SqliteLog
from tests.storage.records import GENESIS, encode_records

ENTRIES = list(encode_records([GENESIS, Epoch(1, "coordinator-0"), *[Pause(True)] * 5]))
METADATA = encode_checked("a value")
# Closing a descriptor of the file in this process would release SQLite's locks.
INVERT_BIT_PROGRAM = """
import pathlib, sys
for path in pathlib.Path(sys.argv[1]).glob(sys.argv[2]):
    content = bytearray(path.read_bytes())
    if (offset := content.rfind(bytes.fromhex(sys.argv[3]))) >= 0:
        content[offset] ^= 1
        with path.open("r+b") as file:
            file.write(content)
"""


def invert_bit(directory, pattern, content):
    """Damage the last occurrence of `content` in each file that matches `pattern`."""
    arguments = [sys.executable, "-c", INVERT_BIT_PROGRAM, directory, pattern, content.hex()]
    subprocess.run(arguments, check=True)


def scrub_after_damage(directory, inject_damage):
    """Return a copy of the files after the scrub, as a power loss would leave them."""

    async def run_node():
        chain = Chain(SqliteLog(directory), lambda record: None)
        try:
            await chain.log.write_metadata("key", b"superseded", True)
            await chain.log.write_metadata("key", METADATA, True)
            await chain.extend(parse_entries(0, ENTRIES))
            await chain.confirm_durably(len(ENTRIES))
            inject_damage()
            await chain.scrub_when_due()
            return shutil.copytree(directory, directory.with_name("copy"))
        finally:
            await chain.log.close()

    return asyncio.run(run_node())


def test_damaged_superseded_wal_frame_loses_no_entry(tmp_path):
    directory = tmp_path / "node"
    copy = scrub_after_damage(directory, lambda: invert_bit(directory, "*-wal", b"superseded"))
    assert read_state(copy).length == len(ENTRIES)


@pytest.mark.parametrize("name", ["ledger.sqlite", "ledger.sqlite-wal"])
def test_deleted_file_is_found(tmp_path, name):
    with pytest.raises(LogDamagedError, match="was deleted"):
        scrub_after_damage(tmp_path / "node", (tmp_path / "node" / name).unlink)


@pytest.mark.parametrize("content", [ENTRIES[2], METADATA], ids=["entry", "metadata"])
def test_damage_behind_the_connections_cache_is_found(tmp_path, content):
    directory = tmp_path / "node"
    with pytest.raises(LogDamagedError, match="does not match its hash"):
        scrub_after_damage(directory, lambda: invert_bit(directory, "*", content))
