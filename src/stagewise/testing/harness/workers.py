"""One worker identity of a harness run: its machine, its executor and what it altered."""

import collections
import contextlib
import functools
from collections.abc import Sequence
from typing import Any, cast

import torch
from torch import Tensor

from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.testing.attack import AttackSpec
from stagewise.testing.attack_executor import AttackingExecutor
from stagewise.testing.harness.network import ShapedNetwork
from stagewise.testing.harness.report import WorkerRecord
from stagewise.testing.simulator.machine import FakeHost, Machine
from stagewise.transport.identity import SECRET_BYTES, WorkerKey
from stagewise.transport.invitation import Invitation
from stagewise.worker.errors import EvictedError
from stagewise.worker.node import run_worker


class SimulatedWorker:
    """Runs the production worker node. Its name is also that of its machine."""

    def __init__(
        self, network: ShapedNetwork, name: str, layout: StageLayout, invitation: Invitation
    ) -> None:
        self.record = WorkerRecord(name, layout.stage_index)
        self.machine = Machine(network, name, False, self._run_node)
        self.link = network.get_link(name)
        self.executor = StageExecutor(layout)
        self.corrupted_keys: dict[int, set[int]] = collections.defaultdict(set)
        """By attempt number, the microbatches with an altered operand or hand-off."""
        self.forged_shares: dict[int, set[frozenset[int]]] = collections.defaultdict(set)
        """By attempt number, the sets of microbatches whose last weight gradient was altered."""
        self._network = network
        self._invitation = invitation
        self._key = WorkerKey(network.world.random.randbytes(SECRET_BYTES))

    def start_attack(self, spec: AttackSpec) -> None:
        """Turn hostile, with the same identity, connection and history."""
        self.record.attack = str(spec)
        seed = self._network.world.random.getrandbits(31)
        sleep = functools.partial(self._network.delay_uplink, self.record.name)
        self.executor = _RecordingExecutor(
            self.executor.layout, "cpu", torch.float32, spec, seed, self._record_attack, sleep
        )
        self.executor.worker = self

    def count_corruption(self, attempt_number: int, committed_keys: frozenset[int]) -> None:
        """Add what the worker altered in its share of a committed attempt to `record`."""
        corrupted_keys = self.corrupted_keys.pop(attempt_number, set())
        self.record.corrupted_microbatch_count += len(corrupted_keys & committed_keys)
        forged_shares = self.forged_shares.pop(attempt_number, set())
        self.record.corrupted_upload_count += any(keys <= committed_keys for keys in forged_shares)

    def _record_attack(self) -> None:
        self.record.first_attack_step = self.executor.step
        self.record.first_attack_attempt = self.executor.attempt_number

    async def _run_node(self, host: FakeHost) -> None:
        executor = cast(StageExecutor, _ExecutorProxy(self))
        with contextlib.suppress(EvictedError):
            await run_worker(
                host, self._invitation, self._key, lambda *_: executor, name=self.record.name
            )


class _ExecutorProxy:
    """Follows `SimulatedWorker.executor`, from the next weights on."""

    def __init__(self, worker: SimulatedWorker) -> None:
        self._worker, self._target = worker, worker.executor

    def __getattr__(self, name: str) -> Any:
        if name in ("load_weights", "create_sibling"):
            self._target = self._worker.executor
        return getattr(self._target, name)


class _RecordingExecutor(AttackingExecutor):
    worker: SimulatedWorker

    def compute_weight_gradient(self, keys: Sequence[int]) -> Tensor:
        gradient = super().compute_weight_gradient(keys)
        self.worker.corrupted_keys[self.attempt_number] |= self.corrupted_keys
        if self.is_gradient_corrupted:
            self.worker.forged_shares[self.attempt_number].add(frozenset(keys))
        else:
            self.worker.forged_shares[self.attempt_number].discard(frozenset(keys))
        return gradient
