"""The linear measurements of a result, which the worker, its auditors and the verifier all take.

All coefficients come from hashes, so they are the same on every platform. A worker learns a seed
only after it has sent the tensors that the seed measures.
"""

import functools
import math

import numpy as np
import torch
from blake3 import blake3
from numba import float32, float64, uint32
from torch import Tensor

from stagewise.codecs.rotation import create_signs
from stagewise.jit import compile_kernel, create_input_type
from stagewise.model.layout import StageLayout
from stagewise.protocol.worker import GradientSample

CHANNELS_PER_SAMPLE = 256
BUCKET_SIZE = 512
PROJECTION_COUNT = 16
"""For each bucket of sampled coordinates. A worker can try many seeds for its claims, so one
projection would not bind it."""
PROJECTIONS_PER_ROW = 2
"""One projection is below a tenth of its row's RMS in 8% of the draws, and both in 0.6%."""

TOKENS_TYPE = create_input_type(float32, 3)
PROBE_TYPES = (uint32[:, :, ::1], float32[::1])
"""Of `HandOffProbe.channels` and `HandOffProbe.multipliers`."""


@functools.lru_cache(maxsize=4)
def _draw_multipliers(key: bytes, *shape: int) -> np.ndarray:
    """Return columns of norm 1, whose values are uniform around zero, and never zero."""
    # Opposite errors of any size cancel where two multipliers are equal, so 8 bits are too few.
    draws = np.ndarray(shape, "<i2", blake3(key).digest(2 * math.prod(shape))) + np.float32(0.5)
    return draws / np.sqrt(np.vecdot(draws.T, draws.T))


@compile_kernel(float64[:, ::1](TOKENS_TYPE, *PROBE_TYPES), fastmath={"reassoc"})
def _measure_tokens(
    values: np.ndarray, channels: np.ndarray, multipliers: np.ndarray
) -> np.ndarray:
    batch_size, token_count, sample_count = channels.shape
    result = np.zeros((batch_size, token_count * (sample_count + 1) + 1))
    for row, token in np.ndindex(batch_size, token_count):
        start = token * (sample_count + 1)
        for sample in range(sample_count):
            result[row, start + sample] = values[row, token, channels[row, token, sample]]
        projection = energy = 0.0
        for channel in range(len(multipliers)):
            value = np.float64(values[row, token, channel])
            projection += value * multipliers[channel]
            energy += value * value
        result[row, start + sample_count] = projection
        result[row, -1] += energy
    for row in range(batch_size):
        result[row, -1] = np.sqrt(result[row, -1] / values[row].size)
    return result


class HandOffProbe:
    """Measures each token twice: sampled channels expose small errors, a projection sparse ones.

    A large token has wide quantization cells, so the RMS of its microbatch is measured too.
    """

    def __init__(self, seed: int, shape: tuple[int, ...], first_row: int = 0) -> None:
        """`shape` is [batch, tokens, channels], of a group's microbatches from `first_row` on."""
        batch_size, token_count, channel_count = shape
        row_size = 4 * token_count * -(-channel_count // CHANNELS_PER_SAMPLE)
        stream = blake3(b"channels %d" % seed)
        draws = np.frombuffer(
            stream.digest(batch_size * row_size, seek=first_row * row_size), "<u4"
        )
        self.channels = (draws % channel_count).reshape(batch_size, token_count, -1)
        self.multipliers = _draw_multipliers(b"multipliers %d" % seed, channel_count)
        self._shape = shape

    def measure_values(self, values: np.ndarray) -> np.ndarray:
        """Return float64 rows: the samples and the projection of each token, then the RMS."""
        values = np.ascontiguousarray(values, np.float32).reshape(self._shape)
        return _measure_tokens(values, self.channels, self.multipliers)


def get_sample_indices(sample: GradientSample) -> np.ndarray:
    return np.frombuffer(sample.indices, "<u4").astype(np.int64)


def get_sample_units(sample: GradientSample) -> np.ndarray:
    """Return the unit of each coordinate, and then of each row projection."""
    rows = np.frombuffer(sample.row_unit_exponents, np.int8).repeat(PROJECTIONS_PER_ROW)
    exponents = np.concatenate((np.frombuffer(sample.unit_exponents, np.int8), rows))
    return np.ldexp(np.float32(1), exponents)


def create_row_signs(layout: StageLayout, sample: GradientSample) -> Tensor:
    max_width = max(layout.model.hidden_size, layout.model.intermediate_size)
    return create_signs(f"rows {sample.seed}", max_width * PROJECTIONS_PER_ROW).view(max_width, -1)


@functools.cache
def list_row_widths(layout: StageLayout) -> np.ndarray:
    shapes = layout.shapes.values()
    return np.repeat([shape[-1] for shape in shapes], [math.prod(shape[:-1]) for shape in shapes])


def project_rows(layout: StageLayout, gradient: Tensor, signs: Tensor) -> np.ndarray:
    """Return the projections of each row of the flat `gradient`, of the order of its RMS."""
    signs, matrices = signs.to(gradient.device), layout.split(gradient).values()
    products = [
        matrix.view(-1, matrix.shape[-1]) @ signs[: matrix.shape[-1]] for matrix in matrices
    ]
    return normalize_row_products(layout, torch.cat(products))


def normalize_row_products(layout: StageLayout, products: Tensor) -> np.ndarray:
    divisors = np.sqrt(list_row_widths(layout), dtype=np.float32).repeat(PROJECTIONS_PER_ROW)
    return products.cpu().numpy().ravel() / divisors


def derive_projection_key(sample: GradientSample, values: bytes) -> bytes:
    """The key depends on the declared `values`, so they cannot be fitted to their projections."""
    return blake3(sample.indices + values).digest()


@np.errstate(all="ignore")
def project_coordinates(values: np.ndarray, sample: GradientSample, key: bytes) -> np.ndarray:
    """Reduce the sampled coordinates of a gradient to a few values of the order of 1."""
    normalized = np.zeros(len(values) + -len(values) % BUCKET_SIZE, values.dtype)
    np.divide(values, get_sample_units(sample), out=normalized[: len(values)])
    matrix = _draw_multipliers(key, BUCKET_SIZE, PROJECTION_COUNT)
    return (normalized.reshape(-1, BUCKET_SIZE) @ matrix).ravel()


def compute_projection_unit(projections: np.ndarray) -> float:
    """Return the magnitude to which the error of a claim of `projections` is relative."""
    return 1 + math.sqrt(np.square(projections, dtype=np.float64).mean())
