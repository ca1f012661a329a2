"""The changes of a model's shape that keep its trained weights usable."""

from collections.abc import Mapping
from typing import Any

import torch
from msgspec.structs import replace
from torch import Tensor

from stagewise.config import ModelConfig
from stagewise.model.layout import count_stage_layers, create_layout
from stagewise.model.parameters import Role


def grow_stage(
    model: ModelConfig,
    grown: ModelConfig,
    stage_index: int,
    weights: Tensor,
    new_token_ids: range = range(0),
) -> Tensor:
    """Returns the flat weights of the stage in `grown`, whose vocabulary may be larger.

    A new token gets the mean of the embeddings and of the head's rows. Its logit is thus the mean
    logit, and the new tokens together take at most their share of the vocabulary in probability.
    `new_token_ids` may begin in the padding of the earlier vocabulary, which the mean then omits.
    """
    layout, grown_layout = create_layout(model, stage_index), create_layout(grown, stage_index)
    if grown_layout.parameter_count == layout.parameter_count and not new_token_ids:
        return weights
    result = torch.empty(grown_layout.parameter_count)
    views = grown_layout.split(result)
    for name, tensor in layout.split(weights).items():
        views[name][: len(tensor)] = tensor
        if layout.parameters[name].role in (Role.EMBEDDING, Role.HEAD):
            mean = tensor[: new_token_ids.start if new_token_ids else None].mean(0)
            views[name][len(tensor) :] = mean
            views[name][new_token_ids.start : new_token_ids.stop] = mean
    return result


def apply_shape_changes(model: ModelConfig, changes: Mapping[str, Any]) -> ModelConfig:
    """The layers keep their stages, although another vocabulary could balance them otherwise."""
    return replace(model, **changes, stage_layer_counts=count_stage_layers(model))
