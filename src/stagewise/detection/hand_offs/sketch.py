"""Turns a task into pairs of narrow tensors: what the verifier knows, and what the worker sent.

A residual stage returns its input plus an update, in both directions, so the input is a reference
for the output. The end stages have no such input in one direction. There the reference comes from
a table lookup: the token's embedding at the first stage, and the label's row of the head at the
last. No layer is evaluated.
"""

import functools
import math

import blake3
import msgspec
import numpy as np
import torch
from numba import float32, intp, types, uint16
from torch import Tensor

from stagewise.codecs.hand_off import decode_hand_offs
from stagewise.codecs.hand_off_kernels import Encoded, EncodedHandOffs, decode_tile
from stagewise.detection.hand_offs.linear_algebra import VECTOR_MATH, sum_squares
from stagewise.detection.hand_offs.projection import (
    FLOAT_TILE_TOKEN_COUNT,
    WIDTH,
    Projection,
    orthonormalize_bytes,
    project_floats,
    project_tokens,
)
from stagewise.jit import compile_kernel
from stagewise.model.layout import StageLayout
from stagewise.model.parameters import EMBEDDING_NAME, FINAL_NORM_NAME, HEAD_NAME
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.vectors import LANE_COUNT, load_vector, store_vector

MIN_BFLOAT16_TABLE_BYTES = 256 << 20
"""Each open attempt has a copy. The rounding error is a quarter of an `int8` hand-off's."""
_NO_PANELS = np.empty((0, 0, 0), np.float32)


@functools.lru_cache(maxsize=16)
def create_projection(layout: StageLayout, secret: bytes) -> Projection | None:
    """Return the stage's secret [hidden, WIDTH] matrix, or None for a narrow model."""
    hidden_size = layout.model.hidden_size
    if hidden_size <= WIDTH:
        return None
    stream = blake3.blake3(b"hand-off projection %d " % layout.stage_index + secret)
    entries = np.frombuffer(stream.digest(hidden_size * WIDTH), np.uint8)
    return orthonormalize_bytes(entries.reshape(hidden_size, WIDTH))


def _copy_table(weights: Tensor) -> np.ndarray:
    """A view would keep the whole replica in memory for as long as the attempt is open."""
    if weights.nbytes < MIN_BFLOAT16_TABLE_BYTES:
        return allocate_floats(weights.numel()).view_as(weights).copy_(weights).numpy()
    rounded = allocate_floats(weights.numel(), torch.bfloat16).view_as(weights).copy_(weights)
    return rounded.view(torch.uint16).numpy()


def _gather_rows(table: np.ndarray, indices: np.ndarray) -> np.ndarray:
    """Return float32 rows of a result of `_copy_table`."""
    if table.dtype == np.float32:
        return table[indices]
    return np.left_shift(table[indices], 16, dtype=np.uint32).view(np.float32)


@compile_kernel(
    *(
        types.void(
            *(Encoded, intp[:, ::1], table_type[:, ::1], float32[::1], float32[::1]),
            *[float32[:, :, ::1]] * 3,
        )
        for table_type in (float32, uint16)
    ),
    fastmath=VECTOR_MATH,
)
def _measure_label_rows(
    inputs: EncodedHandOffs,
    labels: np.ndarray,
    head: np.ndarray,
    mean_row: np.ndarray,
    gains: np.ndarray,
    panels: np.ndarray,
    products: np.ndarray,
    sketches: np.ndarray,
) -> None:
    """A label's row is that of `head`, minus `mean_row`, times `gains`.

    `products` gets each input's product with itself and with that row. `sketches` must be zeros,
    and gets the rows' projection, or without `panels` the rows.
    """
    hidden_size = inputs.hidden_size
    input_tile = np.empty((FLOAT_TILE_TOKEN_COUNT, hidden_size), np.float32)
    row_tile = np.empty_like(input_tile)
    for index in range(len(labels)):
        for start in range(0, inputs.token_count, len(input_tile)):
            output = sketches[index, start : start + len(input_tile)]
            rows = row_tile[: len(output)] if len(panels) else output
            decode_tile(inputs, index, start, input_tile[: len(output)])
            for token in range(len(output)):
                label, row, value = labels[index, start + token], rows[token], input_tile[token]
                for column in range(0, hidden_size, LANE_COUNT):
                    vector = load_vector(head, label, column, hidden_size - column)
                    store_vector(rows, token, column, hidden_size - column, vector)
                product = np.float32(0)
                for column in range(hidden_size):
                    row[column] = (row[column] - mean_row[column]) * gains[column]
                    product += value[column] * row[column]
                products[0, index, start + token] = sum_squares(value)
                products[1, index, start + token] = product
            if len(panels):
                project_floats(rows, panels, output)


