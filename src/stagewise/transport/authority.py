"""The secret that controls a run. Only the operator holds it.

It derives a certificate authority, the key of each trusted node, and the key that signs
invitations. A rotation or a new phase starts a new *generation* with a new secret. Trusted nodes
accept only their own generation. Each authority signs its successor's certificate, so a worker that
knows any earlier one can still authenticate the run.
"""

import datetime
import hmac
import re
import secrets
from pathlib import Path
from typing import Literal

import msgspec
from blake3 import blake3
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from stagewise.files import write_private_file
from stagewise.transport.identity import (
    SECRET_BYTES,
    Credentials,
    CredentialsError,
    TicketKeys,
    read_key_file,
)

CREDENTIALS_FILE_NAME = "credentials.json"
FORMAT_VERSION = 2

_NODE_NAME_PATTERN = re.compile(r"[a-z]([a-z0-9-]{0,61}[a-z0-9])?")
_AUTHORITY_NAME = "stagewise run authority"
# The validity period covers every date, because the clocks of the nodes may be wrong.
_NOT_BEFORE = datetime.datetime(1950, 1, 1)
_NOT_AFTER = datetime.datetime(9999, 12, 31, 23, 59, 59)


def derive_secret(secret: bytes, purpose: str) -> bytes:
    """Return 32 bytes that are independent of those for any other `purpose`."""
    return hmac.digest(secret, purpose.encode(), "sha256")


def get_authority_name(generation: int) -> str:
    return f"{_AUTHORITY_NAME} {generation}" if generation else _AUTHORITY_NAME


