"""Invitations: all that a volunteer needs to join a run, as one line of text.

The ticket inside is signed with the operator's secret, so creating an invitation needs no
running node. The ledger records its ID at enrolment, which makes it single-use.
"""

import base64
import hmac
import secrets
import ssl
import zlib
from typing import Annotated

import msgspec

from stagewise.config import ClusterConfig
from stagewise.transport.authority import Authority
from stagewise.transport.identity import TicketKeys, is_signature_valid
from stagewise.transport.peers import get_verifier_addresses, parse_address
from stagewise.transport.tls import create_tls_context

INVITATION_PREFIX = "stagewise1-"
MAX_INVITATION_LENGTH = 65536

_CHECKSUM_BYTES = 4
_SIGNATURE_BYTES = 64
_HMAC_BYTES = 16


class InvitationError(ValueError):
    """The text is not a complete invitation."""


class Ticket(msgspec.Struct, frozen=True, array_like=True):
    """The right to enrol one worker."""

    invitation_id: str
    stage_index: int | None
    """None lets the coordinator draw the stage."""
    trust_unix_time: int = 0
    """When the operator vouched for the worker, or 0. The trust outlasts no later restore."""
    expiry_unix_time: int | None = None
    """From then on it enrols nobody. A worker that has used it stays."""


class Invitation(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Where a run is, how to authenticate it, and a ticket for it."""

    run_id: str
    authority_certificate: bytes
    entry_points: Annotated[dict[str, str], msgspec.Meta(min_length=1)]
    """The address of each verifier, by name."""
    ticket: bytes


def create_invitation(
    authority: Authority,
    cluster: ClusterConfig,
    stage_index: int | None = None,
    invitation_id: str | None = None,
    trust_unix_time: int = 0,
    expiry_unix_time: int | None = None,
) -> Invitation:
    """Create an invitation. `invitation_id` is random by default."""
    invitation_id = invitation_id or secrets.token_hex(12)
    ticket = Ticket(invitation_id, stage_index, trust_unix_time, expiry_unix_time)
    body = msgspec.msgpack.encode(ticket)
    return Invitation(
        run_id=authority.run_id,
        authority_certificate=authority.certificate,
        entry_points=get_verifier_addresses(cluster),
        ticket=authority.sign_ticket(body) + body,
    )


def open_ticket(keys: TicketKeys, ticket: bytes) -> Ticket | None:
    """Return the content of `ticket`, or None if the owner of `keys` did not issue it."""
    signature, body = ticket[:_SIGNATURE_BYTES], ticket[_SIGNATURE_BYTES:]
    if not is_signature_valid(keys.public_key, body, signature):
        tag, body = ticket[:_HMAC_BYTES], ticket[_HMAC_BYTES:]
        expected = keys.hmac_key and hmac.digest(keys.hmac_key, body, "sha256")[:_HMAC_BYTES]
        if not (expected and hmac.compare_digest(tag, expected)):
            return None
    return msgspec.msgpack.decode(body, type=Ticket)


def format_invitation(invitation: Invitation) -> str:
    """Return the text form, which needs no quoting in a shell or URL."""
    body = msgspec.msgpack.encode(invitation)
    encoded = base64.urlsafe_b64encode(body + _compute_checksum(body))
    return INVITATION_PREFIX + encoded.decode().rstrip("=")


def parse_invitation(text: str) -> Invitation:
    """Parse the text form, ignoring white space and a byte-order mark."""
    if len(text) > MAX_INVITATION_LENGTH:
        raise InvitationError(f"the invitation exceeds {MAX_INVITATION_LENGTH} characters")
    text = "".join(text.lstrip("\ufeff").split())
    if not text.startswith(INVITATION_PREFIX):
        raise InvitationError(f"an invitation starts with {INVITATION_PREFIX!r}")
    try:
        data = base64.urlsafe_b64decode(text.removeprefix(INVITATION_PREFIX) + "==")
    except ValueError:
        data = b""
    body, checksum = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
    if checksum != _compute_checksum(body):
        raise InvitationError("the invitation is incomplete or altered; copy all of it again")
    try:
        invitation = msgspec.msgpack.decode(body, type=Invitation)
        create_tls_context(invitation.authority_certificate, is_server=False)
        for address in invitation.entry_points.values():
            parse_address(address)
    except (msgspec.DecodeError, ValueError, ssl.SSLError) as error:
        raise InvitationError(f"the invitation is malformed: {error}") from None
    return invitation


def _compute_checksum(body: bytes) -> bytes:
    return zlib.crc32(body).to_bytes(_CHECKSUM_BYTES)
