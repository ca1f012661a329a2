"""The population of one stage: who is online, who gets admitted work, and who gets shadow work."""

import dataclasses
import itertools
import math
import random
from collections.abc import Callable
from typing import Literal

import numpy as np
import torch

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.testing.adversaries.base import WithheldResultError
from stagewise.testing.attack import AttackSpec
from stagewise.testing.attack_executor import AttackingExecutor
from stagewise.testing.harness.scenario import Scenario
from stagewise.verifier import pool
from stagewise.verifier.reliability import Reliability
from stagewise.verifier.routing import (
    Router,
    choose_gradient_codec,
    compute_capacity,
    compute_upload_budget,
)
from stagewise.verifier.upload_requests import refine_codec

Phase = Literal["forward", "backward", "upload"]
PHASES: tuple[Phase, ...] = ("forward", "backward", "upload")
MAX_OFFLINE_ATTEMPTS = 50


@dataclasses.dataclass(eq=False)
class SimulatedWorker:
    """One identity. Honest workers of one precision share an executor, which batches them."""

    worker_id: int
    capacity: float
    executor: StageExecutor
    codec_name: str = "int8"
    online_attempt: int = 0
    """The worker is offline before this attempt."""
    reliability: Reliability = dataclasses.field(default_factory=Reliability)
    late_phase: Phase | None = None
    """The phase of the current attempt whose deadline the worker misses."""
    first_attack: tuple[int, int] | None = None
    """The step and attempt number of the first altered value."""

    @property
    def attacker(self) -> AttackingExecutor | None:
        return self.executor if isinstance(self.executor, AttackingExecutor) else None