class Authority(msgspec.Struct, frozen=True, tag=True):
    """Issues the credentials and the invitations of one generation."""

    run_id: str
    secret: bytes
    ticket_secret: bytes
    """A new phase keeps it, so that unused invitations stay valid."""
    first_secret: bytes
    """Derives what a rotation must keep, because the stored baselines depend on it."""
    cross_certificates: tuple[str, ...] = ()
    """That of each later authority, signed by its predecessor, newest first."""
    accepts_hmac_tickets: bool = False
    stored_detector_secrets: tuple[bytes, ...] = ()
    """Those of the original run, in a copy from a backup that lacks `first_secret`."""
    predecessor_id: str = ""
    """The run whose invitations this one accepts. It must not start without that run's bans."""
    earlier_receipt_keys: tuple[bytes, ...] | msgspec.UnsetType = msgspec.UNSET
    """Of the phases that share `ticket_secret`. Unset, it leaves a stored checksum unchanged."""

    @classmethod
    def create(cls, secret: bytes | None = None) -> "Authority":
        """Return the first generation of a new run. `secret` is random by default."""
        secret = secret or secrets.token_bytes(SECRET_BYTES)
        return cls(derive_secret(secret, "run ID")[:8].hex(), secret, secret, secret)

    def rotate_secret(self, secret: bytes | None = None) -> "Authority":
        """Return the next generation, for which all earlier keys and tickets are invalid."""
        successor = self._sign_successor(Authority.create(secret))
        return replace(
            successor,
            run_id=self.run_id,
            first_secret=self.first_secret,
            stored_detector_secrets=self.stored_detector_secrets,
            predecessor_id=self.predecessor_id,
        )

    def create_next_phase(self, secret: bytes | None = None) -> "Authority":
        """Return the authority of another run, which the workers and invitations accept."""
        return replace(
            self._sign_successor(Authority.create(secret)),
            ticket_secret=self.ticket_secret,
            accepts_hmac_tickets=self.accepts_hmac_tickets,
            predecessor_id=self.run_id,
            earlier_receipt_keys=(self._receipt_key, *(self.earlier_receipt_keys or ())),
        )

    def descends_from(self, other: "Authority") -> bool:
        """Return whether `other` is an earlier generation. Both must have the same first one."""
        offset = self.generation - other.generation
        return offset > 0 and self.cross_certificates[offset:] == other.cross_certificates

    @property
    def generation(self) -> int:
        return len(self.cross_certificates)

    @property
    def certificate(self) -> bytes:
        """The public, self-signed certificate, in DER."""
        certificate = self._sign_certificate(get_authority_name(self.generation), self._signing_key)
        return certificate.public_bytes(serialization.Encoding.DER)

    @property
    def ticket_keys(self) -> TicketKeys:
        return TicketKeys(
            self._ticket_key.public_key().public_bytes_raw(),
            derive_secret(self.ticket_secret, "ticket 1") if self.accepts_hmac_tickets else None,
        )

    def sign_ticket(self, body: bytes) -> bytes:
        return self._ticket_key.sign(body)

    def issue_credentials(self, name: str, stage_count: int = 0) -> Credentials:
        """Only coordinators and verifiers need `stage_count`."""
        if not _NODE_NAME_PATTERN.fullmatch(name):
            raise CredentialsError(f"node name {name!r} is not a lower-case DNS label")
        key, encoding = _derive_key(self.secret, f"key {name}"), serialization.Encoding.PEM
        text = self._sign_certificate(name, key).public_bytes(encoding) + key.private_bytes(
            encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        credentials = Credentials(
            name, self.run_id, self.certificate, text.decode(), self.cross_certificates
        )
        if not name.startswith("relay-"):
            detector_secrets = self.stored_detector_secrets or tuple(
                derive_secret(self.first_secret, f"detector {index}")
                for index in range(stage_count)
            )
            credentials = replace(credentials, detector_secrets=detector_secrets)
        if name.startswith("verifier-"):
            return replace(
                credentials,
                ticket_keys=self.ticket_keys,
                receipt_key=self._receipt_key,
                earlier_receipt_keys=self.earlier_receipt_keys,
            )
        return credentials

    @property
    def _receipt_key(self) -> bytes:
        return derive_secret(self.secret, "ledger receipt")

    @property
    def _signing_key(self) -> Ed25519PrivateKey:
        return _derive_key(self.secret, f"key {_AUTHORITY_NAME}")

    @property
    def _ticket_key(self) -> Ed25519PrivateKey:
        return _derive_key(self.ticket_secret, "ticket 2")

    def _sign_successor(self, successor: "Authority") -> "Authority":
        name = get_authority_name(self.generation + 1)
        certificate = self._sign_certificate(name, successor._signing_key)
        text = certificate.public_bytes(serialization.Encoding.PEM).decode()
        return replace(successor, cross_certificates=(text, *self.cross_certificates))

    def _sign_certificate(self, name: str, key: Ed25519PrivateKey) -> x509.Certificate:
        is_authority = name.startswith(_AUTHORITY_NAME)
        builder = x509.CertificateBuilder(
            issuer_name=_create_x509_name(get_authority_name(self.generation)),
            subject_name=_create_x509_name(name),
            public_key=key.public_key(),
            serial_number=int.from_bytes(derive_secret(self.secret, f"serial {name}")[:8]) + 1,
            not_valid_before=_NOT_BEFORE,
            not_valid_after=_NOT_AFTER,
        ).add_extension(x509.BasicConstraints(is_authority, path_length=None), critical=True)
        if not is_authority:
            alternative_name = x509.SubjectAlternativeName([x509.DNSName(name)])
            builder = builder.add_extension(alternative_name, critical=False)
        return builder.sign(self._signing_key, algorithm=None)


class _Header(msgspec.Struct):
    format_version: int


class _FormatOneFile(msgspec.Struct, forbid_unknown_fields=True):
    """Releases up to 0.5.0 gave the secret to every node."""

    format_version: Literal[1]
    name: str
    run_id: str
    run_secret: bytes


class _CredentialsFile(msgspec.Struct, forbid_unknown_fields=True):
    format_version: int
    content: Authority | Credentials
    checksum: str


def save_credentials(directory: Path, content: Authority | Credentials) -> None:
    """Write the file durably, readable only by its owner."""
    stored = _CredentialsFile(FORMAT_VERSION, content, _compute_checksum(content))
    write_private_file(Path(directory, CREDENTIALS_FILE_NAME), msgspec.json.encode(stored))


def read_credentials(directory: Path) -> Authority | Credentials:
    """Return the content of the file in `directory`, or raise `CredentialsError`."""
    path = Path(directory, CREDENTIALS_FILE_NAME)
    version = read_key_file(path, _Header).format_version
    if version == 1:
        released = read_key_file(path, _FormatOneFile)
        authority = Authority.create(released.run_secret)
        if authority.run_id != released.run_id:
            raise CredentialsError(f"{path} is damaged: run_secret does not match run_id")
        return replace(authority, accepts_hmac_tickets=True)
    if version != FORMAT_VERSION:
        raise CredentialsError(
            f"{path} has format version {version}; this release reads up to {FORMAT_VERSION}"
        )
    stored = read_key_file(path, _CredentialsFile)
    if stored.checksum != _compute_checksum(stored.content):
        raise CredentialsError(f"{path} is damaged: its content does not match its checksum")
    return stored.content


def _compute_checksum(content: Authority | Credentials) -> str:
    return blake3(msgspec.json.encode(content)).hexdigest(16)


def _derive_key(secret: bytes, purpose: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(derive_secret(secret, purpose))


def _create_x509_name(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