class Tables(msgspec.Struct, array_like=True):
    """What the sketches need of the weights. A table that the stage lacks is empty."""

    embedding: np.ndarray
    head: np.ndarray
    mean_head_row: np.ndarray
    final_gain: np.ndarray
    max_loss: float


def _copy_tables(layout: StageLayout, replica: Tensor) -> Tables:
    empty, model = np.empty(0, np.float32), layout.model
    tables = Tables(empty, empty, empty, empty, math.inf)
    tensors = layout.split(replica.detach()) if layout.is_first or layout.is_last else {}
    if layout.is_first:
        tables.embedding = _copy_table(tensors[EMBEDDING_NAME])
    if layout.is_last:
        tables.head, head = _copy_table(tensors[HEAD_NAME]), tensors[HEAD_NAME].numpy()
        tables.mean_head_row = head.mean(0)
        tables.final_gain = tensors[FINAL_NORM_NAME].numpy().copy()
        # The final norm bounds the hidden state, and so every logit.
        row_norm = np.sqrt(np.vecdot(head, head).max())
        max_logit = float(row_norm * np.abs(tables.final_gain).max()) * math.sqrt(model.hidden_size)
        tables.max_loss = 2 * max_logit + math.log(model.vocabulary_size)
    return tables


class Sketcher:
    """Computes the sketches of one attempt. Instances are immutable."""

    def __init__(
        self, layout: StageLayout, replica: Tensor | Tables, projection: Projection | None
    ) -> None:
        self._model = layout.model
        self._projection = projection
        self.tables = replica if isinstance(replica, Tables) else _copy_tables(layout, replica)
        self.max_loss = self.tables.max_loss

    def project_rows(self, hand_offs: EncodedHandOffs) -> np.ndarray:
        """Return [batch, tokens, sketch]. Non-finite tokens stay so."""
        if self._projection is None:
            return decode_hand_offs(hand_offs)
        return project_tokens(hand_offs, self._projection)

    def get_embeddings(self, token_ids: np.ndarray) -> np.ndarray:
        return _gather_rows(self.tables.embedding, token_ids)

    def compute_channel_logits(self, channel: int) -> np.ndarray:
        """Return the float64 logits of a large hidden state that is zero except in `channel`."""
        [column] = _gather_rows(self.tables.head.T, np.array([channel])).astype(np.float64)
        logits: np.ndarray = (
            column * self.tables.final_gain[channel] * math.sqrt(self._model.hidden_size)
        )
        return logits

    def compute_label_references(
        self, inputs: EncodedHandOffs, input_sketches: np.ndarray, labels: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the alignment [batch, tokens] of each input with its label's row of the head.

        Also return the sketch of the gradient of the negated mean alignment. The loss falls as the
        alignment rises, and the input gradient is near that sketch times `1 - exp(-loss)`.
        """
        token_count, hidden_size, tables = inputs.token_count, inputs.hidden_size, self.tables
        if labels.shape != (shape := (len(inputs.payloads), token_count)):
            raise ValueError(f"labels have shape {labels.shape}, expected {shape}")
        if labels.min() < 0 or labels.max() >= len(tables.head):  # The kernel checks no bounds.
            raise ValueError(f"a label is outside the vocabulary of {len(tables.head)} tokens")
        products = np.empty((2, *shape), np.float32)
        label_sketches = np.zeros(input_sketches.shape, np.float32)
        _measure_label_rows(
            inputs,
            np.ascontiguousarray(labels, np.intp),
            tables.head,
            tables.mean_head_row,
            tables.final_gain,
            _NO_PANELS if self._projection is None else self._projection.panels,
            products,
            label_sketches,
        )
        inverse_rms = (products[0] / hidden_size + self._model.norm_epsilon) ** -0.5
        alignments = products[1] * inverse_rms
        gradients = input_sketches * (alignments * inverse_rms / hidden_size)[..., None]
        gradients -= label_sketches
        gradients *= (inverse_rms / token_count)[..., None]
        return alignments, gradients
