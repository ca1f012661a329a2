"""The exact values that a worker declares for its upload, and their comparison with the payload."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from torch import Tensor

from stagewise.codecs.gradient import GradientCodec
from stagewise.codecs.gradient_cells import BlockCells, compute_excess
from stagewise.codecs.rotation import BlockRotation
from stagewise.detection.audits.claims import TOLERANCE, Claim
from stagewise.detection.audits.measurements import (
    PROJECTIONS_PER_ROW,
    create_row_signs,
    get_sample_indices,
    get_sample_units,
    project_rows,
)
from stagewise.detection.audits.sampling import (
    UploadSample,
    append_peaks,
    bound_magnitudes,
    compute_row_weights,
    count_whole_blocks,
    extend_sample,
    list_peak_blocks,
    list_sampled_blocks,
    measure_upload,
)
from stagewise.model.layout import StageLayout
from stagewise.protocol.parts import Buffer
from stagewise.protocol.worker import GradientSample

PAYLOAD_CLAIM_UNIT = 2.0
"""In units of the sample. A claim on projections has the unit 1 plus their RMS, which is near 1."""


class InconsistentUploadError(Exception):
    """The worker's own messages contradict each other, so no peer is needed to blame it."""


class Declaration(NamedTuple):
    sample: GradientSample
    """The challenge, with the whole blocks and the peaks appended."""
    values: np.ndarray
    peak_columns: np.ndarray


@dataclass(frozen=True, eq=False, kw_only=True)
class PayloadClaim(Claim):
    """Asserts that the payload encodes the values that a repetition of the whole share returns."""

    blocks: BlockCells | None
    sample_units: np.ndarray

    @np.errstate(all="ignore")
    def compute_deviation(self, measurements: np.ndarray) -> float:
        deviation = super().compute_deviation(measurements)
        if self.blocks is None:
            return deviation
        units = self.sample_units.astype(np.float64)
        errors = self.blocks.compute_errors(measurements[self.indices[: len(units)]] * units)
        block_units = PAYLOAD_CLAIM_UNIT * units[self.blocks.positions[:, 0]]
        return max(deviation, min(1, (np.array([*errors.values()]) / block_units).max(initial=0)))


def declare_values(
    layout: StageLayout,
    codec: GradientCodec,
    gradient: Tensor,
    payload: Buffer,
    challenge: GradientSample,
) -> Declaration:
    """Return the answer to `challenge` of a worker that has uploaded `gradient` as `payload`."""
    size, block_rms = codec.block_size, codec.measure_blocks(payload)
    rotation = BlockRotation(size, challenge.codec_seed, gradient.device)
    singles = rotation.sample_coordinates(gradient, get_sample_indices(challenge))
    rows = project_rows(layout, gradient, create_row_signs(layout, challenge))
    row_weights = compute_row_weights(layout, measure_upload(layout, challenge, block_rms), rows)
    sample = extend_sample(challenge, singles, block_rms, size, row_weights)
    blocks = list_peak_blocks(sample, count_whole_blocks(challenge, len(block_rms), size), size)
    columns = rotation.find_peaks(gradient, blocks)[1]
    sample = append_peaks(sample, blocks, columns, block_rms, size)
    added = rotation.sample_coordinates(gradient, get_sample_indices(sample)[len(singles) :])
    return Declaration(sample, np.concatenate((singles, added, rows), dtype="<f4"), columns)


@np.errstate(all="ignore")
def arrange_values(
    sample: GradientSample, block_size: int, values: np.ndarray, peaks: np.ndarray
) -> np.ndarray:
    """Return the coordinates, and the magnitudes of peaks and rows, in the units of `sample`.

    `values` are the coordinates and the row projections. `peaks` has one for each sampled block.
    """
    coordinates, rows = np.split(values, [len(sample.unit_exponents)])
    return np.concatenate((coordinates, peaks, np.abs(rows))) / _arrange_units(sample, block_size)


