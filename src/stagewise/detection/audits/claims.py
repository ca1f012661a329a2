"""Turns what a worker sent into the measurements that an honest repetition must give."""

from dataclasses import dataclass
from typing import Literal

import numpy as np

from stagewise.detection.audits.measurements import HandOffProbe

TOLERANCE = 2e-4
"""The relative difference up to which two results are equal. See journal/peer-audits.md."""
MIN_UNIT = np.float32(1e-11)
"""Smaller values underflow in the codecs, and vanish beside the optimizer's epsilon."""
MEAN_TOKEN_FRACTION = np.float32(0.1)
"""Attention mixes the rounding errors of all tokens into those with a small norm."""
PROJECTION_RADIUS_FACTOR = np.float32(6)
"""By Hoeffding's inequality, quantization exceeds this radius with a probability below 1e-7."""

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

    @np.errstate(over="ignore")
    def compute_deviation(self, measurements: np.ndarray) -> float:
        distances = np.abs(measurements[self.indices] - self.centers) - self.radii
        return float((distances / self.units).max(initial=0))

    @np.errstate(over="ignore")
    def compute_distance(self, first: np.ndarray, second: np.ndarray) -> float:
        """Return the largest difference between repetitions, on the scale of a deviation."""
        differences = first[..., self.indices] - second[self.indices]
        return float((np.abs(differences) / self.units).max())


@np.errstate(all="ignore")
def measure_cells(
    centers: np.ndarray, radii: np.ndarray, seed: int, first_row: int = 0
) -> np.ndarray:
    """Return the centers, radii and units of decoded hand-offs, as [3, batch, measurements].

    A corrupt input can give an honest result any magnitude, including one whose square overflows.
    """
    probe = HandOffProbe(seed, centers.shape, first_row)
    columns = _compute_columns(probe, centers, radii)
    if np.isfinite(columns).all():
        return columns
    limit = np.finfo(np.float32).max
    centers, radii = (item.clip(-limit, limit).astype(np.float64) for item in (centers, radii))
    columns = _compute_columns(probe, centers, radii)
    # A NaN must not widen a claim, so it becomes a claim of zero that nothing confirms.
    return np.where(np.isfinite(columns).all(0), columns, MIN_UNIT)


def _compute_columns(probe: HandOffProbe, centers: np.ndarray, radii: np.ndarray) -> np.ndarray:
    """Token losses have one channel, and their unit is at least one nat."""
    channel_count = centers.shape[2]
    measured = probe.measure_values(centers)
    projection_radii = PROJECTION_RADIUS_FACTOR * np.sqrt(np.square(radii) @ probe.multipliers**2)
    sizes = np.sqrt(np.vecdot(centers, centers) / channel_count)[..., None]
    floors = MEAN_TOKEN_FRACTION * sizes.mean(1, keepdims=True) if channel_count > 1 else 1
    columns = (
        measured,
        np.concatenate((probe.sample_channels(radii), projection_radii), 2),
        np.abs(measured) + sizes + floors + MIN_UNIT,
    )
    return np.stack(columns).reshape(3, len(centers), -1)
