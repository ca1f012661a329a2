"""Measures hand-offs, and encodes what a relay needs for that and what it returns. Pure."""

import dataclasses
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np

from stagewise.codecs.stage import StageCodecs
from stagewise.detection.hand_offs.baseline import Baseline
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.hand_offs.observation import Observation
from stagewise.detection.hand_offs.sketch import Tables
from stagewise.protocol.parts import Buffer, encode_parts
from stagewise.protocol.payloads import get_content
from stagewise.protocol.relay import Passes


class _InspectorState(msgspec.Struct, array_like=True):
    secret: bytes
    tables: Tables
    baselines: tuple[Baseline, Baseline]


def observe_forward(
    inspector: Inspector, codecs: StageCodecs, worker_ids: Sequence[int], passes: Sequence[Passes]
) -> list[Observation]:
    """`passes` have no references."""
    return inspector.observe_forward(
        worker_ids,
        [item.microbatch for item in passes],
        *codecs.view_forward(
            [get_content(item.input) for item in passes],
            [get_content(item.output) for item in passes],
        ),
        codecs.decode_labels([item.labels for item in passes]),
    )


def observe_backward(
    inspector: Inspector,
    codecs: StageCodecs,
    worker_ids: Sequence[int],
    passes: Sequence[Passes],
    forward: list[Observation],
) -> list[Observation]:
    return inspector.observe_backward(
        worker_ids,
        forward,
        *codecs.view_backward(
            [get_content(item.output_gradient) for item in passes],
            [get_content(item.input_gradient) for item in passes],
        ),
    )


def encode_inspector(inspector: Inspector) -> list[Buffer]:
    """Return consecutive buffers, which share the tables."""
    state = _InspectorState(inspector.secret, inspector.load_sketcher().tables, inspector.baselines)
    return encode_parts(state, _encode_array)


def decode_inspector(codecs: StageCodecs, parts: Sequence[bytes]) -> Inspector:
    """Return an inspector that makes the same observations."""
    state = msgspec.msgpack.decode(b"".join(parts), type=_InspectorState, dec_hook=_decode_array)
    operands = state.secret, state.tables, state.baselines
    return Inspector(codecs.layout, codecs.hand_off.name, *operands, is_untrained=False)


def encode_observations(observations: list[Observation], needs_rows: list[bool]) -> bytes:
    reduced = [
        dataclasses.replace(item, rows=item.rows if has_rows else None, gradient_reference=None)
        for item, has_rows in zip(observations, needs_rows, strict=True)
    ]
    return msgspec.msgpack.encode(reduced, enc_hook=_encode_array)


def decode_observations(content: bytes) -> list[Observation]:
    return msgspec.msgpack.decode(content, type=list[Observation], dec_hook=_decode_array)


def _encode_array(array: np.ndarray) -> tuple[str, tuple[int, ...], memoryview]:
    return array.dtype.str, array.shape, array.ravel().view(np.uint8).data


def _decode_array(_: type, encoded: Any) -> np.ndarray:
    dtype, shape, data = encoded
    return np.frombuffer(data, dtype).reshape(shape).copy()
