"""Both optimizers in plain PyTorch: the specification that a verifier's step is tested against."""

import torch
from torch import Tensor
from torch.optim.adamw import adamw

from stagewise.config import OptimizerConfig
from stagewise.model.layout import StageLayout
from stagewise.training.schedule import compute_learning_rate


def run_reference_step(
    layout: StageLayout,
    config: OptimizerConfig,
    step: int,
    gradient: Tensor,
    tensors: tuple[Tensor, Tensor, Tensor],
) -> None:
    """Update `tensors` in place: the flat weights, first moment and second moment of a stage."""
    learning_rate = compute_learning_rate(config, step)
    parameters = [layout.split(flat) for flat in tensors]
    for name, values in layout.split(gradient).items():
        weights, first_moment, second_moment = (views[name] for views in parameters)
        if config.name == "muon" and name.endswith("_proj.weight"):
            first_moment.lerp_(values, 1 - config.muon_momentum)
            second_moment.lerp_(values.square(), 1 - config.beta2)
            direction = _orthogonalize_matrix(values.lerp(first_moment, config.muon_momentum))
            weights.mul_(1 - learning_rate * config.weight_decay)
            weights.sub_(direction, alpha=learning_rate * 0.2 * max(weights.shape) ** 0.5)
            continue
        adamw(
            params=[weights],
            grads=[values],
            exp_avgs=[first_moment],
            exp_avg_sqs=[second_moment],
            max_exp_avg_sqs=[],
            state_steps=[torch.tensor(float(step))],
            amsgrad=False,
            beta1=config.beta1,
            beta2=config.beta2,
            lr=learning_rate,
            weight_decay=config.weight_decay,
            eps=config.epsilon,
            maximize=False,
        )


def _orthogonalize_matrix(matrix: Tensor) -> Tensor:
    """As in `torch.optim.Muon`, but in float32. In bfloat16, equal inputs can differ by 1%."""
    if matrix.shape[0] > matrix.shape[1]:
        return _orthogonalize_matrix(matrix.T).T
    matrix = matrix / matrix.norm().clamp_min(1e-7)
    for _ in range(5):
        gram = matrix @ matrix.T
        matrix = 3.4445 * matrix + (-4.775 * gram + 2.0315 * gram @ gram) @ matrix
    return matrix
