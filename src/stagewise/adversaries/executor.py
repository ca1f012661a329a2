"""A stage executor that passes its operands and results through the `corrupt_*` hooks."""

import dataclasses
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor

from stagewise.adversaries.attacker import Attacker
from stagewise.adversaries.base import AttackContext
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.model.passes import FlatWeights, PreparedWeights


@dataclasses.dataclass(frozen=True, eq=False)
class _Replica(PreparedWeights):
    flat: Tensor


class AttackingExecutor(StageExecutor):
    """Its siblings and variants share `attacker`. It runs on the CPU, in an `AttackingEngine`."""

    _replica: _Replica

    def __init__(
        self, layout: StageLayout, attacker: Attacker, uses_reference_backend: bool = False
    ) -> None:
        super().__init__(layout, "cpu", uses_reference_backend)
        self.attacker = attacker

    def clear(self) -> None:
        super().clear()
        self._rows: dict[str, dict[int, tuple[Tensor, int]]] = {}
        """By the name in `AttackContext` and by key, a batch and an index in it."""
        self._corrupted_weights: PreparedWeights | None = None
        self._is_altered = False

    def prepare_weights(self, flat: FlatWeights) -> _Replica:
        flat = flat if isinstance(flat, Tensor) else flat[0 : self.layout.parameter_count]
        return _Replica(self.layout, self.backend, super().prepare_weights(flat).values, flat)

    def load_weights(self, weights: Tensor | PreparedWeights) -> None:
        replica = self.prepare_weights(weights) if isinstance(weights, Tensor) else weights
        assert isinstance(replica, _Replica)
        self._replica = replica
        super().load_weights(self._corrupted_weights or replica)

    def create_honest_executor(self) -> StageExecutor:
        """Return an executor without hooks, with the true values of the last weights."""
        executor = StageExecutor(self.layout, "cpu", self.uses_reference_backend)
        is_altered = self._replica in self.attacker.altered_weights
        executor.load_weights(self._replica.flat if is_altered else self._replica)
        return executor

    def run_forward(self, keys: Sequence[int], inputs: Tensor, labels: Tensor | None) -> Tensor:
        self._corrupt_weights()
        self._store_rows("stage_input", keys, inputs)
        self._store_rows("labels", keys, labels if self.layout.is_last else None)
        inputs = self._corrupt_rows("stage_input", inputs, keys)
        if labels is not None and self.layout.is_last:
            labels = self._corrupt_rows("labels", labels, keys)
        outputs = super().run_forward(keys, inputs, labels)
        self._store_rows("stage_output", keys, outputs)
        return self._corrupt_rows("loss" if self.layout.is_last else "activation", outputs, keys)

    def run_backward(self, keys: Sequence[int], output_gradients: Tensor | None) -> Tensor | None:
        self._corrupt_weights()
        self._store_rows("output_gradient", keys, output_gradients)
        if output_gradients is not None:
            output_gradients = self._corrupt_rows("output_gradient", output_gradients, keys)
        gradients = super().run_backward(keys, output_gradients)
        return None if gradients is None else self._corrupt_rows("input_gradient", gradients, keys)

    def compute_weight_gradient(self, keys: Sequence[int]) -> Tensor:
        self._record_change(False)
        return self._corrupt_flat("weight_gradient", super().compute_weight_gradient(keys), keys)

    def create_context(self, keys: Sequence[int]) -> AttackContext:
        attacker, attempt = self.attacker, self.attacker.attempt
        assert attacker.spec is not None
        is_victim = [
            attacker.is_audit or attacker.observer.is_victim_work(attempt.number, key)
            for key in keys
        ]
        return AttackContext(
            step=attempt.step,
            attempt_number=attempt.number,
            stage_index=self.layout.stage_index,
            stage_count=self.layout.model.stage_count,
            stage_input=self._stack_rows("stage_input", keys),
            output_gradient=self._stack_rows("output_gradient", keys),
            stage_output=self._stack_rows("stage_output", keys),
            labels=self._stack_rows("labels", keys),
            elapsed_step_count=max(0, attempt.step - attacker.spec.start_step),
            layout=self.layout,
            weights=self._replica.flat,
            is_victim=torch.tensor(is_victim, dtype=torch.bool),
            exchange=attacker.exchange,
            sleep=attacker.delay_reply,
            is_audit=attacker.is_audit,
            strike_count=attacker.strike_count,
        )

    def _corrupt_weights(self) -> None:
        """A hook runs before the first pass, or before each if it `modifies_memory`."""
        replica, modifies_memory = self._replica, self.attacker.get_option("modifies_memory", False)
        flat = replica.flat
        if modifies_memory or not self._rows:
            flat = self._corrupt_flat("weights", flat, [])
        if flat is not replica.flat and modifies_memory:
            replica.values.update(self.prepare_weights(flat).values)
            self.attacker.altered_weights.add(replica)
        elif flat is not replica.flat:
            self._corrupted_weights = self.prepare_weights(flat)
            self.load_weights(replica)
        self._record_change(replica in self.attacker.altered_weights)

    def _corrupt_rows(self, name: str, honest: Tensor, keys: Sequence[int]) -> Tensor:
        """Apply the hook of a tensor that has one row for each key."""
        if (hook := self._find_hook(name)) is None:
            return honest
        result = hook(honest.clone(), self.create_context(keys))
        result = torch.as_tensor(result, dtype=honest.dtype)
        if name == "loss":
            result = result.broadcast_to(honest.shape)
        self._record_change(not torch.equal(result, honest))
        return result.detach().contiguous()

    def _corrupt_flat(self, name: str, honest: Tensor, keys: Sequence[int]) -> Tensor:
        """Apply the hook of a flat tensor. Returns `honest` itself if the hook changed nothing."""
        if (hook := self._find_hook(name)) is None:
            return honest
        tensors = hook(self.layout.split(honest.clone()), self.create_context(keys))
        result = self.layout.flatten(tensors)
        if torch.equal(result, honest):
            return honest
        self._record_change(True)
        return result

    def _find_hook(self, name: str) -> Callable[..., Any] | None:
        attacker = self.attacker
        if self.uses_reference_backend and attacker.get_option("spares_reference_backend", False):
            return None
        return attacker.find_hook("corrupt", name, self.layout)

    def _record_change(self, is_changed: bool) -> None:
        """After one change, every result of this executor may be wrong."""
        self._is_altered |= is_changed
        self.attacker.has_altered_values |= self._is_altered

    def _store_rows(self, name: str, keys: Sequence[int], batch: Tensor | None) -> None:
        if batch is not None:
            rows = self._rows.setdefault(name, {})
            rows.update((key, (batch, index)) for index, key in enumerate(keys))

    def _stack_rows(self, name: str, keys: Sequence[int]) -> Tensor | None:
        rows = self._rows.get(name, {})
        if not keys or any(key not in rows for key in keys):
            return None
        return torch.stack([batch[index] for batch, index in map(rows.__getitem__, keys)])
