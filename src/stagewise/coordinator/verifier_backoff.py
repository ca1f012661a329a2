"""How long a verifier that could not serve remains the last choice for a stage. Pure."""

import math

import msgspec

from stagewise.coordinator.slowness import Slowness

# Only a returned stage shows whether these faults are repaired, so the delay doubles each time.
MIN_BACKOFF_SECONDS = 60.0
MAX_BACKOFF_SECONDS = 3600.0
SLOW_BACKOFF_STEP_COUNT = 100
"""Some slowness shows only under load, and finding it again costs about 8 step times."""


class VerifierBackoff(msgspec.Struct, array_like=True):
    """Each poll leaves a copy with the verifier, from which the next leader continues."""

    failure: str | None = None
    """Why the verifier could not serve, until `duration_seconds` pass without a recurrence."""
    seconds_since_failure: float = math.inf
    duration_seconds: float = 0.0
    slowness: Slowness | None = None
    """Why it has lost its stages, for as long as it has a `failure`."""

    def record_failure(self, failure: str, slowness: Slowness | None, step_seconds: float) -> None:
        if self._is_expired():
            self.duration_seconds = MIN_BACKOFF_SECONDS
        elif self.failure is None:
            self.duration_seconds = min(2 * self.duration_seconds, MAX_BACKOFF_SECONDS)
        if slowness:
            seconds = min(SLOW_BACKOFF_STEP_COUNT * step_seconds, MAX_BACKOFF_SECONDS)
            self.duration_seconds, self.slowness = max(self.duration_seconds, seconds), slowness
        self.failure, self.seconds_since_failure = failure, 0.0

    def clear_failure(self) -> None:
        self.failure = self.slowness = None

    def encode_state(self) -> bytes:
        return b"" if self._is_expired() and not self.failure else msgspec.msgpack.encode(self)

    def _is_expired(self) -> bool:
        return self.seconds_since_failure > 2 * MAX_BACKOFF_SECONDS


def decode_backoff(data: bytes) -> VerifierBackoff:
    return msgspec.msgpack.decode(data, type=VerifierBackoff) if data else VerifierBackoff()
