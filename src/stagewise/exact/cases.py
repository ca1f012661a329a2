"""Runs each operation of a back end on seeded ordinary and extreme operands.

Operands are built from the bits of a hash, so they are the same on every platform.
"""

import hashlib
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
import torch

from stagewise.exact.backend import Array, AttentionPlan, Backend

Result = tuple[str, list[np.ndarray | None]]
"""A name, and the bits for each sequence, or None where they are not finite."""

DISTRIBUTIONS = {
    # The range of the largest exponent, and its spread over rows, columns and single values.
    "ordinary": (-1, 1, 1, 1, 4),
    "outliers": (0, 8, 8, 8, 16),
    "saturated": (0, 0, 0, 0, 0),
    "ties": (0, 3, 0, 0, 22),
    "sparse": (-4, 4, 2, 2, 4),
    "small": (-64, -20, 8, 8, 8),
    "subnormal": (-126, -100, 8, 8, 16),
    "large": (16, 48, 4, 4, 8),
    "wide": (0, 24, 60, 30, 90),
    "non-finite": (-1, 1, 1, 1, 4),
}
SATURATED_MANTISSAS = (0, 0x7DFFFF, 0x7E0000, 0x7FFFFF, 0x340000)
NON_FINITE_BITS = (0x7F800000, 0xFF800000, 0x7FC00000, 0xFFFFFFFF, 0x7F7FFFFF, 0x577E0000)


@dataclass(frozen=True, kw_only=True)
class Case:
    """The shapes and values of the operands of every operation."""

    seed: int = 0
    distributions: tuple[str, ...] = ("ordinary",)
    """Each sequence of each operand draws one of these `DISTRIBUTIONS`."""
    sequence_count: int = 2
    token_count: int = 16
    input_size: int = 32
    output_size: int = 48
    head_count: int = 2
    key_value_head_count: int = 1
    head_size: int = 16


class _Operands:
    """Draws the operands of one operation, and reads its results."""

    def __init__(self, backend: Backend, case: Case) -> None:
        self._backend, self._case, self._draw_count = backend, case, 0

    def draw_integers(self, stop: int, *shape: int) -> np.ndarray:
        self._draw_count += 1
        stream = hashlib.shake_128(f"{self._case.seed} {self._draw_count}".encode())
        words = np.frombuffer(stream.digest(4 * math.prod(shape)), "<u4").reshape(shape)
        return words.astype(np.int64) * stop >> 32

    def import_array(self, array: np.ndarray) -> Array:
        return self._backend.import_tensor(torch.from_numpy(array))

    def create_total(self, *shape: int) -> Array:
        return self.import_array(np.zeros(shape, np.float32))

    def draw_ids(self, stop: int) -> Array:
        count = self._case.sequence_count * self._case.token_count
        return self.import_array(self.draw_integers(stop, count))

    def draw_rows(self, width: int) -> Array:
        case = self._case
        parts = [self._draw_values(case.token_count, width) for _ in range(case.sequence_count)]
        return self.import_array(np.concatenate(parts))

    def draw_matrix(self, row_count: int, width: int) -> Array:
        return self.import_array(self._draw_values(row_count, width))

    def read_rows(self, name: str, array: Array, forward: Result | None = None) -> Result:
        """A sequence also counts as not finite if it is so in `forward`."""
        parts = self._read_parts(array, self._case.sequence_count)
        for index, part in enumerate(forward[1] if forward else []):
            if part is None:
                parts[index] = None
        return name, parts

    def read_total(self, name: str, array: Array) -> Result:
        return name, self._read_parts(array, 1)

    def _read_parts(self, array: Array, count: int) -> list[np.ndarray | None]:
        parts = np.split(self._backend.export_tensor(array).cpu().numpy().copy(), count)
        return [part.view(np.uint32) if np.isfinite(part).all() else None for part in parts]

    def _draw_values(self, row_count: int, width: int) -> np.ndarray:
        draw, shape, names = self.draw_integers, (row_count, width), self._case.distributions
        name = names[int(draw(len(names)))]
        low, high, row_spread, column_spread, spread = DISTRIBUTIONS[name]
        exponents = 127 + low + draw(high - low + 1) - draw(spread + 1, *shape)
        exponents -= draw(row_spread + 1, row_count, 1) + draw(column_spread + 1, width)
        bits = draw(1 << 32, *shape) & 0x807FFFFF | exponents.clip(0) << 23
        if name == "saturated":
            mantissas = np.take(SATURATED_MANTISSAS, draw(len(SATURATED_MANTISSAS), row_count, 1))
            bits = bits[0, 0] & 0x80000000 | exponents << 23 | mantissas
        elif name == "ties":
            bits &= 0xFFE00000
        elif name == "sparse":
            bits[(draw(4, *shape) > 0) | (draw(4, row_count, 1) == 0)] &= 0x80000000
        elif name == "non-finite":
            bits[draw(row_count), draw(width)] = NON_FINITE_BITS[int(draw(len(NON_FINITE_BITS)))]
        return bits.astype(np.uint32).view(np.float32)


def _run_embedding(backend: Backend, case: Case, operands: _Operands) -> Iterator[Result]:
    shape, ids = (case.output_size, case.input_size), operands.draw_ids(case.output_size)
    yield operands.read_rows("rows", backend.select_embeddings(operands.draw_matrix(*shape), ids))
    total, gradient = operands.create_total(*shape), operands.draw_rows(case.input_size)
    for token_ids in (ids, operands.draw_ids(min(2, case.output_size))):
        backend.add_embedding_gradient(total, gradient, token_ids, case.sequence_count)
    yield operands.read_total("gradient", total)


