"""The parameters of one stage and their positions in its flat float32 vector.

Names and shapes are those of Hugging Face's `LlamaForCausalLM`. Within a layer the query, key and
value matrices are adjacent, and so are the gate and up matrices, so that each group is also one
fused matrix. This module does not import torch until a tensor is created.
"""

from __future__ import annotations

import math
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cache, cached_property
from typing import TYPE_CHECKING, NamedTuple

from stagewise.config import ModelConfig

if TYPE_CHECKING:
    from torch import Tensor

EMBEDDING_NAME = "model.embed_tokens.weight"
FINAL_NORM_NAME = "model.norm.weight"
HEAD_NAME = "lm_head.weight"
OUTPUT_SUFFIXES = ("o_proj.weight", "down_proj.weight")
"""Of the matrices whose rows are the channels of the residual stream."""


class LayerTensors(NamedTuple):
    """Views of one layer in a flat vector. Matrices are [outputs, inputs]."""

    attention_norm: Tensor
    query_key_value: Tensor
    attention_output: Tensor
    mlp_norm: Tensor
    gate_up: Tensor
    down: Tensor


class StageTensors(NamedTuple):
    """Views of one stage in a flat vector. A tensor that the stage does not have is None."""

    embedding: Tensor | None
    layers: list[LayerTensors]
    final_norm: Tensor | None
    head: Tensor | None


@dataclass(frozen=True)
class StageLayout:
    """The layers of one stage, plus the embedding (first stage) and the head (last stage)."""

    model: ModelConfig
    stage_index: int
    layer_indices: range

    @property
    def is_first(self) -> bool:
        return self.stage_index == 0

    @property
    def is_last(self) -> bool:
        return self.stage_index == self.model.stage_count - 1

    @property
    def head_size(self) -> int:
        return self.model.hidden_size // self.model.head_count

    @property
    def key_value_head_count(self) -> int:
        return self.model.key_value_head_count or self.model.head_count

    @cached_property
    def shapes(self) -> dict[str, tuple[int, ...]]:
        """The shape of each parameter by name, in the order of the flat vector."""
        hidden_size, intermediate_size = self.model.hidden_size, self.model.intermediate_size
        key_value_size = self.key_value_head_count * self.head_size
        layer_shapes = {
            "input_layernorm": (hidden_size,),
            "self_attn.q_proj": (hidden_size, hidden_size),
            "self_attn.k_proj": (key_value_size, hidden_size),
            "self_attn.v_proj": (key_value_size, hidden_size),
            "self_attn.o_proj": (hidden_size, hidden_size),
            "post_attention_layernorm": (hidden_size,),
            "mlp.gate_proj": (intermediate_size, hidden_size),
            "mlp.up_proj": (intermediate_size, hidden_size),
            "mlp.down_proj": (hidden_size, intermediate_size),
        }
        shapes: dict[str, tuple[int, ...]] = {}
        if self.is_first:
            shapes[EMBEDDING_NAME] = (self.model.vocabulary_size, hidden_size)
        for layer_index in self.layer_indices:
            for name, shape in layer_shapes.items():
                shapes[f"model.layers.{layer_index}.{name}.weight"] = shape
        if self.is_last:
            shapes[FINAL_NORM_NAME] = (hidden_size,)
            shapes[HEAD_NAME] = (self.model.vocabulary_size, hidden_size)
        return shapes

    @cached_property
    def sizes(self) -> list[int]:
        """The element count of each parameter, in the order of `shapes`."""
        return [math.prod(shape) for shape in self.shapes.values()]

    @cached_property
    def parameter_count(self) -> int:
        return sum(self.sizes)

    @cached_property
    def row_count(self) -> int:
        """The number of rows of all parameters. A vector is one row."""
        return sum(math.prod(shape[:-1]) for shape in self.shapes.values())

    def split(self, flat: Tensor) -> dict[str, Tensor]:
        """Return a view of `flat` for each parameter."""
        self._check_flat_shape(flat)
        parts = flat.split_with_sizes(self.sizes)
        return {
            name: part.view(shape)
            for (name, shape), part in zip(self.shapes.items(), parts, strict=True)
        }

    def split_fused(self, flat: Tensor) -> StageTensors:
        """Return views of `flat` in which query/key/value and gate/up are one matrix each."""
        self._check_flat_shape(flat)
        flat = flat.contiguous()
        base_offset = flat.storage_offset()
        views = iter(
            flat.as_strided(shape, strides, base_offset + offset)
            for shape, strides, offset in self._fused_geometry
        )
        embedding = next(views) if self.is_first else None
        layers = [
            LayerTensors(*(next(views) for _ in LayerTensors._fields)) for _ in self.layer_indices
        ]
        return StageTensors(embedding, layers, next(views, None), next(views, None))

    def flatten(self, tensors: Mapping[str, Tensor]) -> Tensor:
        """Concatenate this stage's entries of `tensors` into a new float32 CPU vector."""
        import torch

        flat = torch.empty(self.parameter_count, dtype=torch.float32)
        for name, view in self.split(flat).items():
            if tensors[name].shape != view.shape:
                raise ValueError(
                    f"{name} has shape {tuple(tensors[name].shape)}, expected {tuple(view.shape)}"
                )
            view.copy_(tensors[name].detach())
        return flat

    @cached_property
    def _fused_geometry(self) -> list[tuple[tuple[int, ...], tuple[int, ...], int]]:
        """The shape, strides and offset of each view of `split_fused`."""
        geometry: list[tuple[tuple[int, ...], tuple[int, ...], int]] = []
        offset = 0
        for name, shape in self.shapes.items():
            if name.endswith(("k_proj.weight", "v_proj.weight", "up_proj.weight")):
                fused_shape, strides, fused_offset = geometry[-1]
                geometry[-1] = ((fused_shape[0] + shape[0], shape[1]), strides, fused_offset)
            else:
                geometry.append((shape, (*shape[1:], 1), offset))
            offset += math.prod(shape)
        return geometry

    def _check_flat_shape(self, flat: Tensor) -> None:
        if flat.shape != (self.parameter_count,):
            raise ValueError(
                f"flat has shape {tuple(flat.shape)}, but stage {self.stage_index} has "
                f"{self.parameter_count} parameters"
            )


