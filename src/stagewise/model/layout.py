"""The parameters of one stage and their positions in its flat float32 vector.

The parameters of one `Weight`, such as a layer's query, key and value matrices, are adjacent.
This module does not import torch until a tensor is created.
"""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import cache, cached_property
from typing import TYPE_CHECKING

from stagewise.config import ModelConfig
from stagewise.exact import MAX_PRODUCT_LENGTH
from stagewise.model.architecture import create_stage_block, get_head_size, get_key_value_head_count
from stagewise.model.blocks import Block, Weight
from stagewise.model.parameters import Parameter, Role

if TYPE_CHECKING:
    from torch import Tensor

    from stagewise.exact.backend import Array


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
        return get_head_size(self.model)

    @property
    def key_value_head_count(self) -> int:
        return get_key_value_head_count(self.model)

    @cached_property
    def block(self) -> Block:
        return create_stage_block(self.model, self.stage_index, self.layer_indices)

    @cached_property
    def parameters(self) -> dict[str, Parameter]:
        """By name, in the order of the flat vector."""
        weights = self.block.iterate_weights()
        return {parameter.name: parameter for weight in weights for parameter in weight.parameters}

    @cached_property
    def shapes(self) -> dict[str, tuple[int, ...]]:
        return {name: parameter.shape for name, parameter in self.parameters.items()}

    @cached_property
    def sizes(self) -> list[int]:
        """The element count of each parameter, in the order of `shapes`."""
        return [math.prod(shape) for shape in self.shapes.values()]

    @cached_property
    def parameter_count(self) -> int:
        return sum(self.sizes)

    @property
    def embedding_size(self) -> int:
        """The flat vector starts with this many values of the embedding."""
        return self.sizes[0] if self.is_first else 0

    def split(self, flat: Tensor) -> dict[str, Tensor]:
        """Return a view of `flat` for each parameter."""
        self._check_flat_shape(flat)
        parts = flat.split_with_sizes(self.sizes)
        return {
            name: part.view(shape)
            for (name, shape), part in zip(self.shapes.items(), parts, strict=True)
        }

    def split_weights(
        self, flat: Array, role: Role | None = None
    ) -> Iterator[tuple[Weight, Array]]:
        """Yield each weight, or each with `role`, and its view of the tensor or array `flat`."""
        self._check_flat_shape(flat)
        for weight, positions in self._weight_positions:
            if role is None or role is weight.parameters[0].role:
                yield weight, flat[positions].reshape(weight.shape)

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
    def _weight_positions(self) -> list[tuple[Weight, slice]]:
        offsets = dict(zip(self.shapes, itertools.accumulate(self.sizes, initial=0), strict=False))
        positions = []
        for weight in self.block.iterate_weights():
            row_size = math.prod(weight.shape[1:])
            start = offsets[weight.parameters[0].name] + weight.rows.start * row_size
            positions.append((weight, slice(start, start + len(weight.rows) * row_size)))
        return positions

    def _check_flat_shape(self, flat: Tensor) -> None:
        if flat.shape != (self.parameter_count,):
            raise ValueError(
                f"flat has shape {tuple(flat.shape)}, but stage {self.stage_index} has "
                f"{self.parameter_count} parameters"
            )


def validate_model(model: ModelConfig) -> None:
    """Raise ValueError if the sizes in `model` are inconsistent with each other."""
    if (remedy := find_layer_count_error(model)) is not None:
        raise ValueError(f"model.layer_count ({model.layer_count}): {remedy}")
    if (model.head_size or 0) % 2:
        raise ValueError(f"model.head_size ({model.head_size}) must be even")
    if model.head_size is None and model.hidden_size % (2 * model.head_count):
        raise ValueError(
            f"model.hidden_size ({model.hidden_size}) must be an even multiple of "
            f"model.head_count ({model.head_count})"
        )
    if model.head_count % (model.key_value_head_count or model.head_count):
        raise ValueError(
            f"model.head_count ({model.head_count}) must be a multiple of "
            f"model.key_value_head_count ({model.key_value_head_count})"
        )
    query_key_value_count = model.head_count + 2 * get_key_value_head_count(model)
    for name, length in (
        ("model.sequence_length", model.sequence_length),
        ("twice model.intermediate_size", 2 * model.intermediate_size),
        (
            "the size of all query, key and value heads",
            query_key_value_count * get_head_size(model),
        ),
    ):
        if length > MAX_PRODUCT_LENGTH:
            raise ValueError(f"{name} ({length}) must be at most {MAX_PRODUCT_LENGTH}")


def find_layer_count_error(model: ModelConfig) -> str | None:
    """Return why the layers cannot be divided among the stages, with the remedy."""
    counts = model.stage_layer_counts
    if isinstance(counts, str):
        if model.layer_count >= model.stage_count:
            return None
        return (
            f"each stage needs a layer. Use at least model.stage_count = {model.stage_count}, "
            "or lower model.stage_count."
        )
    if (len(counts), sum(counts)) == (model.stage_count, model.layer_count) and all(counts[1:-1]):
        return None
    return (
        f"model.stage_layer_counts = {list(counts)} must have this sum, and one item for each of "
        f"model.stage_count = {model.stage_count} stages. Only the first and the last may be 0."
    )


def list_smallest_stages(model: ModelConfig) -> list[int]:
    """Return the indices of the stages with the fewest parameters, among those with a layer."""
    layouts = [create_layout(model, index) for index in range(model.stage_count)]
    counts = {item.stage_index: item.parameter_count for item in layouts if item.layer_indices}
    return [index for index, count in counts.items() if count == min(counts.values())]


@cache
def create_layout(model: ModelConfig, stage_index: int) -> StageLayout:
    validate_model(model)
    if not 0 <= stage_index < model.stage_count:
        raise ValueError(f"stage_index ({stage_index}) must be in [0, {model.stage_count})")
    counts = count_stage_layers(model)
    start = sum(counts[:stage_index])
    return StageLayout(model, stage_index, range(start, start + counts[stage_index]))


@cache
def count_stage_layers(model: ModelConfig) -> tuple[int, ...]:
    """Resolve `model.stage_layer_counts`. Stored weights depend on the result.

    `even` gives the remainder to stages 1, 2, ... first. `balanced` then moves layers from the
    largest stage to the smallest, while that brings their parameter counts closer.
    """
    if not isinstance(model.stage_layer_counts, str):
        return model.stage_layer_counts
    indices = range(model.stage_count)
    base_count, extra_count = divmod(model.layer_count, model.stage_count)
    first_larger_stage = 1 if extra_count <= model.stage_count - 2 else 0
    counts = [base_count + (0 <= index - first_larger_stage < extra_count) for index in indices]

    @cache
    def count_parameters(stage_index: int, layer_count: int) -> int:
        return StageLayout(model, stage_index, range(layer_count)).parameter_count

    while model.stage_layer_counts == "balanced":
        sizes = [(count_parameters(index, counts[index]), index) for index in indices]
        (size, source), (_, target) = max(item for item in sizes if counts[item[1]]), min(sizes)
        if count_parameters(target, counts[target] + 1) >= size:
            break
        counts[source] -= 1
        counts[target] += 1
    return tuple(counts)
