"""A hand-off between trusted nodes: its bytes, or a reference to the relay that holds them."""

import msgspec


class PayloadReference(msgspec.Struct, frozen=True, array_like=True):
    """Valid until its attempt ends."""

    digest: bytes
    size: int
    relay_name: str
    address: str
    stage_index: int
    """The last two are those of the relay."""

    def __len__(self) -> int:
        return self.size


Payload = bytes | PayloadReference


def get_content(payload: Payload) -> bytes:
    """Return tokens or losses, which are too short for a reference."""
    assert isinstance(payload, bytes)
    return payload
