"""A stage executor that passes its operands and results through an adversary's hooks.

The worker treats it as any other executor, so no product code knows of attacks.
"""

import functools
import time
from collections.abc import Callable, Sequence

import torch
from torch import Tensor

from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.testing.adversaries.base import (
    AttackContext,
    ReviewerMode,
    Value,
    WithheldResultError,
)
from stagewise.testing.adversaries.reviewers import create_reviewer_spec
from stagewise.testing.attack import AttackSpec, create_adversary, get_hooked_tensors


class AttackingExecutor(StageExecutor):
    """Honest before `spec.start_step`. Calls `on_first_attack` when a hook first has an effect."""

    checks_results = False

    def __init__(
        self,
        layout: StageLayout,
        device: str,
        dtype: torch.dtype,
        spec: AttackSpec,
        seed: int,
        on_first_attack: Callable[[], None],
        sleep: Callable[[float], None] = time.sleep,
    ) -> None:
        self.spec = spec
        self._seed = seed
        self.corrupted_keys: set[int] = set()
        """The keys of this attempt for which an operand or a hand-off was altered."""
        self.is_gradient_corrupted = False
        """Whether a hook altered the last weight gradient."""
        self.victim_keys: set[int] | None = None
        """The keys that the adversary recognises as its victim's work. None: all keys."""
        self._adversary = create_adversary(spec, seed)
        self._hooked_tensors = get_hooked_tensors(
            spec, layout.stage_index, layout.model.stage_count
        )
        self._report_attack = functools.cache(on_first_attack)
        self._original = self
        self._reviewer: StageExecutor | None = None
        self._sleep = sleep
        self._honest_weights = torch.empty(0)
        self._are_weights_corrupted = False
        self._rows: dict[str, dict[int, Tensor]] = {}
        super().__init__(layout, device, dtype)

    def load_weights(self, flat: Tensor) -> None:
        super().load_weights(flat)
        self._honest_weights = flat
        self._are_weights_corrupted = False

    def create_reviewer(self) -> StageExecutor:
        """Return the executor of an audit, as the adversary's `reviewer` selects it."""
        mode: ReviewerMode = getattr(self._adversary, "reviewer", "attack")
        if self._reviewer is None:
            spec = self.spec if mode == "attack" else create_reviewer_spec(mode, self.spec)
            arguments = (self.layout, str(self.device), self.dtype)
            if spec is None:
                self._reviewer = StageExecutor(*arguments)
            else:
                callbacks = (self._report_attack, self._sleep)
                self._reviewer = AttackingExecutor(*arguments, spec, self._seed, *callbacks)
                self._reviewer._original = self
        return self._reviewer.create_sibling()

    def begin_attempt(self, step: int, attempt_number: int) -> None:
        """The original executor follows its siblings, so that `on_first_attack` can read it."""
        super().begin_attempt(step, attempt_number)
        self._original.step, self._original.attempt_number = step, attempt_number

    def clear(self) -> None:
        super().clear()
        self._rows = {}
        self.corrupted_keys = set()

    def run_forward(self, keys: Sequence[int], inputs: Tensor, labels: Tensor | None) -> Tensor:
        if not self._rows and not self._are_weights_corrupted:
            self._corrupt_weights()
        if self._are_weights_corrupted:
            self.corrupted_keys.update(keys)
        self._store_rows("stage_input", keys, inputs)
        self._store_rows("labels", keys, labels)
        inputs = self._corrupt_rows("stage_input", inputs, keys)
        if labels is not None:
            labels = self._corrupt_rows("labels", labels, keys)
        outputs = super().run_forward(keys, inputs, labels)
        self._store_rows("stage_output", keys, outputs)
        return self._corrupt_rows("loss" if self.layout.is_last else "activation", outputs, keys)

    def run_backward(self, keys: Sequence[int], output_gradients: Tensor | None) -> Tensor | None:
        self._store_rows("output_gradient", keys, output_gradients)
        if output_gradients is not None:
            output_gradients = self._corrupt_rows("output_gradient", output_gradients, keys)
        gradients = super().run_backward(keys, output_gradients)
        return None if gradients is None else self._corrupt_rows("input_gradient", gradients, keys)

    def compute_weight_gradient(self, keys: Sequence[int]) -> Tensor:
        honest = super().compute_weight_gradient(keys)
        gradient = self._corrupt_flat("weight_gradient", honest, keys)
        self.is_gradient_corrupted = gradient is not honest
        return gradient

    def _corrupt_weights(self) -> None:
        weights = self._corrupt_flat("weights", self._honest_weights, [])
        if weights is not self._honest_weights:
            super().load_weights(weights)
            self._are_weights_corrupted = True

    def _corrupt_rows(self, name: str, honest: Tensor, keys: Sequence[int]) -> Tensor:
        """Apply the hook of a tensor that has one row for each key."""
        if not self._is_hooked(name):
            return honest
        result = torch.as_tensor(self._call_hook(name, honest.clone(), keys), dtype=honest.dtype)
        if name == "loss":
            result = result.broadcast_to(honest.shape)
        result = result.detach().contiguous()
        changed_keys = [
            key
            for index, key in enumerate(keys)
            if result.shape != honest.shape or not torch.equal(result[index], honest[index])
        ]
        if changed_keys:
            self.corrupted_keys.update(changed_keys)
            self._report_attack()
        return result

    def _corrupt_flat(self, name: str, honest: Tensor, keys: Sequence[int]) -> Tensor:
        """Apply the hook of a flat tensor. Returns `honest` itself if the hook changed nothing."""
        if not self._is_hooked(name):
            return honest
        tensors = self._call_hook(name, self.layout.split(honest.clone()), keys)
        result = self.layout.flatten(tensors).detach().float()
        if torch.equal(result, honest):
            return honest
        self._report_attack()
        return result

    def _is_hooked(self, name: str) -> bool:
        return name in self._hooked_tensors and self.step >= self.spec.start_step

    def _call_hook(self, name: str, value: Value, keys: Sequence[int]) -> Value:
        is_victim = [self.victim_keys is None or key in self.victim_keys for key in keys]
        context = AttackContext(
            step=self.step,
            stage_index=self.layout.stage_index,
            stage_count=self.layout.model.stage_count,
            stage_input=self._stack_rows("stage_input", keys),
            output_gradient=self._stack_rows("output_gradient", keys),
            stage_output=self._stack_rows("stage_output", keys),
            labels=self._stack_rows("labels", keys),
            elapsed_step_count=self.step - self.spec.start_step,
            layout=self.layout,
            weights=self._honest_weights,
            is_victim=torch.tensor(is_victim, dtype=torch.bool),
            sleep=self._delay_result,
        )
        try:
            return getattr(self._adversary, f"corrupt_{name}")(value, context)
        except WithheldResultError:
            self._report_attack()
            raise

    def _delay_result(self, seconds: float) -> None:
        self._report_attack()
        self._sleep(seconds)

    def _store_rows(self, name: str, keys: Sequence[int], rows: Tensor | None) -> None:
        if rows is not None:
            self._rows.setdefault(name, {}).update(zip(keys, rows.clone(), strict=True))

    def _stack_rows(self, name: str, keys: Sequence[int]) -> Tensor | None:
        rows = self._rows.get(name, {})
        if not keys or any(key not in rows for key in keys):
            return None
        return torch.stack([rows[key] for key in keys])
