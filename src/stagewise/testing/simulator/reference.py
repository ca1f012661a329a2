"""Checks each committed step against autograd, one process's passes and the reference optimizer.

The reference starts each step from the previous committed state, so rounding does not accumulate.
A corrupted tensor, a partly applied microbatch or a wrong divisor all change the first moment.
"""

import math
from collections.abc import Sequence
from unittest import mock

import torch
from torch import Tensor
from torch.nn import functional

from stagewise.config import ModelConfig, RunConfig
from stagewise.data.sampler import Sampler
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_token_losses
from stagewise.protocol.records import Commit
from stagewise.protocol.settings import SettingValues, apply_stored_settings
from stagewise.testing.simulator.world import ViolationError
from stagewise.training.reference_optimizer import run_reference_step
from stagewise.training.schedule import compute_depth
from stagewise.training.state import StageState, create_initial_state

_TOLERANCE = 1e-4
# Both optimizers normalize the gradient, which amplifies rounding in its small components.
_WEIGHT_TOLERANCE = 1e-2
_INITIAL_AUTOGRAD_TOLERANCE, _TRAINED_AUTOGRAD_TOLERANCE = 1e-3, 5e-3
"""For each parameter. The latter applies from `_MIN_TRAINED_VERSION` on, and is a lower bound."""
_MIN_TRAINED_VERSION, _MAX_TOLERANCE = 4, 0.1
_OPERAND_NOISE, _NOISE_SAMPLE_COUNT, _SENSITIVITY_FACTOR = 2**-15, 8, 20
"""The noise is relative to a row's peak, like the rounding. See journal/restored-checks.md."""


def compute_exact_gradients(
    model: ModelConfig, replicas: Sequence[Tensor], samples: Tensor
) -> list[Tensor]:
    """Return each stage's sum over `samples`. Autograd's differs by more than `_TOLERANCE`."""
    keys, hidden = range(len(samples)), samples[:, :-1]
    executors = [StageExecutor(create_layout(model, index)) for index in range(len(replicas))]
    for executor, replica in zip(executors, replicas, strict=True):
        executor.load_weights(replica.detach().float())
        hidden = executor.run_forward(keys, hidden, samples[:, 1:])
    gradients = None
    for executor in reversed(executors):
        gradients = executor.run_backward(keys, gradients)
    return [executor.compute_weight_gradient(keys) for executor in executors]


