"""The description of a model's parameters."""

import enum
from typing import NamedTuple

EMBEDDING_NAME = "model.embed_tokens.weight"
FINAL_NORM_NAME = "model.norm.weight"
HEAD_NAME = "lm_head.weight"


class Role(enum.Enum):
    EMBEDDING = enum.auto()
    NORM_GAIN = enum.auto()
    """Of the residual stream."""
    HEAD_NORM_GAIN = enum.auto()
    """Of each query head or key head."""
    BIAS = enum.auto()
    INPUT_PROJECTION = enum.auto()
    """A layer's matrix whose columns are the channels of the residual stream."""
    OUTPUT_PROJECTION = enum.auto()
    """A layer's matrix whose rows are the channels of the residual stream."""
    HEAD = enum.auto()


class Parameter(NamedTuple):
    """`name` and `shape` are those of `transformers`. A matrix is [outputs, inputs]."""

    name: str
    role: Role
    shape: tuple[int, ...]
