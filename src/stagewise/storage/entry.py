"""The stored form of a ledger record, and of the metadata beside the ledger.

Both are a BLAKE3 hash, a format version byte and a MessagePack body. The hash covers the other
two. The body of an entry is `[index, epoch, previous_hash, record]`, so equal hashes at one index
imply equal prefixes. `protocol.records` defines the records.
"""

from collections.abc import Iterable
from typing import TypeVar

import msgspec
from blake3 import blake3

from stagewise.protocol.records import AnyRecord, Record
from stagewise.storage.errors import FormatVersionError, LogDamagedError

FORMAT_VERSION = 3
MIN_FORMAT_VERSION = 1
"""Later versions only add records, optional fields and null values, so one decoder reads all."""
HASH_BYTES = 32

Value = TypeVar("Value")


class _EntryBody(msgspec.Struct, frozen=True, array_like=True):
    index: int
    epoch: int
    previous_hash: str
    record: msgspec.Raw


_record_decoder = msgspec.msgpack.Decoder(AnyRecord)


class Entry(msgspec.Struct, frozen=True):
    """One element of the hash chain."""

    index: int
    epoch: int
    """The epoch of the leader that wrote the entry; 0 for `Genesis`."""
    previous_hash: str
    hash: str
    data: bytes
    """The stored bytes."""
    encoded_record: msgspec.Raw

    def decode_record(self) -> AnyRecord:
        """Return the record, which replication itself never needs to decode."""
        try:
            return _record_decoder.decode(self.encoded_record)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise LogDamagedError(f"entry {self.index} has an invalid record: {error}") from None


def encode_checked(value: object) -> bytes:
    """Encode `value` with a hash and a format version."""
    content = bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(value)
    return blake3(content).digest() + content


def decode_checked(data: bytes, value_type: type[Value], description: str) -> Value:
    """Invert `encode_checked`. `description` names the data in an error message."""
    content = memoryview(data)[HASH_BYTES:]
    if not content or blake3(content).digest() != data[:HASH_BYTES]:
        raise LogDamagedError(f"{description} does not match its hash")
    if not MIN_FORMAT_VERSION <= content[0] <= FORMAT_VERSION:
        raise FormatVersionError(
            f"{description} has format version {content[0]}; this release reads {FORMAT_VERSION}"
        )
    try:
        return msgspec.msgpack.decode(content[1:], type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise LogDamagedError(f"{description} is malformed: {error}") from None


def create_entry(index: int, epoch: int, previous_hash: str, record: Record) -> Entry:
    """Encode `record` as the entry at `index`."""
    encoded_record = msgspec.Raw(msgspec.msgpack.encode(record))
    data = encode_checked(_EntryBody(index, epoch, previous_hash, encoded_record))
    return Entry(index, epoch, previous_hash, data[:HASH_BYTES].hex(), data, encoded_record)


def parse_entries(start: int, encoded_entries: Iterable[bytes]) -> list[Entry]:
    """Parse the entries from index `start`, and check their hashes, indices and links."""
    entries: list[Entry] = []
    for index, data in enumerate(encoded_entries, start):
        body = decode_checked(data, _EntryBody, f"entry {index}")
        if body.index != index:
            raise LogDamagedError(f"entry {index} is missing: found entry {body.index}")
        entry = Entry(
            index, body.epoch, body.previous_hash, data[:HASH_BYTES].hex(), data, body.record
        )
        if entries:
            check_link(entries[-1].hash, entry)
        entries.append(entry)
    return entries


def check_link(previous_hash: str, entry: Entry) -> None:
    """Raise `LogDamagedError` unless `entry` follows the entry with `previous_hash`."""
    if entry.previous_hash != previous_hash:
        raise LogDamagedError(f"the hash chain is broken before entry {entry.index}")
