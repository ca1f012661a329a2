"""A seeded mutation fuzzer for the frame, invitation, credential and key parsers.

A parser must accept its input or raise its own error type. Any other exception ends the run.

    python benchmarks/faults/fuzz_parsers.py --cases 1000000
"""

import argparse
import base64
import random
import tempfile
import zlib
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec import inspect

from stagewise.config import ClusterConfig
from stagewise.protocol import framing
from stagewise.transport import identity, invitation
from stagewise.transport.authority import (
    CREDENTIALS_FILE_NAME,
    Authority,
    read_credentials,
    save_credentials,
)

AUTHORITY = Authority.create(bytes(range(32)))
SPECIAL_SEQUENCES = [
    *(bytes([marker]) + b"\xff" * 4 for marker in b"\xc6\xc9\xdb\xdd\xdf"),
    *(nested * 3000 for nested in (b"\x91", b"\x81\x00", b"[", b'{"a":')),
    b"\xcf" + b"\xff" * 8,
    b"\xcb\x7f\xf8" + bytes(6),
    b"\xc7\x0c\xff" + b"\x7f" * 12,
    b"\xa2\xc3\x28",
    b"\\ud800",
    b"9" * 5000,
]
Target = tuple[list[bytes], Callable[[bytes], object], type[Exception]]
"""A corpus, a parser and the error that it may raise."""


def create_value(schema: inspect.Type, generator: random.Random) -> object:
    """Return a random value that encodes like an instance of `schema`."""
    match schema:
        case inspect.StructType():
            fields = {
                item.encode_name: create_value(item.type, generator) for item in schema.fields
            }
            tag = {schema.tag_field: schema.tag} if schema.tag else {}
            return list((tag | fields).values()) if schema.array_like else tag | fields
        case inspect.UnionType():
            return create_value(generator.choice(schema.types), generator)
        case inspect.LiteralType():
            return generator.choice(schema.values)
        case inspect.EnumType():
            return generator.choice(list(schema.cls))
        case inspect.CollectionType():
            return [create_value(schema.item_type, generator) for _ in range(2)]
        case inspect.TupleType():
            return [create_value(item_type, generator) for item_type in schema.item_types]
        case inspect.DictType():
            key = create_value(schema.key_type, generator)
            return {key: create_value(schema.value_type, generator)}
    scalars = {
        inspect.IntType: generator.randrange(1, 1000),
        inspect.FloatType: generator.random(),
        inspect.BoolType: True,
        inspect.StrType: "text",
        inspect.BytesType: generator.randbytes(4),
    }
    return scalars.get(type(schema))


def mutate_input(data: bytes, corpus: list[bytes], generator: random.Random) -> bytes:
    """Replace up to three short ranges of `data`."""
    for _ in range(generator.randint(1, 3)):
        start = generator.randrange(len(data) + 1)
        splice_source = generator.choice(corpus)
        replacement = generator.choice(
            [
                b"",
                generator.randbytes(1),
                generator.randbytes(1),
                generator.choice(SPECIAL_SEQUENCES),
                splice_source[generator.randrange(len(splice_source)) :][:16],
            ]
        )
        data = data[:start] + replacement + data[start + generator.choice([0, 1, 1, 8]) :]
    return data


def create_message_target(generator: random.Random, directory: Path) -> Target:
    schemas = [inspect.type_info(message_type) for message_type in framing.get_message_types()]
    corpus = [msgspec.msgpack.encode(create_value(schema, generator)) for schema in schemas]
    return corpus, framing.decode_message, framing.FrameError


def create_frame_target(generator: random.Random, directory: Path) -> Target:
    def parse_stream(data: bytes) -> None:
        parser = framing.FrameParser(4096)
        boundary = generator.randrange(len(data) + 1)
        for chunk in (data[:boundary], data[boundary:]):
            for _, _, body in parser.parse_chunk(chunk, 0.0):
                framing.decode_message(body)

    bodies, _, _ = create_message_target(generator, directory)
    corpus = [(framing.HEADER.pack(len(body), 1, 1) + body) * 2 for body in bodies]
    return corpus, parse_stream, framing.FrameError


def create_invitation_target(generator: random.Random, directory: Path) -> Target:
    def parse_body(body: bytes) -> None:
        # A valid checksum lets the mutation reach the decoder behind it.
        encoded = base64.urlsafe_b64encode(body + zlib.crc32(body).to_bytes(4))
        if generator.random() < 0.2:
            encoded = mutate_input(encoded, [encoded], generator)
        text = invitation.INVITATION_PREFIX + encoded.decode("latin-1")
        parsed = invitation.parse_invitation(text)
        invitation.open_ticket(AUTHORITY.ticket_keys, parsed.ticket)

    cluster = ClusterConfig(verifiers=("a.example:1", "[::1]:2"))
    corpus = [msgspec.msgpack.encode(invitation.create_invitation(AUTHORITY, cluster, 3, "id"))]
    return corpus, parse_body, invitation.InvitationError


def create_credentials_target(generator: random.Random, directory: Path) -> Target:
    def load_credentials(data: bytes) -> None:
        path.write_bytes(data)
        loaded = read_credentials(directory)
        assert loaded == AUTHORITY
        loaded.issue_credentials("operator")

    path = directory / CREDENTIALS_FILE_NAME
    save_credentials(directory, AUTHORITY)
    return [path.read_bytes()], load_credentials, identity.CredentialsError


def create_key_target(generator: random.Random, directory: Path) -> Target:
    def load_key(data: bytes) -> None:
        path.write_bytes(data)
        assert identity.WorkerKey.load(path).public_key == key.public_key

    path = directory / "key"
    key = identity.WorkerKey(bytes(range(32)))
    key.save(path)
    return [path.read_bytes()], load_key, identity.CredentialsError


TARGETS = {
    "message": create_message_target,
    "frame": create_frame_target,
    "invitation": create_invitation_target,
    "credentials": create_credentials_target,
    "key": create_key_target,
}
TARGET_NAMES = list(TARGETS)


def run_fuzzer(target_name: str, seed: int, case_count: int) -> Counter[str]:
    """Return the numbers of accepted and refused inputs."""
    generator = random.Random(seed)
    outcomes: Counter[str] = Counter()
    with tempfile.TemporaryDirectory() as directory:
        corpus, parse_input, error_type = TARGETS[target_name](generator, Path(directory))
        for _ in range(case_count):
            data = mutate_input(generator.choice(corpus), corpus, generator)
            try:
                parse_input(data)
                outcomes["accepted"] += 1
            except error_type:
                outcomes["refused"] += 1
            except Exception as error:
                error.add_note(f"input: {data[:1000]!r}")
                raise
    return outcomes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cases", type=int, default=100_000)
    arguments = parser.parse_args()
    for target_name in TARGET_NAMES:
        print(
            target_name, dict(run_fuzzer(target_name, arguments.seed, arguments.cases)), flush=True
        )


if __name__ == "__main__":
    main()
