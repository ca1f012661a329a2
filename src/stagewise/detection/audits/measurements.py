"""The linear measurements of a result, which the worker, its auditors and the verifier all take.

All coefficients come from BLAKE3, so they are the same on every platform. A worker learns a seed
only after it has sent the tensors that the seed measures.
"""

import numpy as np
from blake3 import blake3

from stagewise.protocol.worker import GradientSample

CHANNELS_PER_SAMPLE = 256
BUCKET_SIZE = 512
PROJECTION_COUNT = 16
"""For each bucket of sampled coordinates. A worker can try many seeds for its claims, so one
projection would not bind it."""


def _draw_multipliers(key: bytes, count: int) -> np.ndarray:
    """Return values that are uniform in (-1, 1), and never zero."""
    return (np.frombuffer(blake3(key).digest(count), np.uint8) - np.float32(127.5)) / 128


class HandOffProbe:
    """Measures each token twice: sampled channels expose small errors, a projection sparse ones."""

    def __init__(self, seed: int, shape: tuple[int, ...], first_row: int = 0) -> None:
        """`shape` is [batch, tokens, channels], of a group's microbatches from `first_row` on."""
        batch_size, token_count, channel_count = shape
        row_size = 4 * token_count * -(-channel_count // CHANNELS_PER_SAMPLE)
        stream = blake3(b"channels %d" % seed)
        draws = np.frombuffer(
            stream.digest(batch_size * row_size, seek=first_row * row_size), "<u4"
        )
        self._channels = (draws % channel_count).reshape(batch_size, token_count, -1)
        multipliers = _draw_multipliers(b"multipliers %d" % seed, channel_count)
        self.multipliers = (multipliers / np.linalg.norm(multipliers))[:, None]

    def sample_channels(self, values: np.ndarray) -> np.ndarray:
        return np.take_along_axis(values, self._channels, 2)

    @np.errstate(all="ignore")
    def measure_values(self, values: np.ndarray) -> np.ndarray:
        """Return [batch, tokens, samples + 1]. The projection is the last column."""
        return np.concatenate((self.sample_channels(values), values @ self.multipliers), 2)


def get_sample_indices(sample: GradientSample) -> np.ndarray:
    return np.frombuffer(sample.indices, "<u4").astype(np.int64)


def get_sample_units(sample: GradientSample) -> np.ndarray:
    return np.ldexp(np.float32(1), np.frombuffer(sample.unit_exponents, np.int8))


def derive_projection_key(sample: GradientSample, values: bytes) -> bytes:
    """The key depends on the declared `values`, so they cannot be fitted to their projections."""
    return blake3(sample.indices + values).digest()


@np.errstate(all="ignore")
def project_coordinates(values: np.ndarray, sample: GradientSample, key: bytes) -> np.ndarray:
    """Reduce the sampled coordinates of a gradient to a few values of the order of 1."""
    normalized = np.pad(values / get_sample_units(sample), (0, -len(values) % BUCKET_SIZE))
    matrix = _draw_multipliers(key, BUCKET_SIZE * PROJECTION_COUNT).reshape(BUCKET_SIZE, -1)
    return (normalized.reshape(-1, BUCKET_SIZE) @ (matrix / np.linalg.norm(matrix, axis=0))).ravel()
