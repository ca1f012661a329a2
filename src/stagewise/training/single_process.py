"""Dense training in one process: the baseline that a distributed run is compared with.

It shares only the initial weights and the schedules with the distributed path. The gradient comes
from autograd, and the update from `training.reference_optimizer`.
"""

from collections import deque
from collections.abc import Iterable, Sequence

import numpy as np
import torch
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.model.initialization import create_initial_weights
from stagewise.model.labels import compute_loss_divisor
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_token_losses
from stagewise.training.reference_optimizer import run_reference_step
from stagewise.training.schedule import compute_depth

ACCUMULATION_TOKENS = 2048
"""The number of tokens in one forward and backward pass, which bounds activation memory."""


class SingleProcessTrainer:
    """`weights` and both `moments` are the flat tensors of each stage after `step_count` steps."""

    def __init__(self, config: RunConfig) -> None:
        model, training = config.model, config.training
        self._config = config
        self._layouts = [create_layout(model, index) for index in range(model.stage_count)]
        self.weights = [create_initial_weights(layout, training.seed) for layout in self._layouts]
        self.step_count = 0
        self.moments = [(torch.zeros_like(flat), torch.zeros_like(flat)) for flat in self.weights]
        self._replicas = deque[list[Tensor]](maxlen=training.max_steps_in_flight)
        """By staleness and stage index."""
        self._replicas.append([flat.clone() for flat in self.weights])

    def run_step(self, batch: np.ndarray, staleness: int = 0) -> float:
        """Train on `batch` [microbatches, sequence_length + 1], and return its loss.

        The gradient is that of the predicted weights of `staleness` steps ago.
        """
        loss, gradients = self.compute_gradients(batch, staleness)
        self.apply_gradients(gradients)
        return loss

    def compute_gradients(self, batch: np.ndarray, staleness: int) -> tuple[float, list[Tensor]]:
        """Return the mean loss of `batch`, and its flat gradient at each stage."""
        replicas = [flat.detach().requires_grad_() for flat in self._replicas[staleness]]
        samples, mean_loss = torch.tensor(batch, dtype=torch.int64), 0.0
        for part in samples.split(max(ACCUMULATION_TOKENS // samples.shape[1], 1)):
            token_losses = compute_token_losses(self._config.model, replicas, part)
            loss = token_losses.mean(1).sum() / compute_loss_divisor(batch[:, 1:])
            loss.backward()
            mean_loss += loss.item()
        return mean_loss, [flat.grad for flat in replicas if flat.grad is not None]

    def apply_gradients(self, gradients: Sequence[Tensor]) -> None:
        """Clip `gradients` in place, and run one step of the optimizer."""
        parameters = [flat.detach() for flat in self.weights]
        for flat, gradient in zip(parameters, gradients, strict=True):
            flat.grad = gradient
        torch.nn.utils.clip_grad_norm_(parameters, self._config.optimizer.max_gradient_norm)
        self._replicas.appendleft(
            [self._update_stage(index, gradient) for index, gradient in enumerate(gradients)]
        )
        self.step_count += 1

    def _update_stage(self, stage_index: int, gradient: Tensor) -> Tensor:
        """Update the weights in place, and return their prediction."""
        layout, weights = self._layouts[stage_index], self.weights[stage_index]
        previous_weights, tensors = weights.clone(), (weights, *self.moments[stage_index])
        run_reference_step(layout, self._config, self.step_count, gradient, tensors)
        depth = compute_depth(self._config.training, self.step_count + 1)
        return weights + (depth - 1) * (weights - previous_weights)


def train_single_process(
    config: RunConfig, batches: Iterable[np.ndarray], staleness_by_step: Sequence[int] = ()
) -> tuple[list[Tensor], list[float]]:
    """Run one step for each batch. Without `staleness_by_step`, each step has a staleness of 0.

    Returns the final flat weights of each stage, and each step's loss before its update.
    """
    trainer = SingleProcessTrainer(config)
    losses = [
        trainer.run_step(batch, staleness_by_step[step] if staleness_by_step else 0)
        for step, batch in enumerate(batches)
    ]
    return trainer.weights, losses
