"""The changes of a model's shape that keep its trained weights usable."""

from collections.abc import Mapping
from typing import Any

import torch
from msgspec.structs import replace
from torch import Tensor

from stagewise.config import ModelConfig
from stagewise.model.layout import count_stage_layers, create_layout


def grow_stage(model: ModelConfig, grown: ModelConfig, stage_index: int, weights: Tensor) -> Tensor:
    """Returns the flat weights of the stage in `grown`, whose vocabulary may be larger.

    A new token gets the mean of the embeddings and of the head's rows. Its logit is thus the mean
    logit, and the new tokens together take at most their share of the vocabulary in probability.
    """
    layout, grown_layout = create_layout(model, stage_index), create_layout(grown, stage_index)
    if grown_layout.parameter_count == layout.parameter_count:
        return weights
    result = torch.empty(grown_layout.parameter_count)
    views = grown_layout.split(result)
    for name, tensor in layout.split(weights).items():
        views[name][: len(tensor)] = tensor
        views[name][len(tensor) :] = tensor.mean(0)
    return result


def apply_shape_changes(model: ModelConfig, changes: Mapping[str, Any]) -> ModelConfig:
    """The layers keep their stages, although another vocabulary could balance them otherwise."""
    return replace(model, **changes, stage_layer_counts=count_stage_layers(model))
