"""The model in plain floats, for autograd: the independent reference of the executor's tests.

It also serves single-process training and validation. Every function takes the parameters as a
mapping from Hugging Face names to tensors, and runs on their device and in their dtype.
"""

from collections.abc import Mapping, Sequence

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from stagewise.config import ModelConfig
from stagewise.exact.reference import MIN_UNIT_ENERGY
from stagewise.model.labels import (
    compute_loss_divisor,
    find_document_starts,
    get_token_ids,
    mark_counted,
)
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.parameters import EMBEDDING_NAME, FINAL_NORM_NAME, HEAD_NAME
from stagewise.model.rotary import compute_attention_factor, compute_rotary_angles

VALIDATION_BATCH_TOKENS = 2048


def run_stage(
    layout: StageLayout, parameters: Mapping[str, Tensor], inputs: Tensor, labels: Tensor | None
) -> Tensor:
    """Return the stage's activations [batch, tokens, hidden], or losses [batch, tokens] if last.

    Tokens may have the flags of `model.labels`. The loss of an uncounted label is 0.
    """
    hidden = inputs
    if layout.is_first:
        hidden = functional.embedding(get_token_ids(inputs), parameters[EMBEDDING_NAME])
    mask = None if labels is None else _create_attention_mask(labels)
    pair_angles = compute_rotary_angles(layout.model, layout.head_size, hidden.shape[1])
    angles = torch.from_numpy(pair_angles).repeat(1, 2)
    factor = compute_attention_factor(layout.model)
    cosines, sines = factor * angles.cos().to(hidden), factor * angles.sin().to(hidden)
    for layer_index in layout.layer_indices:
        prefix = f"model.layers.{layer_index}."
        hidden = hidden + _run_attention(layout, parameters, prefix, hidden, cosines, sines, mask)
        hidden = hidden + _run_mlp(layout, parameters, prefix, hidden)
    if not layout.is_last:
        return hidden
    if labels is None:
        raise ValueError("labels are required at the last stage")
    normalized = _normalize_hidden(layout, hidden, parameters[FINAL_NORM_NAME])
    logits = functional.linear(normalized, parameters[HEAD_NAME])
    losses = functional.cross_entropy(
        logits.flatten(0, 1), get_token_ids(labels).flatten(), reduction="none"
    )
    return losses.view(labels.shape) * mark_counted(labels)


def _create_attention_mask(labels: Tensor) -> Tensor | None:
    """Return [batch, 1, queries, keys], or None for plain causal attention."""
    if (starts := find_document_starts(labels.cpu().numpy())) is None:
        return None
    documents = torch.from_numpy(starts).to(labels.device)[:, None]
    return (documents[..., None] == documents[..., None, :]).tril()


def compute_token_losses(
    model: ModelConfig, stage_weights: Sequence[Tensor], samples: Tensor
) -> Tensor:
    """Return losses [batch, tokens] of `samples` [batch, tokens + 1] under flat stage weights."""
    if len(stage_weights) != model.stage_count:
        raise ValueError(
            f"stage_weights has {len(stage_weights)} entries, expected {model.stage_count}"
        )
    hidden = samples[:, :-1]
    for stage_index, weights in enumerate(stage_weights):
        layout = create_layout(model, stage_index)
        hidden = run_stage(layout, layout.split(weights), hidden, samples[:, 1:])
    return hidden


@torch.no_grad()
def compute_validation_loss(
    model: ModelConfig, stage_weights: Sequence[Tensor], samples: np.ndarray
) -> float:
    """Return the mean token loss of `samples` [count, tokens + 1], in nats."""
    tokens = torch.tensor(samples, dtype=torch.int64, device=stage_weights[0].device)
    batches = tokens.split(max(1, VALIDATION_BATCH_TOKENS // tokens.shape[1]))
    losses = [compute_token_losses(model, stage_weights, batch).mean(1) for batch in batches]
    return torch.cat(losses).sum().item() / compute_loss_divisor(samples[:, 1:])


def _normalize_hidden(layout: StageLayout, hidden: Tensor, gain: Tensor) -> Tensor:
    return functional.rms_norm(hidden, gain.shape, gain, layout.model.norm_epsilon)


def _normalize_layer_input(layout: StageLayout, hidden: Tensor, gain: Tensor) -> Tensor:
    """Return the values of `_normalize_hidden`, with the gradient of `MIN_UNIT_ENERGY`."""
    energies = hidden.detach().square().mean(-1, keepdim=True)
    factors = (energies / (energies + layout.model.norm_epsilon) / MIN_UNIT_ENERGY).clamp(max=1)
    return _normalize_hidden(layout, torch.lerp(hidden.detach(), hidden, factors), gain)


def _run_attention(
    layout: StageLayout,
    parameters: Mapping[str, Tensor],
    prefix: str,
    hidden: Tensor,
    cosines: Tensor,
    sines: Tensor,
    mask: Tensor | None,
) -> Tensor:
    gain = parameters[f"{prefix}input_layernorm.weight"]
    normalized = _normalize_layer_input(layout, hidden, gain)

    def project_heads(name: str) -> Tensor:  # [batch, heads, tokens, head_size]
        name = f"{prefix}self_attn.{name}"
        weight, bias = parameters[f"{name}_proj.weight"], parameters.get(f"{name}_proj.bias")
        heads = functional.linear(normalized, weight, bias).unflatten(-1, (-1, layout.head_size))
        if (head_gain := parameters.get(f"{name}_norm.weight")) is not None:
            heads = _normalize_hidden(layout, heads, head_gain)
        return heads.transpose(1, 2)

    def rotate_heads(heads: Tensor) -> Tensor:
        first_half, second_half = heads.chunk(2, -1)
        return heads * cosines + torch.cat((-second_half, first_half), -1) * sines

    attended = functional.scaled_dot_product_attention(
        rotate_heads(project_heads("q")),
        rotate_heads(project_heads("k")),
        project_heads("v"),
        attn_mask=mask,
        is_causal=mask is None,
        enable_gqa=True,
    )
    output_weight = parameters[f"{prefix}self_attn.o_proj.weight"]
    return functional.linear(attended.transpose(1, 2).flatten(2), output_weight)


def _run_mlp(
    layout: StageLayout, parameters: Mapping[str, Tensor], prefix: str, hidden: Tensor
) -> Tensor:
    gain = parameters[f"{prefix}post_attention_layernorm.weight"]
    normalized = _normalize_layer_input(layout, hidden, gain)
    gate = functional.linear(normalized, parameters[f"{prefix}mlp.gate_proj.weight"])
    up = functional.linear(normalized, parameters[f"{prefix}mlp.up_proj.weight"])
    down_weight = parameters[f"{prefix}mlp.down_proj.weight"]
    return functional.linear(functional.silu(gate) * up, down_weight)