def _run_columns(backend: Backend, case: Case, operands: _Operands) -> Iterator[Result]:
    widths = (case.input_size, case.output_size)
    parts = backend.split_columns(operands.draw_rows(sum(widths)), widths)
    yield operands.read_rows("exchanged", backend.concatenate_columns(parts[::-1]))


def _run_linear(backend: Backend, case: Case, operands: _Operands) -> Iterator[Result]:
    matrix = backend.prepare_matrix(operands.draw_matrix(case.output_size, case.input_size))
    inputs, gradient = operands.draw_rows(case.input_size), operands.draw_rows(case.output_size)
    yield (forward := operands.read_rows("forward", backend.run_linear_forward(inputs, matrix)))
    yield operands.read_rows("forward sum", backend.run_linear_forward(inputs, matrix, gradient))
    for name, residual in (("backward", None), ("backward sum", inputs)):
        result = backend.run_linear_backward(gradient, matrix, residual)
        yield operands.read_rows(name, result, forward)


def _run_matrix_gradient(backend: Backend, case: Case, operands: _Operands) -> Iterator[Result]:
    total = operands.create_total(case.output_size, case.input_size)
    inputs, gradient = operands.draw_rows(case.input_size), operands.draw_rows(case.output_size)
    for name in ("first", "second"):
        backend.add_matrix_gradient(total, gradient, inputs, case.sequence_count)
        yield operands.read_total(name, total)


def _run_norm(backend: Backend, case: Case, operands: _Operands) -> Iterator[Result]:
    hidden, gradient, residual = (operands.draw_rows(case.input_size) for _ in range(3))
    gain, epsilon = operands.draw_matrix(1, case.input_size).reshape(-1), 1e-6
    saved: list[Array] = []
    forward = operands.read_rows("forward", backend.run_norm_forward(hidden, gain, epsilon, saved))
    yield forward
    for name, addend in (("backward", None), ("damped backward", residual)):
        result, gain_gradients = backend.run_norm_backward(
            gradient, gain, epsilon, addend, case.sequence_count, saved.copy()
        )
        yield operands.read_rows(name, result, forward)
        yield operands.read_rows(f"{name} gain", gain_gradients, forward)
    if all(part is not None for part in forward[1]):
        total = operands.create_total(case.input_size)
        for _ in range(2):
            backend.add_vector_gradient(total, gain_gradients)
        yield operands.read_total("gain total", total)


def _run_attention(
    backend: Backend, case: Case, operands: _Operands, is_masked: bool = False
) -> Iterator[Result]:
    levels = operands.draw_integers(1 << 25, 2, case.token_count, case.head_size // 2) - (1 << 24)
    levels[0, 0], levels[1, 0] = 1 << 24, 0
    cosines, sines = map(operands.import_array, (levels * 2.0**-24).astype(np.float32))
    plan = AttentionPlan(
        case.token_count, case.head_count, case.key_value_head_count, case.head_size, cosines, sines
    )
    if is_masked:
        shape = (case.sequence_count, case.token_count)
        is_start = operands.draw_integers(case.token_count, *shape) < 2
        starts = np.maximum.accumulate(is_start * np.arange(case.token_count, dtype=np.int32), 1)
        plan = replace(plan, document_starts=operands.import_array(starts))
    width = (case.head_count + 2 * case.key_value_head_count) * case.head_size
    saved: list[Array] = []
    result = backend.run_attention_forward(operands.draw_rows(width), plan, saved)
    yield (forward := operands.read_rows("forward", result))
    gradient = operands.draw_rows(case.head_count * case.head_size)
    result = backend.run_attention_backward(gradient, plan, saved)
    yield operands.read_rows("backward", result, forward)


def _run_swiglu(backend: Backend, case: Case, operands: _Operands) -> Iterator[Result]:
    gate_up, gradient = (operands.draw_rows(count * case.output_size) for count in (2, 1))
    yield (forward := operands.read_rows("forward", backend.run_swiglu_forward(gate_up)))
    yield operands.read_rows("backward", backend.run_swiglu_backward(gradient, gate_up), forward)


def _run_loss(
    backend: Backend, case: Case, operands: _Operands, is_masked: bool = False
) -> Iterator[Result]:
    hidden, labels = operands.draw_rows(8), operands.draw_ids(case.output_size + case.input_size)
    chunks, statistics = [], None
    for first_label, size in ((0, case.output_size), (case.output_size, case.input_size)):
        head = backend.prepare_matrix(operands.draw_matrix(size, 8))
        chunks.append((backend.run_linear_forward(hidden, head), labels, first_label))
        statistics = backend.accumulate_softmax(*chunks[-1], statistics)
    yield (forward := operands.read_rows("losses", backend.compute_losses(statistics)))
    if is_masked:
        labels = labels | -operands.draw_ids(2)
    for index, (logits, _, first_label) in enumerate(chunks):
        chunk = logits, labels, first_label
        gradient = backend.compute_logit_gradient(*chunk, statistics, 1 / case.token_count)
        yield operands.read_rows(f"gradient {index}", gradient, forward)
    for part in backend.split_magnitudes(gradient, 2.0**-10):
        yield operands.read_rows("split gradient", part, forward)


OPERATIONS: dict[str, Callable[[Backend, Case, _Operands], Iterator[Result]]] = {
    "embedding": _run_embedding,
    "columns": _run_columns,
    "linear": _run_linear,
    "matrix_gradient": _run_matrix_gradient,
    "norm": _run_norm,
    "attention": _run_attention,
    "swiglu": _run_swiglu,
    "loss": _run_loss,
    "masked_attention": partial(_run_attention, is_masked=True),
    "masked_loss": partial(_run_loss, is_masked=True),
}


def run_operation(backend: Backend, operation: str, case: Case) -> list[Result]:
    return list(OPERATIONS[operation](backend, case, _Operands(backend, case)))
