"""Checks that the stage model computes the same function as `transformers` for a checkpoint.

A list of unsupported keys cannot be complete: `config.json` may hold any key, and releases of
`transformers` add new ones, such as `is_causal`. Both implementations therefore run a narrow
model with random weights and all other settings of the checkpoint: two layers on a long sequence,
and all layers on a short one.
"""

import copy

import msgspec
import torch
import transformers

from stagewise.config import ModelConfig
from stagewise.model.architecture import get_head_size
from stagewise.model.errors import CheckpointError
from stagewise.model.huggingface import CONFIG_KEYS, load_checkpoint_config
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_token_losses

MAX_TOKEN_COUNT = 4096
SHALLOW_LAYER_COUNT = 2
FULL_DEPTH_TOKEN_COUNT = 256
LOSS_TOLERANCE = 0.01
"""In nats, for each token. Rounding causes differences of about 1e-5."""


def check_parity(model: ModelConfig) -> None:
    """Raises `CheckpointError` if the token losses of the two implementations differ."""
    _compare_losses(model, SHALLOW_LAYER_COUNT, MAX_TOKEN_COUNT)
    _compare_losses(model, model.layer_count, FULL_DEPTH_TOKEN_COUNT)


@torch.no_grad()
def _compare_losses(model: ModelConfig, layer_count: int, max_token_count: int) -> None:
    sizes = {
        "layer_count": layer_count,
        "hidden_size": 2 * get_head_size(model),
        "intermediate_size": 32,
        "head_count": 2,
        "key_value_head_count": 1,
        "vocabulary_size": 32,
    }
    reduced = msgspec.structs.replace(model, stage_count=1, stage_layer_counts="even", **sizes)
    config = copy.deepcopy(load_checkpoint_config(str(model.checkpoint)))
    config.update({CONFIG_KEYS[field]: size for field, size in sizes.items()})
    config.pad_token_id = None
    original = transformers.AutoModelForCausalLM.from_config(
        config, dtype=torch.float32, attn_implementation="eager", trust_remote_code=False
    ).eval()
    generator = torch.Generator().manual_seed(0)
    for parameter in original.parameters():
        if parameter.ndim == 2:
            parameter.normal_(std=parameter.shape[1] ** -0.5, generator=generator)
    sample_shape = (1, min(model.sequence_length, max_token_count) + 1)
    samples = torch.randint(reduced.vocabulary_size, sample_shape, generator=generator)
    logits = original(samples[:, :-1], use_cache=False)[0]
    expected = torch.nn.functional.cross_entropy(logits.mT, samples[:, 1:], reduction="none")
    weights = create_layout(reduced, 0).flatten(original.state_dict())
    difference = (compute_token_losses(reduced, [weights], samples) - expected).abs().max().item()
    if not difference <= LOSS_TOLERANCE:
        extra_keys = sorted(config.to_dict().keys() - type(config)().to_dict().keys())
        raise CheckpointError(
            f"{model.checkpoint} has a setting that stagewise cannot represent: token losses "
            f"differ from those of transformers by up to {difference:.2g}. The non-standard keys "
            f"in its config.json are {extra_keys}."
        )
