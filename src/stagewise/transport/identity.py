"""What each node holds to prove its identity: only its own key.

`transport.authority` issues the credentials of trusted nodes. A worker generates its key itself.
"""

import os
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from stagewise.files import write_private_file

SECRET_BYTES = 32

Stored = TypeVar("Stored")


class CredentialsError(ValueError):
    """A credentials or key file is missing or damaged."""


class TicketKeys(msgspec.Struct, frozen=True):
    """The keys that check the tickets of invitations."""

    public_key: bytes
    hmac_key: bytes | None = None
    """For the tickets of releases up to 0.5.0. It can also create those, until a rotation."""


class Credentials(msgspec.Struct, frozen=True, tag=True):
    """The identity of the operator or of one trusted node, and the secrets that its role needs."""

    name: str
    run_id: str
    authority_certificate: bytes
    """In DER. Other trusted nodes must have the same one."""
    certificate_and_key: str
    cross_certificates: tuple[str, ...]
    """See `Authority.cross_certificates`. These two fields are in PEM."""
    detector_secrets: tuple[bytes, ...] = ()
    """By stage index. A coordinator needs them only for its backups."""
    ticket_keys: TicketKeys = TicketKeys(b"")
    receipt_key: bytes = b""
    earlier_receipt_keys: tuple[bytes, ...] | msgspec.UnsetType = msgspec.UNSET
    """As in `Authority`. Only verifiers have these three fields."""

    @property
    def generation(self) -> int:
        """The number of rotations and earlier phases."""
        return len(self.cross_certificates)


class _WorkerKeyFile(msgspec.Struct, forbid_unknown_fields=True):
    format_version: Literal[1]
    public_key: bytes
    private_key: bytes


class WorkerKey:
    """The Ed25519 key to which a worker's identity is bound."""

    def __init__(self, private_key: bytes) -> None:
        if len(private_key) != SECRET_BYTES:
            raise CredentialsError(f"private_key has {len(private_key)} bytes, not {SECRET_BYTES}")
        self._key = Ed25519PrivateKey.from_private_bytes(private_key)
        self.public_key = self._key.public_key().public_bytes_raw()

    @classmethod
    def generate(cls) -> "WorkerKey":
        return cls(os.urandom(SECRET_BYTES))

    @classmethod
    def load(cls, path: Path) -> "WorkerKey":
        """Read the key file `path`, or raise `CredentialsError`."""
        stored = read_key_file(Path(path), _WorkerKeyFile)
        key = cls(stored.private_key)
        if key.public_key != stored.public_key:
            raise CredentialsError(f"{path} is damaged: private_key does not match public_key")
        return key

    def save(self, path: Path) -> None:
        """Write the key durably, readable only by its owner."""
        stored = _WorkerKeyFile(1, self.public_key, self._key.private_bytes_raw())
        write_private_file(Path(path), msgspec.json.encode(stored))

    def sign(self, message: bytes) -> bytes:
        return self._key.sign(message)


def is_signature_valid(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Check a `WorkerKey` signature. A malformed key or signature is invalid."""
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except (InvalidSignature, ValueError):
        return False
    return True


def read_key_file(path: Path, stored_type: type[Stored]) -> Stored:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=stored_type)
    except OSError as error:
        raise CredentialsError(f"cannot read {path}: {error.strerror}") from None
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise CredentialsError(f"{path} is damaged: {error}") from None
