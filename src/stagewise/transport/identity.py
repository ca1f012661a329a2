"""Keys and certificates.

A run has one random secret. Its ID, its certificate authority and the keys of its trusted nodes
are derived from that secret, so the credentials of any trusted node can replace those of a lost
one. A worker has only its own key, and never sees the secret.
"""

import datetime
import hmac
import os
import re
import secrets
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from stagewise.files import write_private_file

CREDENTIALS_FILE_NAME = "credentials.json"
SECRET_BYTES = 32

_NODE_NAME_PATTERN = re.compile(r"[a-z]([a-z0-9-]{0,61}[a-z0-9])?")
_AUTHORITY_NAME = "stagewise run authority"
# The validity period covers every date, because the clocks of the nodes may be wrong.
_NOT_BEFORE = datetime.datetime(1950, 1, 1, tzinfo=datetime.UTC)
_NOT_AFTER = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)

Stored = TypeVar("Stored")


class CredentialsError(ValueError):
    """A credentials or key file is missing or damaged."""


def derive_secret(run_secret: bytes, purpose: str) -> bytes:
    """Return 32 bytes that are independent of those for any other `purpose`."""
    return hmac.digest(run_secret, purpose.encode(), "sha256")


class _CredentialsFile(msgspec.Struct, forbid_unknown_fields=True):
    format_version: Literal[1]
    name: str
    run_id: str
    run_secret: bytes


class _WorkerKeyFile(msgspec.Struct, forbid_unknown_fields=True):
    format_version: Literal[1]
    public_key: bytes
    private_key: bytes


class Credentials:
    """The identity of one trusted node."""

    def __init__(self, name: str, run_secret: bytes) -> None:
        if not _NODE_NAME_PATTERN.fullmatch(name):
            raise CredentialsError(f"node name {name!r} is not a lower-case DNS label")
        if len(run_secret) != SECRET_BYTES:
            raise CredentialsError(f"run_secret has {len(run_secret)} bytes, not {SECRET_BYTES}")
        self.name = name
        self.run_secret = run_secret
        self.run_id = derive_secret(run_secret, "run ID")[:8].hex()

    @classmethod
    def generate(cls, name: str = "operator") -> "Credentials":
        """Create the first credentials of a new run."""
        return cls(name, secrets.token_bytes(SECRET_BYTES))

    @classmethod
    def load(cls, directory: Path) -> "Credentials":
        """Read the credentials in `directory`, or raise `CredentialsError`."""
        path = Path(directory, CREDENTIALS_FILE_NAME)
        stored = _read_json_file(path, _CredentialsFile)
        credentials = cls(stored.name, stored.run_secret)
        if credentials.run_id != stored.run_id:
            raise CredentialsError(f"{path} is damaged: run_secret does not match run_id")
        return credentials

    def save(self, directory: Path) -> None:
        """Write the credentials durably, readable only by their owner."""
        stored = _CredentialsFile(1, self.name, self.run_id, self.run_secret)
        write_private_file(Path(directory, CREDENTIALS_FILE_NAME), msgspec.json.encode(stored))

    def issue_credentials(self, name: str) -> "Credentials":
        """Return the credentials of the trusted node `name` of the same run."""
        return Credentials(name, self.run_secret)

    @property
    def authority_certificate(self) -> bytes:
        """The public certificate of the run's authority, in DER."""
        return self._create_certificate(_AUTHORITY_NAME).public_bytes(serialization.Encoding.DER)

    def encode_certificate_and_key(self) -> bytes:
        """Return this node's certificate and private key, in PEM."""
        encoding = serialization.Encoding.PEM
        key = self._derive_key(self.name).private_bytes(
            encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        return self._create_certificate(self.name).public_bytes(encoding) + key

    def _derive_key(self, name: str) -> Ed25519PrivateKey:
        return Ed25519PrivateKey.from_private_bytes(derive_secret(self.run_secret, f"key {name}"))

    def _create_certificate(self, name: str) -> x509.Certificate:
        is_authority = name == _AUTHORITY_NAME
        builder = x509.CertificateBuilder(
            issuer_name=_create_x509_name(_AUTHORITY_NAME),
            subject_name=_create_x509_name(name),
            public_key=self._derive_key(name).public_key(),
            serial_number=int.from_bytes(derive_secret(self.run_secret, f"serial {name}")[:8]) + 1,
            not_valid_before=_NOT_BEFORE.replace(tzinfo=None),
            not_valid_after=_NOT_AFTER.replace(tzinfo=None),
        ).add_extension(x509.BasicConstraints(is_authority, path_length=None), critical=True)
        if not is_authority:
            alternative_name = x509.SubjectAlternativeName([x509.DNSName(name)])
            builder = builder.add_extension(alternative_name, critical=False)
        return builder.sign(self._derive_key(_AUTHORITY_NAME), algorithm=None)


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
        stored = _read_json_file(Path(path), _WorkerKeyFile)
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


def _create_x509_name(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])


def _read_json_file(path: Path, stored_type: type[Stored]) -> Stored:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=stored_type)
    except OSError as error:
        raise CredentialsError(f"cannot read {path}: {error.strerror}") from None
    except (msgspec.DecodeError, ValueError) as error:
        raise CredentialsError(f"{path} is damaged: {error}") from None
