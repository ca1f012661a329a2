"""The encoding of a worker's weight gradient. All codecs are stateless and unbiased.

An integer payload is the scales of `codecs.scales`, its steps unless a code has one bit, and the
packed codes of `codecs.quantizer`. A `bfloat16` payload holds the rotated coordinates, and a
`float32` payload the gradient itself.

Every payload can be checked against the exact gradient, or a sample of it. Coordinate
`block * block_size + j` is element `j` of a block in the basis of `BlockRotation`, in which a
change to one value spreads over its block.
"""

import math
from collections.abc import Iterator

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.blocks import (
    CHUNK_BLOCK_COUNT,
    GROUP_SIZE,
    BlockPacking,
    select_block_size,
    unpack_codes,
)
from stagewise.codecs.errors import check_payload_size
from stagewise.codecs.floats import (
    FLOAT_RELATIVE_ERRORS,
    FLOAT_TYPES,
    compute_bfloat16_radii,
    decode_floats,
    encode_floats,
    view_bytes,
)
from stagewise.codecs.gradient_cells import (
    ROUNDING_FACTORS,
    BlockCells,
    BlockSums,
    GradientCells,
    bound_block_rms,
    bound_levels,
    bound_scale_per_step,
    compare_codes,
    compute_excess,
)
from stagewise.codecs.gradient_decoder import (
    GradientDecoder,
    create_float_decoder,
    create_integer_decoder,
)
from stagewise.codecs.quantizer import (
    GAUSSIAN_STEPS,
    MAX_SUBSAMPLED_SCALE_RATIO,
    MIN_BLOCK_NORM,
    quantize_blocks,
)
from stagewise.codecs.rotation import BlockRotation
from stagewise.codecs.scales import (
    MAX_SCALE,
    ScaleCodec,
    compute_underflow_limit,
    decode_steps,
    encode_steps,
)
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import map_index_ranges
from stagewise.protocol.parts import Buffer

INTEGER_CODECS = ("int0.5", "int1", "int2", "int4", "int8")
"""In order of size. The number is the bits for each value, without the scales."""
RELATIVE_ERRORS = {"int0.5": 1.46, "int1": 0.755, "int2": 0.366, "int4": 0.106, "int8": 0.0092}
MAX_BLOCK_SIZE = 128
MIN_SUBSAMPLED_BLOCK_SIZE = 16
"""With fewer than 8 codes, a block's scale has such a heavy tail that audits would refute it."""
MAX_RMS_RATIO = 2.5
"""For any values, the result of `measure_blocks` is at most this many times the block's largest
coordinate, and at least the block's RMS divided by it."""
UNDERFLOW_RMS_FRACTION = 2.0**-28
"""Only a block with less than this fraction of the largest block's RMS can decode to zeros."""


