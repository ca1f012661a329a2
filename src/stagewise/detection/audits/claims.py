"""Turns what a worker sent into the measurements that an honest repetition must give."""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numba import float64

from stagewise.detection.audits.measurements import PROBE_TYPES, TOKENS_TYPE, HandOffProbe
from stagewise.jit import compile_kernel

TOLERANCE = 2e-4
"""The relative difference up to which two results are equal. See journal/peer-audits.md."""
MIN_UNIT = np.float32(1e-11)
"""Smaller values underflow in the codecs, and vanish beside the optimizer's epsilon."""
MEAN_TOKEN_FRACTION = np.float32(0.1)
"""Attention mixes the rounding errors of all tokens into those with a small norm."""
PROJECTION_RADIUS_FACTOR = np.float32(6)
"""By Hoeffding's inequality, quantization exceeds this radius with a probability below 1e-7."""
SINGLE_VALUE_TOLERANCE_RATIO = 8
"""The largest rounding error among all values of a hand-off is above that of a sample."""

ResultName = Literal["activation", "loss", "input gradient", "weight gradient"]


@dataclass(frozen=True, eq=False)
class Claim:
    """One worker's assertion about the measurements at `indices` of a repetition."""

    worker_id: int
    result_name: ResultName
    indices: np.ndarray
    centers: np.ndarray
    radii: np.ndarray
    """How far quantization may have moved each of `centers`."""
    units: np.ndarray
    """The magnitudes to which `TOLERANCE` is relative."""
    is_violation: bool
    """Whether the statistical checks found one of these results impossible."""

    def compute_deviation(self, measurements: np.ndarray) -> float:
        """Return the largest relative error of the claim, if `measurements` are true. At most 1."""
        errors, units = self._compute_errors(measurements)
        return float((errors / units).max(initial=0))

    def compute_distance(self, first: np.ndarray, second: np.ndarray) -> float:
        """Return the largest difference between repetitions, on the scale of a deviation."""
        differences = first[..., self.indices] - second[self.indices].astype(np.float64)
        return float((np.abs(differences) / self._compute_errors(second)[1]).max())

    def _compute_errors(self, measurements: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return the absolute errors, and units that are at least as large.

        Otherwise a claim of zeros would magnify the rounding errors between its reviewers.
        """
        distances = np.abs(measurements[self.indices].astype(np.float64) - self.centers)
        errors = np.maximum(distances - self.radii, 0)
        rms_error = np.sqrt(np.square(errors).mean())
        return errors, np.maximum(np.maximum(errors, rms_error), self.units)


@np.errstate(all="ignore")
def measure_cells(
    centers: np.ndarray, radii: np.ndarray, seed: int, first_row: int = 0
) -> np.ndarray:
    """Return the centers, radii and units of decoded hand-offs, as [3, batch, measurements].

    A corrupt input can give an honest result any magnitude, including one whose square overflows.
    """
    probe = HandOffProbe(seed, centers.shape, first_row)
    columns = _compute_columns(probe, centers, radii).astype(np.float32)
    if np.isfinite(columns).all():
        return columns
    # A non-finite value becomes an exact claim of the largest float32, which nothing confirms.
    is_finite = np.isfinite(centers) & np.isfinite(radii)
    centers = np.where(is_finite, centers, np.finfo(np.float32).max)
    # An infinite outlier removes the limit on the radii of its whole microbatch.
    radii = np.where(is_finite.all((1, 2), keepdims=True), radii, 0)
    return _compute_columns(probe, centers, radii)


def append_largest_error(columns: np.ndarray) -> np.ndarray:
    """Add to a result of `measure_cells` the claim that `measure_largest_errors` returns zeros."""
    added = np.zeros_like(columns[..., -1:])
    added[2] = columns[2, :, -1:]
    return np.concatenate((columns, added), axis=2)


@compile_kernel(float64[::1](TOKENS_TYPE, TOKENS_TYPE, TOKENS_TYPE))
def measure_largest_errors(
    values: np.ndarray, centers: np.ndarray, radii: np.ndarray
) -> np.ndarray:
    """Compare every one of an auditor's `values` with its cell in the peer's payload.

    Return the largest relative error of each microbatch, times the unit of its RMS, which is about
    twice that RMS. The error is at most 1, also for a cell that is not finite.
    """
    batch_size, token_count, channel_count = values.shape
    result, sizes = np.empty(batch_size), np.empty(token_count)
    for row in range(batch_size):
        for token in range(token_count):
            energy = 0.0
            for channel in range(channel_count):
                energy += np.float64(values[row, token, channel]) ** 2
            sizes[token] = np.sqrt(energy / channel_count)
        floor, largest = MEAN_TOKEN_FRACTION * sizes.mean() + MIN_UNIT, 0.0
        for token, channel in np.ndindex(token_count, channel_count):
            value = np.float64(values[row, token, channel])
            excess = abs(value - centers[row, token, channel]) - radii[row, token, channel]
            if not excess <= 0:
                error = excess / (abs(value) + sizes[token] + floor) / SINGLE_VALUE_TOLERANCE_RATIO
                largest = max(largest, error if error < 1 else 1.0)
        result[row] = largest * 2 * np.sqrt(np.square(sizes).mean())
    return result


def _compute_columns(probe: HandOffProbe, centers: np.ndarray, radii: np.ndarray) -> np.ndarray:
    measured = probe.measure_values(centers)
    return _bound_measurements(measured, centers, radii, probe.channels, probe.multipliers)


@compile_kernel(
    float64[:, :, ::1](float64[:, ::1], TOKENS_TYPE, TOKENS_TYPE, *PROBE_TYPES),
    fastmath={"reassoc"},
)
def _bound_measurements(
    measured: np.ndarray,
    centers: np.ndarray,
    radii: np.ndarray,
    channels: np.ndarray,
    multipliers: np.ndarray,
) -> np.ndarray:
    """Token losses have one channel, and their unit is at least one nat."""
    batch_size, token_count, channel_count = centers.shape
    columns, sizes = np.empty((3, *measured.shape)), np.empty(token_count)
    stride = channels.shape[2] + 1
    for row in range(batch_size):
        radius_energy = 0.0
        for token in range(token_count):
            energy = squared_radius = 0.0
            for channel in range(channel_count):
                center = np.float64(centers[row, token, channel])
                radius = np.float64(radii[row, token, channel])
                energy += center * center
                radius_energy += radius * radius
                squared_radius += (radius * multipliers[channel]) ** 2
            sizes[token] = np.sqrt(energy / channel_count)
            start = token * stride
            for sample in range(stride - 1):
                columns[1, row, start + sample] = radii[row, token, channels[row, token, sample]]
            columns[1, row, start + stride - 1] = PROJECTION_RADIUS_FACTOR * np.sqrt(squared_radius)
        columns[1, row, -1] = np.sqrt(radius_energy / radii[row].size)
        floor = MEAN_TOKEN_FRACTION * sizes.mean() if channel_count > 1 else 1.0
        for index in range(measured.shape[1]):
            columns[0, row, index] = value = measured[row, index]
            columns[2, row, index] = abs(value) + floor + MIN_UNIT
        for token, sample in np.ndindex(token_count, stride):
            columns[2, row, token * stride + sample] += sizes[token]
        columns[2, row, -1] += measured[row, -1]
    return columns
