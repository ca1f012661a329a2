"""Credentials, worker keys and invitations."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stagewise.config import ClusterConfig
from stagewise.transport.authority import Authority, read_credentials, save_credentials
from stagewise.transport.identity import (
    CredentialsError,
    WorkerKey,
    is_signature_valid,
)
from stagewise.transport.invitation import (
    InvitationError,
    Ticket,
    create_invitation,
    format_invitation,
    open_ticket,
    parse_invitation,
)

AUTHORITY = Authority.create(bytes(range(32)))
CLUSTER = ClusterConfig(coordinators=("a.example:1",), verifiers=("b.example:2", "[::1]:3"))
INVITATION = create_invitation(AUTHORITY, CLUSTER, invitation_id="first")
TEXT = format_invitation(INVITATION)
seeded = settings(derandomize=True, deadline=None, database=None)


def test_credentials_and_keys_are_saved_privately(tmp_path):
    save_credentials(tmp_path / "node", AUTHORITY.issue_credentials("verifier-3"))
    loaded = read_credentials(tmp_path / "node")
    assert (loaded.name, loaded.run_id) == ("verifier-3", AUTHORITY.run_id)
    assert loaded.authority_certificate == AUTHORITY.certificate
    key = WorkerKey.generate()
    key.save(tmp_path / "node" / "key")
    assert WorkerKey.load(tmp_path / "node" / "key").public_key == key.public_key
    assert [path.stat().st_mode & 0o777 for path in (tmp_path / "node").iterdir()] == [0o600] * 2
    with pytest.raises(CredentialsError, match="cannot read"):
        read_credentials(tmp_path)


@seeded
@given(st.binary(max_size=40), st.binary(max_size=70))
def test_only_the_true_key_and_signature_are_valid(public_key, signature):
    key = WorkerKey(bytes(32))
    assert is_signature_valid(key.public_key, b"message", key.sign(b"message"))
    assert not is_signature_valid(key.public_key, b"other", key.sign(b"message"))
    assert not is_signature_valid(public_key, b"message", key.sign(b"message"))
    assert not is_signature_valid(key.public_key, b"message", signature)


@seeded
@given(st.none() | st.integers(0, 1000), st.text(min_size=1), st.integers(1, 200))
def test_invitation_survives_line_wrapping(stage_index, invitation_id, width):
    invitation = create_invitation(AUTHORITY, CLUSTER, stage_index, invitation_id)
    text = format_invitation(invitation)
    lines = [text[start : start + width] for start in range(0, len(text), width)]
    parsed = parse_invitation("\ufeff " + "\r\n".join(lines) + "\r\n")
    assert parsed == invitation
    assert list(parsed.entry_points) == ["verifier-0", "verifier-1"]
    assert open_ticket(AUTHORITY.ticket_keys, parsed.ticket) == Ticket(invitation_id, stage_index)


def test_every_truncated_invitation_is_refused():
    for length in range(len(TEXT)):
        with pytest.raises(InvitationError):
            parse_invitation(TEXT[:length])


def test_altered_or_foreign_ticket_is_refused():
    assert open_ticket(Authority.create(bytes(32)).ticket_keys, INVITATION.ticket) is None
    for index in range(len(INVITATION.ticket)):
        ticket = bytearray(INVITATION.ticket)
        ticket[index] ^= 1
        assert open_ticket(AUTHORITY.ticket_keys, bytes(ticket)) is None
