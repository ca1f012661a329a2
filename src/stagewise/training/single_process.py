"""Dense training in one process: the baseline that a distributed run is compared with.

It shares only the initial weights and the learning-rate schedule with the distributed path. The
gradient comes from autograd, and the update from `torch.optim.AdamW`.
"""

from collections.abc import Iterable

import numpy as np
import torch
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_token_losses
from stagewise.training.schedule import compute_learning_rate

ACCUMULATION_TOKENS = 2048
"""The number of tokens in one forward and backward pass, which bounds activation memory."""


def train_single_process(
    config: RunConfig, batches: Iterable[np.ndarray]
) -> tuple[list[Tensor], list[float]]:
    """Run one step for each batch of shape [microbatches, sequence_length + 1].

    Returns the final flat weights of each stage, and each step's loss before its update.
    """
    layouts = [create_layout(config.model, index) for index in range(config.model.stage_count)]
    weights = [
        create_initial_weights(layout, config.training.seed).requires_grad_() for layout in layouts
    ]
    optimizer = torch.optim.AdamW(
        weights,
        betas=(config.optimizer.beta1, config.optimizer.beta2),
        eps=config.optimizer.epsilon,
        weight_decay=config.optimizer.weight_decay,
    )
    losses = []
    for step, batch in enumerate(batches):
        samples = torch.tensor(batch, dtype=torch.int64)
        optimizer.zero_grad()
        mean_loss = 0.0
        for part in samples.split(max(ACCUMULATION_TOKENS // samples.shape[1], 1)):
            loss = compute_token_losses(config.model, weights, part).mean(1).sum() / len(samples)
            loss.backward()
            mean_loss += loss.item()
        torch.nn.utils.clip_grad_norm_(weights, config.optimizer.max_gradient_norm)
        optimizer.param_groups[0]["lr"] = compute_learning_rate(config.optimizer, step)
        optimizer.step()
        losses.append(mean_loss)
    return [flat.detach() for flat in weights], losses
