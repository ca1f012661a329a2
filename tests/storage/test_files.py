"""The ledger file and its readers."""

import asyncio
import contextlib
import random
import shutil

import pytest
from blake3 import blake3
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from stagewise.storage.chain import Chain
from stagewise.storage.entry import FORMAT_VERSION, parse_entries
from stagewise.storage.errors import FormatVersionError, LogDamagedError, StorageError
from stagewise.storage.files import (
    create_ledger,
    flush_ledger,
    open_local_log,
    read_records,
    read_state,
)
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME, LedgerFile
from tests.storage.records import (
    GENESIS,
    create_first_records,
    encode_records,
    generate_history,
    write_ledger,
)

RECORDS = list(generate_history(create_first_records(), 20))
ENTRIES = list(encode_records(RECORDS))


def test_only_create_ledger_makes_a_ledger(tmp_path):
    assert (read_state(tmp_path).length, list(read_records(tmp_path))) == (0, [])
    assert not list(tmp_path.iterdir())
    create_ledger(tmp_path, GENESIS)
    with pytest.raises(StorageError, match="another run"):
        create_ledger(tmp_path, replace(GENESIS, run_id="other"))
    assert read_state(tmp_path).run_id == "run"


def test_readers_omit_the_unconfirmed_suffix(tmp_path):
    write_ledger(tmp_path, RECORDS[:-1])
    with contextlib.closing(LedgerFile(tmp_path)) as file:
        assert file.append(len(ENTRIES) - 1, ENTRIES[-1:])
        assert read_state(tmp_path).committed_step_count == 19
        assert list(read_records(tmp_path, 3)) == RECORDS[3:-1]


def test_flush_leaves_all_records_in_the_main_file(tmp_path):
    with contextlib.closing(LedgerFile(tmp_path / "running")) as file:
        file.append(0, ENTRIES[:1])
        shutil.copytree(tmp_path / "running", killed := tmp_path / "killed")
    flush_ledger(killed)
    assert [path.name for path in killed.iterdir() if path.stat().st_size] == [LEDGER_FILE_NAME]
    assert read_state(killed).run_id == "run"


def test_full_file_is_an_os_error_and_keeps_its_entries(tmp_path):
    with contextlib.closing(LedgerFile(tmp_path)) as file:
        file.append(0, [b"a"])
        file._connection.execute("PRAGMA max_page_count = 1")
        with pytest.raises(OSError, match="full"):
            file.append(1, [b"b", bytes(100_000)])
        # The error closes the connection, and the next one has no `max_page_count`.
        assert file.append(1, [b"c"])
        assert file.read(0, 5) == [b"a", b"c"]


def test_newer_format_is_not_mistaken_for_damage():
    content = bytes([FORMAT_VERSION + 1]) + ENTRIES[0][33:]
    with pytest.raises(FormatVersionError, match=f"format version {FORMAT_VERSION + 1}"):
        parse_entries(0, [blake3(content).digest() + content])


@settings(derandomize=True, deadline=None, database=None, max_examples=200)
@given(st.integers(0, len(ENTRIES[-1]) - 34), st.binary(max_size=8))
def test_malformed_body_with_a_valid_hash_raises_only_log_damaged(offset, replacement):
    content = bytearray(ENTRIES[-1][32:])
    content[1 + offset : 2 + offset] = replacement
    with contextlib.suppress(LogDamagedError):
        data = blake3(content).digest() + bytes(content)
        parse_entries(len(ENTRIES) - 1, [data])[0].decode_record()


async def load_chain(directory):
    chain = Chain(open_local_log(directory), lambda record: None)
    try:
        await chain.load()
    finally:
        await chain.log.close()
    return chain


def test_damaged_file_never_yields_a_wrong_state(tmp_path):
    write_ledger(tmp_path / "intact", RECORDS)
    content = (tmp_path / "intact" / LEDGER_FILE_NAME).read_bytes()
    hashes = ["", *(entry.hash for entry in parse_entries(0, ENTRIES))]
    generator, detected_count = random.Random(0), 0
    for index in range(300):
        damaged = bytearray(content)
        offset = generator.randrange([len(content), 4096, 100][index % 3])
        damaged[offset] ^= 1 << generator.randrange(8)
        (directory := tmp_path / str(index)).mkdir()
        (directory / LEDGER_FILE_NAME).write_bytes(damaged[: offset if index % 10 == 0 else None])
        try:
            state = asyncio.run(load_chain(directory)).state
        except LogDamagedError:
            detected_count += 1
        else:
            assert state.head_hash == hashes[state.length]
    assert detected_count > 50