class WorkerPool:
    """The enrolled workers of one stage."""

    def __init__(
        self, layout: StageLayout, config: RunConfig, scenario: Scenario, codecs: StageCodecs
    ) -> None:
        self._layout, self._config, self._scenario = layout, config, scenario
        self.generator = np.random.default_rng([config.training.seed, layout.stage_index])
        self._route_generator = random.Random(self.generator.bytes(16))
        verifier_pool = pool.WorkerPool(config, codecs)
        self._upload_sizes = verifier_pool.upload_sizes
        self._shadow_codec = verifier_pool.shadow_codec
        self.task_keys = itertools.count()
        self._honest_executors = [
            StageExecutor(layout, "cpu", dtype) for dtype in (torch.float32, torch.bfloat16)
        ]
        self.identities: list[SimulatedWorker] = []
        """Every worker that ever enrolled."""
        self.enrolled: dict[int, SimulatedWorker] = {}
        """By ID, the workers that are not evicted, including those that left."""
        self.slots = [self._enrol_worker() for _ in range(scenario.workers_per_stage)]
        self.active: list[SimulatedWorker] = []
        self.shadows: list[SimulatedWorker] = []
        self._step = self._attempt_number = 0

    def add_attacker(self, slot: int, spec: AttackSpec) -> None:
        """Turn the worker in `slot` hostile. It keeps its identity and its record."""
        worker = self.slots[slot]

        def record_first_attack() -> None:
            worker.first_attack = (self._step, self._attempt_number)

        def delay_result(seconds: float) -> None:
            if seconds > self._config.scheduling.task_timeout_seconds:
                raise WithheldResultError(f"the result is {seconds} seconds late")

        seed = int(self.generator.integers(1 << 31))
        worker.executor = AttackingExecutor(
            self._layout, "cpu", torch.float32, spec, seed, record_first_attack, delay_result
        )
        ordinary = math.exp(0.5 * self._scenario.capacity_sigma)
        capacities = {"ordinary": ordinary, "largest": 20 * ordinary, "shadow": 1e-2}
        worker.capacity = capacities.get(self._scenario.attacker_share, worker.capacity)

    def begin_attempt(self, step: int, attempt_number: int, replica: torch.Tensor) -> None:
        """Apply churn, select the active workers and give every executor the weights."""
        self._step, self._attempt_number = step, attempt_number
        for worker in self.active:
            worker.reliability.record_delivery()
        self._apply_churn()
        online = [
            worker
            for worker in self.slots
            if worker.worker_id in self.enrolled and worker.online_attempt <= attempt_number
        ]
        self._select_active(online)
        self.shadows = [
            worker
            for worker in online
            if worker not in self.active
            and worker.reliability.next_shadow_attempt <= attempt_number
        ]
        for executor in dict.fromkeys(worker.executor for worker in online):
            executor.load_weights(replica)
            executor.begin_attempt(step, attempt_number)

    def refine_codecs(self, get_rejection_count: Callable[[int], int]) -> None:
        for worker in self.active:
            rejection_count = get_rejection_count(worker.worker_id)
            worker.codec_name = refine_codec(self._upload_sizes, worker.codec_name, rejection_count)

    def draw_workers(self, count: int) -> list[SimulatedWorker]:
        """Return the next workers of the attempt's secret route. `active` must not be empty."""
        worker_ids = (self._router.draw_worker() for _ in range(count))
        workers = [self.enrolled[worker_id] for worker_id in worker_ids if worker_id is not None]
        for worker in workers:
            worker.reliability.record_task()
        return workers

    def record_miss(self, worker: SimulatedWorker) -> None:
        """Give up on a worker that did not deliver."""
        if worker in self.active:
            self.active.remove(worker)
            self._router.remove_worker(worker.worker_id)
            worker.reliability.record_failure(self._attempt_number)

    def forget_reliabilities(self) -> None:
        """A verifier does not store `Reliability`, so a restart resets it."""
        for worker in self.slots:
            worker.reliability = Reliability()

    def evict_worker(self, worker_id: int) -> None:
        worker = self.enrolled.pop(worker_id)
        self.record_miss(worker)
        if worker in self.shadows:
            self.shadows.remove(worker)

    def _enrol_worker(self) -> SimulatedWorker:
        worker = SimulatedWorker(
            len(self.identities) * self._layout.model.stage_count + self._layout.stage_index,
            self.generator.lognormal(0, self._scenario.capacity_sigma),
            self._honest_executors[self.generator.random() < self._scenario.bfloat16_fraction],
        )
        self.identities.append(worker)
        self.enrolled[worker.worker_id] = worker
        return worker

    def _apply_churn(self) -> None:
        draws = self.generator.random((len(self.slots), 3)).tolist()
        for slot, (late, disconnect, replacement) in enumerate(draws):
            worker = self.slots[slot]
            worker.late_phase = None
            if worker.attacker is not None:
                continue
            if late < self._scenario.late_probability:
                worker.late_phase = PHASES[self.generator.integers(len(PHASES))]
            if disconnect < self._scenario.disconnect_probability:
                duration = int(self.generator.integers(1, MAX_OFFLINE_ATTEMPTS))
                worker.online_attempt = self._attempt_number + duration
            if replacement < self._scenario.replacement_probability:
                self.slots[slot] = self._enrol_worker()

    def _select_active(self, online: list[SimulatedWorker]) -> None:
        """Select workers and codecs as a verifier does. Equal capacities stand for loopback."""
        reliable = [worker for worker in online if worker.reliability.is_selectable] or online
        self.active = []
        if not reliable:
            return
        upload_size = min(self._upload_sizes.values())
        budget_seconds = compute_upload_budget(
            [worker.capacity for worker in reliable],
            upload_size,
            math.ceil(self._config.scheduling.participation * len(online)),
            0.0 if self._scenario.capacity_sigma else max(self._upload_sizes.values()),
        )
        self.active = [w for w in reliable if upload_size <= w.capacity * budget_seconds]
        capacities = {
            worker.worker_id: compute_capacity(1 / worker.capacity, 0) for worker in self.active
        }
        self._router = Router(capacities, self._route_generator)
        for worker in online:
            worker.codec_name = self._shadow_codec
        for worker in self.active:
            worker.codec_name = choose_gradient_codec(
                self._upload_sizes, worker.capacity, budget_seconds
            )