def find_gradient_error(
    model: ModelConfig,
    replicas: Sequence[Tensor],
    samples: Tensor,
    gradients: Sequence[Tensor],
    version: int,
) -> str | None:
    """Describe a parameter whose sum in `gradients` differs from that of float64 autograd.

    A few trained weights and samples amplify any rounding a thousandfold. The limit then follows
    the change of autograd's own gradient when the matrix products have noise.
    """
    expected = _compute_autograd_gradients(model, replicas, samples)

    def measure_errors(actual: Sequence[Tensor]) -> dict[str, float]:
        errors = {}
        for index, pair in enumerate(zip(actual, expected, strict=True)):
            values, references = map(create_layout(model, index).split, pair)
            for name, item in references.items():
                errors[name] = (values[name].double().dist(item) / item.norm()).item()
        return errors

    def run_noisy_linear(inputs: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
        return add_noise(run_linear(add_noise(inputs), add_noise(weight), bias))

    def add_noise(rows: Tensor) -> Tensor:
        noise = torch.randn(rows.shape, generator=generator)
        return rows + _OPERAND_NOISE * rows.detach().abs().amax(-1, keepdim=True) * noise

    run_linear, generator = functional.linear, torch.Generator().manual_seed(0)
    errors, is_trained = measure_errors(gradients), version >= _MIN_TRAINED_VERSION
    tolerance = _TRAINED_AUTOGRAD_TOLERANCE if is_trained else _INITIAL_AUTOGRAD_TOLERANCE
    names = [name for name, error in errors.items() if not error <= tolerance]
    for _ in range(_NOISE_SAMPLE_COUNT if is_trained else 0):
        if names:
            with mock.patch.object(functional, "linear", run_noisy_linear):
                changes = measure_errors(_compute_autograd_gradients(model, replicas, samples))
            limits = {key: _SENSITIVITY_FACTOR * changes[key] for key in names}
            names = [key for key in names if not errors[key] <= min(limits[key], _MAX_TOLERANCE)]
    if not names:
        return None
    return f"the gradient of {names[0]} differs from autograd's by {errors[names[0]]:.2g}"


def _compute_autograd_gradients(
    model: ModelConfig, replicas: Sequence[Tensor], samples: Tensor
) -> Sequence[Tensor]:
    leaves = [flat.detach().double().requires_grad_() for flat in replicas]
    return torch.autograd.grad(compute_token_losses(model, leaves, samples).mean(1).sum(), leaves)


class ReferenceChecker:
    """Follows the committed states of all stages."""

    def __init__(self, config: RunConfig, sampler: Sampler) -> None:
        self._config = config
        self._sampler = sampler
        self._states = [
            create_initial_state(create_layout(config.model, stage_index), config)
            for stage_index in range(config.model.stage_count)
        ]
        self._versions = [self._states]
        """The states, by version and stage index."""

    def change_settings(self, values: SettingValues) -> None:
        self._config = apply_stored_settings(self._config, values)

    def check_step(
        self,
        commit: Commit,
        sample_ids: list[int],
        states: Sequence[StageState],
    ) -> None:
        """Check that `states` result from one step over exactly `sample_ids`."""
        del self._versions[commit.attempt.step + 1 :]  # After a rollback.
        self._states = self._versions[-1]
        base_states = self._versions[commit.weight_version]
        replicas = [item.replica.double() for item in base_states]
        model, samples = self._config.model, torch.tensor(self._sampler.get_samples(sample_ids))
        loss = compute_token_losses(model, replicas, samples).mean()
        gradients = compute_exact_gradients(model, replicas, samples)
        # All workers would confirm a bug in their shared passes.
        if detail := find_gradient_error(
            model, replicas, samples, gradients, commit.weight_version
        ):
            raise ViolationError("P1", f"in {commit.attempt}, {detail}")
        for replica, gradient in zip(replicas, gradients, strict=True):
            replica.grad = gradient.double() / len(samples)
        if commit.loss is None or not math.isclose(commit.loss, loss.item(), rel_tol=_TOLERANCE):
            raise ViolationError(
                "P1", f"{commit.attempt} has loss {commit.loss}, not {loss.item()}"
            )
        torch.nn.utils.clip_grad_norm_(replicas, self._config.optimizer.max_gradient_norm)
        for index, (old, new) in enumerate(zip(self._states, states, strict=True)):
            expected = self._run_optimizer(index, replicas[index].grad)
            old_tensors, new_tensors = _collect_tensors(old), _collect_tensors(new)
            for name, values in expected.items():
                error = (new_tensors[name] - values).norm() / (old_tensors[name] - values).norm()
                if not error <= (_WEIGHT_TOLERANCE if name == "weights" else _TOLERANCE):
                    raise ViolationError(
                        "P1",
                        f"in {commit.attempt}, the change of {name} at stage {index} has a "
                        f"relative error of {error:.2g} against samples {sample_ids}",
                    )
            self._check_prediction(old, new)
        self._versions.append(list(states))

    def _check_prediction(self, old: StageState, new: StageState) -> None:
        step_count = compute_depth(self._config.training, new.version) - 1
        expected = new.weights + step_count * (new.weights - old.weights)
        is_exact = self._config.compression.weights == "float32"
        if is_exact and not torch.allclose(new.replica, expected, atol=1e-6):
            raise ViolationError("P1", f"replica {new.version} is not {step_count} steps ahead")

    def _run_optimizer(self, stage_index: int, gradient: Tensor | None) -> dict[str, Tensor]:
        assert gradient is not None
        state, layout = self._states[stage_index], create_layout(self._config.model, stage_index)
        expected = {name: values.clone() for name, values in _collect_tensors(state).items()}
        tensors = expected["weights"], expected["first_moment"], expected["second_moment"]
        run_reference_step(layout, self._config, state.version, gradient.float(), tensors)
        return expected


def _collect_tensors(state: StageState) -> dict[str, Tensor]:
    first, second = state.moments.compute_range(0, len(state.weights))
    return {"first_moment": first, "second_moment": second, "weights": state.weights}