class GradientCodec:
    """Encodes the flat gradient of one stage. Instances are immutable and thread-safe.

    `relative_error` is the expected RMS of the noise divided by the RMS of the signal, in every
    block. Uploads with different seeds have independent noise. A payload constrains the first
    `code_count` rotated coordinates of each of `block_count` blocks of `block_size` values.
    """

    def __init__(
        self, layout: StageLayout, name: str, max_scale_ratio: float = MAX_SUBSAMPLED_SCALE_RATIO
    ) -> None:
        self.name = name
        self._max_scale_ratio = max_scale_ratio
        self.block_size = select_block_size(layout.model.hidden_size, MAX_BLOCK_SIZE)
        self.block_count = layout.parameter_count // self.block_size
        if name in FLOAT_TYPES:
            self.code_count = self.block_size
            self.relative_error = FLOAT_RELATIVE_ERRORS[name]
            self.payload_size = layout.parameter_count * FLOAT_TYPES[name].itemsize
            return
        if name not in INTEGER_CODECS:
            raise ValueError(f"unknown gradient codec {name!r}")
        if name == "int0.5" and self.block_size < MIN_SUBSAMPLED_BLOCK_SIZE:
            name = "int1"
        bit_count = float(name.removeprefix("int"))
        self.code_count = math.ceil(self.block_size * min(bit_count, 1))
        self._packing = BlockPacking(self.block_count, self.code_count, math.ceil(bit_count))
        self._scales = ScaleCodec(self.block_count, code_size=1 if bit_count <= 2 else 2)
        self._has_steps = bit_count > 1
        self._codes_offset = self._scales.payload_size + self.block_count * self._has_steps
        self.relative_error = RELATIVE_ERRORS[name]
        self.payload_size = self._codes_offset + self._packing.packed_size

    def encode(self, flat: Tensor, seed: int) -> bytes:
        """Encode a float32 gradient on its own device. The decoder needs the same `seed`."""
        if self.name == "float32":
            return encode_floats(flat, self.name)
        rotation = BlockRotation(self.block_size, seed, flat.device)
        if self.name == "bfloat16":
            return b"".join(view_bytes(chunk.bfloat16()) for chunk in rotation.rotate_chunks(flat))
        packed, scales, steps = quantize_blocks(
            flat, self._packing, rotation, self._max_scale_ratio
        )
        step_codes = encode_steps(steps) if self._has_steps else b""
        return b"".join([self._scales.encode(scales, seed), step_codes, packed.data])

    def create_decoder(self, payload: Buffer, seed: int) -> GradientDecoder:
        """Accept any payload of `payload_size` bytes. The values can be non-finite."""
        data = self._view_payload(payload)
        if self.name == "bfloat16":
            values = decode_floats(data, self.name)
            BlockRotation(self.block_size, seed, values.device).invert_in_place(values)
            data = view_bytes(values)
        if self.name in FLOAT_TYPES:
            return create_float_decoder(data)
        packed, scales = data[self._codes_offset :], self._decode_scales(data)
        return create_integer_decoder(packed, scales, self._packing, self.block_size, seed)

    def decode(self, payload: Buffer, seed: int) -> Tensor:
        """Decode a whole payload."""
        decoder = self.create_decoder(payload, seed)
        output = allocate_floats(self.block_count * self.block_size)
        values = output.numpy()
        map_index_ranges(
            lambda start, stop: decoder.decode_range(start, values[start:stop]),
            len(values),
            alignment=self.block_size,
        )
        return output

    def measure_blocks(self, payload: Buffer) -> np.ndarray:
        """Return float32 [block_count]: an estimate of the RMS of each block's exact values.

        It is 0 for a block that decodes to zeros, and non-finite for one that can decode to
        non-finite values.
        """
        data = self._view_payload(payload)
        if self.name in FLOAT_TYPES:
            blocks = decode_floats(data, self.name).view(-1, self.block_size)
            chunks = blocks.split(CHUNK_BLOCK_COUNT)
            rms = torch.cat([chunk.double().square_().mean(1) for chunk in chunks]).sqrt_()
            return rms.masked_fill_(rms > MAX_SCALE, math.inf).float().numpy()
        bit_count = self._packing.bit_count
        gain = (1 + RELATIVE_ERRORS[f"int{bit_count}"] ** 2) * self.block_size / self.code_count
        scale_per_rms = GAUSSIAN_STEPS[bit_count] / 2 * gain
        return self._decode_scales(data) / np.float32(scale_per_rms)

    def sample_coordinates(self, flat: Tensor, seed: int, indices: np.ndarray) -> np.ndarray:
        """Return the float32 rotated coordinates `indices` of `flat`, a tensor on any device."""
        return BlockRotation(self.block_size, seed, flat.device).sample_coordinates(flat, indices)

    def compute_prefix_size(self, block_count: int) -> int:
        """Return how many bytes of a payload hold all scales, and the codes of the first blocks."""
        if self.name in FLOAT_TYPES:
            return self.payload_size
        group_count = -(-block_count * self.code_count // GROUP_SIZE)
        return self._codes_offset + group_count * GROUP_SIZE * self._packing.bit_count // 8

    def has_impossible_scale(self, payload: Buffer) -> bool:
        """Return whether any block has a scale and a step that no values are encoded as."""
        if self.name in FLOAT_TYPES or not self._has_steps:
            return False
        data = self._view_payload(payload)
        scales = self._decode_scales(data)
        lowest, highest = bound_scale_per_step(self._packing.bit_count, self.block_size)
        with np.errstate(all="ignore"):
            ratios = scales / self._decode_steps(data, scales)
        return not ((scales == 0) | (lowest <= ratios) & (ratios <= highest)).all()

    @np.errstate(all="ignore")
    def decode_cells(
        self,
        payload: Buffer,
        seed: int,
        indices: np.ndarray,
        whole_block_count: int,
        prefix_block_count: int | None = None,
    ) -> GradientCells:
        """Return the exact values that `payload` allows at the coordinates `indices`.

        The last `whole_block_count * block_size` of `indices` are whole blocks, whose scales and
        steps are constrained too. Only the first `code_count` coordinates of a block have a code.
        With `prefix_block_count`, the bytes after `compute_prefix_size` are ignored.
        """
        data, indices = self._view_payload(payload), indices.astype(np.int64, copy=False)
        if self.name not in FLOAT_TYPES:
            block_count = prefix_block_count or self.block_count
            return self._decode_integer_cells(data, seed, indices, whole_block_count, block_count)
        stored = decode_floats(data, self.name)
        if self.name == "float32":
            centers = self.sample_coordinates(stored, seed, indices)
            return GradientCells(np.array([centers, centers], np.float64), None)
        centers = stored.numpy()[indices]
        return GradientCells(centers + [[-1], [1]] * compute_bfloat16_radii(centers), None)

    @np.errstate(all="ignore")
    def find_mismatch(
        self,
        payload: Buffer,
        seed: int,
        indices: np.ndarray,
        values: np.ndarray,
        tolerances: np.ndarray,
        whole_block_count: int,
        prefix_block_count: int | None = None,
    ) -> str | None:
        """Return why `payload` encodes no gradient within `tolerances` of `values`, or None.

        See `decode_cells` for the other arguments.
        """
        cells = self.decode_cells(payload, seed, indices, whole_block_count, prefix_block_count)
        field = "value" if self.name in FLOAT_TYPES else "code"
        mismatches = {field: indices[~(compute_excess(values, cells.bounds) <= tolerances)]}
        if cells.blocks is not None:
            starts = cells.blocks.positions[:, 0]
            for field, errors in cells.blocks.compute_errors(values).items():
                mismatches[field] = indices[starts[~(errors <= tolerances[starts])]]
        for field, coordinates in mismatches.items():
            if len(coordinates):
                return (
                    f"the {self.name} payload's {field} at coordinate {coordinates[0]} does not "
                    f"encode the claimed values (sampled {field}s that differ: {len(coordinates)})"
                )
        return None

    @np.errstate(all="ignore")
    def compare_blocks(self, payload: Buffer, seed: int, flat: Tensor) -> np.ndarray:
        """Compare every field of a finite `payload` with the gradient `flat`, on any device.

        Return [2, block_count]: how far some coordinate of each block must move for `payload` to
        encode it, and the block's RMS. The duration does not depend on the values.
        """
        data, rotation = (
            self._view_payload(payload),
            BlockRotation(self.block_size, seed, flat.device),
        )
        if self.name in FLOAT_TYPES:
            return np.hstack(list(self._compare_float_chunks(data, flat, rotation)))
        return np.hstack(
            list(self._compare_integer_chunks(data, seed, rotation.rotate_chunks(flat)))
        )

    def _compare_float_chunks(
        self, data: memoryview, flat: Tensor, rotation: BlockRotation
    ) -> Iterator[np.ndarray]:
        is_exact, stop = self.name == "float32", 0
        unrotated = flat.view(-1, self.block_size).split(CHUNK_BLOCK_COUNT)
        for chunk in unrotated if is_exact else rotation.rotate_chunks(flat):
            values = chunk.cpu().numpy().astype(np.float64)
            start, stop = stop, stop + values.size * FLOAT_TYPES[self.name].itemsize
            centers = decode_floats(data[start:stop], self.name).numpy().reshape(values.shape)
            if is_exact:  # That is the RMS of the rotated differences too.
                errors = np.sqrt(np.square(values - centers).mean(1))
            else:
                errors = (np.abs(values - centers) - compute_bfloat16_radii(centers)).max(1)
            yield np.array([errors, np.sqrt(np.square(values).mean(1))])

    def _compare_integer_chunks(
        self, data: memoryview, seed: int, chunks: Iterator[Tensor]
    ) -> Iterator[np.ndarray]:
        size, code_count, bit_count = self.block_size, self.code_count, self._packing.bit_count
        scales, stated_rms, stop = self._decode_scales(data), self.measure_blocks(data), 0
        steps = self._decode_steps(data, scales)
        packed = np.frombuffer(data[self._codes_offset :].toreadonly(), np.uint8)
        max_underflow_norm = self._bound_norms(compute_underflow_limit(scales))
        for chunk in chunks:
            start, stop = stop, stop + len(chunk)
            rows = slice(start, stop)
            buffer = np.empty(len(chunk) * code_count + 2 * GROUP_SIZE, np.uint8)
            codes = unpack_codes(packed, start * code_count, stop * code_count, bit_count, buffer)
            code_errors, *columns = compare_codes(
                chunk.cpu().contiguous().numpy(),
                codes.reshape(-1, code_count),
                steps[rows],
                bit_count,
            )
            sums = BlockSums(*columns)
            field_errors = sums.compute_errors(
                size,
                code_count,
                self._scales.bound_scales(scales[rows], np.arange(start, stop), seed)
                * ROUNDING_FACTORS,
                bound_block_rms(steps[rows], bit_count) if self._has_steps else None,
            )
            # The error of a scale is at most the block's own size, however large the scale is.
            size_errors = stated_rms[rows] / MAX_RMS_RATIO - sums.peaks
            errors = np.max([code_errors, size_errors, *field_errors.values()], 0)
            errors = np.where(scales[rows] == 0, sums.peaks - max_underflow_norm, errors)
            yield np.array([errors, np.sqrt(sums.energies / size)])

    def _bound_norms(self, scales: np.ndarray | float) -> np.ndarray | float:
        """By the Cauchy-Schwarz inequality, a norm is at most the scale times the levels' norm."""
        max_level = 2**self._packing.bit_count - 1
        return scales * max_level * math.sqrt(self.code_count) + MIN_BLOCK_NORM

    def _decode_integer_cells(
        self,
        data: memoryview,
        seed: int,
        indices: np.ndarray,
        whole_block_count: int,
        prefix_block_count: int,
    ) -> GradientCells:
        size, scales, bit_count = (
            self.block_size,
            self._decode_scales(data),
            self._packing.bit_count,
        )
        steps, packed = self._decode_steps(data, scales), np.frombuffer(data, np.uint8)
        blocks, columns = np.divmod(indices, size)
        has_code = (columns < self.code_count) & (blocks < prefix_block_count)
        code_indices = blocks * self.code_count + columns * has_code
        levels = self._packing.gather_levels(packed[self._codes_offset :], code_indices)
        has_code &= scales[blocks] != 0
        scale_bounds = self._scales.bound_scales(scales[blocks], blocks, seed) * ROUNDING_FACTORS
        max_scales = np.where(scales[blocks] == 0, compute_underflow_limit(scales), scale_bounds[1])
        max_norms = self._bound_norms(max_scales)
        bounds = bound_levels(levels, steps[blocks], bit_count)
        bounds = np.where(has_code, bounds, [[-math.inf], [math.inf]]).clip(-max_norms, max_norms)

        positions = np.arange(len(indices) - whole_block_count * size, len(indices))
        positions = positions.reshape(-1, size)[has_code[positions[::size]]]
        starts = positions[:, 0]
        rms_bounds = bound_block_rms(steps[blocks[starts]], bit_count) if self._has_steps else None
        levels = levels[positions[:, : self.code_count]]
        return GradientCells(
            bounds, BlockCells(positions, levels, scale_bounds[:, starts], rms_bounds)
        )

    def _decode_steps(self, data: memoryview, scales: np.ndarray) -> np.ndarray:
        """The two cells of a one-bit code do not depend on the step."""
        step_codes = data[self._scales.payload_size : self._codes_offset]
        return decode_steps(step_codes, scales) if self._has_steps else scales

    def _view_payload(self, payload: Buffer) -> memoryview:
        check_payload_size(f"the {self.name} gradient", len(payload), self.payload_size)
        return memoryview(payload)

    def _decode_scales(self, data: memoryview) -> np.ndarray:
        return self._scales.decode(data[: self._scales.payload_size])