def _arrange_units(sample: GradientSample, block_size: int) -> np.ndarray:
    units, row_units = np.split(get_sample_units(sample), [len(sample.unit_exponents)])
    positions = np.unique(get_sample_indices(sample) // block_size, return_index=True)[1]
    return np.concatenate((units, units[positions], row_units))


@dataclass(frozen=True, eq=False)
class SampledUpload:
    """A payload and its challenge. Methods block, and are safe in any thread."""

    layout: StageLayout
    codec: GradientCodec
    payload: Buffer
    sample: UploadSample
    prefix_block_count: int | None = None

    @np.errstate(all="ignore")
    def check_declaration(self, values: np.ndarray, peak_columns: np.ndarray) -> GradientSample:
        """Return the sample of the declared `values`, or raise `InconsistentUploadError`."""
        if not np.isfinite(values).all():
            raise InconsistentUploadError("the declared values of the upload are not finite")
        size, extended = self.codec.block_size, self._extend_sample(values)
        blocks = list_peak_blocks(extended, self._count_whole_blocks(extended), size)
        sample = append_peaks(extended, blocks, peak_columns, self.sample.block_rms, size)
        count, tolerances = len(extended.unit_exponents), TOLERANCE * get_sample_units(sample)
        bounds, magnitudes = bound_magnitudes(self.sample, blocks, size), np.abs(values[count:])
        if (is_outside := compute_excess(magnitudes, bounds) > 0).any():
            relation = "larger" if (magnitudes < bounds[0])[is_outside.argmax()] else "smaller"
            raise InconsistentUploadError(f"the upload is far {relation} than its declared values")
        mismatch = self.codec.find_mismatch(
            self.payload,
            sample.codec_seed,
            get_sample_indices(extended),
            values[:count],
            tolerances[:count],
            self._count_whole_blocks(extended),
            self.prefix_block_count,
        )
        if mismatch is not None:
            detail = f"the upload differs from its declared values: {mismatch}"
            raise InconsistentUploadError(detail)
        return sample

    def create_payload_claim(
        self, worker_id: int, measurements: np.ndarray | None
    ) -> tuple[GradientSample, PayloadClaim]:
        """Return a sample, and the claim about the result of `arrange_values` for it.

        With a peer's `measurements` of the sample without whole blocks, it has the whole blocks
        that a true declaration would have had.
        """
        size, sample = self.codec.block_size, self.sample.coordinates
        if measurements is not None:
            sample = self._extend_sample(measurements * _arrange_units(sample, size).astype(float))
        cells = self.codec.decode_cells(
            self.payload,
            sample.codec_seed,
            get_sample_indices(sample),
            self._count_whole_blocks(sample),
            self.prefix_block_count,
        )
        magnitudes = bound_magnitudes(self.sample, list_sampled_blocks(sample, size), size)
        units = _arrange_units(sample, size)
        lower, upper = np.hstack((cells.bounds, magnitudes)) / units
        return sample, PayloadClaim(
            worker_id,
            "weight gradient",
            np.arange(len(units)),
            (lower + upper) / 2,
            (upper - lower) / 2,
            np.full(len(units), PAYLOAD_CLAIM_UNIT),
            is_violation=False,
            blocks=cells.blocks,
            sample_units=units[: len(sample.unit_exponents)],
        )

    def _extend_sample(self, values: np.ndarray) -> GradientSample:
        """`values` begin with the single coordinates, and end with the row projections."""
        sample, size = self.sample.coordinates, self.codec.block_size
        projections = values[-PROJECTIONS_PER_ROW * self.layout.row_count :]
        row_weights = compute_row_weights(self.layout, self.sample, projections)
        singles = values[: len(sample.unit_exponents)]
        return extend_sample(sample, singles, self.sample.block_rms, size, row_weights)

    def _count_whole_blocks(self, extended: GradientSample) -> int:
        added_count = len(extended.unit_exponents) - len(self.sample.coordinates.unit_exponents)
        return added_count // self.codec.block_size
