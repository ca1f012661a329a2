"""The receiver of a TLS transport's bytes, for every platform."""

import asyncio


class FrameProtocol(asyncio.BufferedProtocol):
    """All its methods run on the event loop."""

    is_buffer_in_frame = False
    """Whether the last result of `get_buffer` completes no frame before it is full."""

    def get_buffer(self, size_hint: int) -> memoryview:
        """Return the rest of a frame, or at least `size_hint` bytes."""
        raise NotImplementedError