def validate_model(model: ModelConfig) -> None:
    """Raise ValueError if the sizes in `model` are inconsistent with each other."""
    if model.layer_count < model.stage_count:
        raise ValueError(
            f"model.layer_count ({model.layer_count}) must be at least "
            f"model.stage_count ({model.stage_count})"
        )
    if model.hidden_size % (2 * model.head_count):
        raise ValueError(
            f"model.hidden_size ({model.hidden_size}) must be an even multiple of "
            f"model.head_count ({model.head_count})"
        )
    if model.head_count % (model.key_value_head_count or model.head_count):
        raise ValueError(
            f"model.head_count ({model.head_count}) must be a multiple of "
            f"model.key_value_head_count ({model.key_value_head_count})"
        )


@cache
def create_layout(model: ModelConfig, stage_index: int) -> StageLayout:
    """Return the layout of one stage.

    If `stage_count` does not divide `layer_count`, the extra layers go to stages 1, 2, ... first,
    because the first and last stages also hold the embedding and the head.
    """
    validate_model(model)
    if not 0 <= stage_index < model.stage_count:
        raise ValueError(f"stage_index ({stage_index}) must be in [0, {model.stage_count})")
    base_count, extra_count = divmod(model.layer_count, model.stage_count)
    first_larger_stage = 1 if extra_count <= model.stage_count - 2 else 0

    def get_first_layer(index: int) -> int:
        return index * base_count + min(max(index - first_larger_stage, 0), extra_count)

    layer_indices = range(get_first_layer(stage_index), get_first_layer(stage_index + 1))
    return StageLayout(model, stage_index, layer_indices)
