"""A rate limit on the event loop's clock."""

import asyncio
import math


class TokenBucket:
    """Starts full, and gains `tokens_per_second` up to `capacity`."""

    def __init__(self, capacity: float, tokens_per_second: float) -> None:
        self.capacity = capacity
        self.tokens_per_second = tokens_per_second
        self._token_count = capacity
        self._update_time = -math.inf

    def take_tokens(self, count: float = 1.0) -> bool:
        """Return whether the bucket had `count` tokens. Otherwise it keeps those that it has."""
        now = asyncio.get_running_loop().time()
        gained_count = (now - self._update_time) * self.tokens_per_second
        self._token_count = min(self.capacity, self._token_count + gained_count)
        self._update_time = now
        if self._token_count < count:
            return False
        self._token_count -= count
        return True
