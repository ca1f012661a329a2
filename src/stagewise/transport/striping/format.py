"""The limits and the frame bodies on which both ends of a stripe agree."""

import struct

from stagewise.protocol.framing import MAX_CALL_ID, MAX_SEGMENT_BYTES

TOKEN_SIZE = 16
OFFER = struct.Struct(f"<{TOKEN_SIZE}sd")
"""The token for `STRIPE_JOIN`, and the bytes per second that the receiver measures."""
MAX_STRIPE_COUNT = 16
MAX_SEQUENCE_SPAN = 4 * 2**20 // MAX_SEGMENT_BYTES
"""How far a segment may be ahead of the oldest missing one. It bounds the receiver's buffer."""


def add_sequence(sequence: int, offset: int) -> int:
    """Sequence numbers are call IDs, and wrap around."""
    return (sequence + offset) & MAX_CALL_ID
