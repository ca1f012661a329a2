"""Counts the bytes that this process writes to and reads from its TLS sockets."""

import struct

COUNTER_LAYOUT = struct.Struct("QQ")
"""The sent and the received bytes."""
TCP_HANDSHAKE_BYTES, TLS_HANDSHAKE_BYTES = 100, 1500
"""Estimates for each direction, with the packets' headers. The TLS library reports no count."""


class TrafficCounter:
    """Excludes the headers of the payload's packets. Only the event loop's thread may add to it."""

    def __init__(self) -> None:
        self.set_buffer(memoryview(bytearray(COUNTER_LAYOUT.size)))

    def set_buffer(self, buffer: memoryview) -> None:
        """Continue from the counts in `buffer`, which another process may read."""
        self._counts = buffer.cast("Q")

    def add_sent_bytes(self, byte_count: int) -> None:
        self._counts[0] += byte_count

    def add_received_bytes(self, byte_count: int) -> None:
        self._counts[1] += byte_count

    def add_handshake_bytes(self, byte_count: int) -> None:
        self.add_sent_bytes(byte_count)
        self.add_received_bytes(byte_count)

    def get_byte_counts(self) -> tuple[int, int]:
        """Return the sent and the received bytes."""
        return self._counts[0], self._counts[1]

    def get_total_bytes(self) -> int:
        return sum(self._counts)


PROCESS_TRAFFIC = TrafficCounter()
