"""Shadow shares: clean microbatches of an earlier attempt, on the current weights."""

import dataclasses
from typing import Any

import torch
from torch import Tensor

from stagewise.testing.harness.products import find_product_violations
from stagewise.testing.harness.tasks import Task, TaskRunner
from stagewise.testing.harness.workers import SimulatedWorker, WorkerPool
from stagewise.verifier.maintenance import SHADOW_SHARE_SIZE, SHADOW_SOURCE_COUNT

MAX_DELAY_ATTEMPTS = 2
MIN_UPLOADING_CAPACITY_FRACTION = 0.1
"""Of the slowest active worker's. A worker with a lower capacity sends only gradient products."""


@dataclasses.dataclass
class _PendingShare:
    """Results that are on their way."""

    tasks: list[Task]
    issue_attempt: int
    arrival_attempt: int
    upload: Any
    product_violations: list[str | None]


class ShadowShares:
    """Issues the shadow shares of one stage, and delays those of slow workers at random."""

    def __init__(self, pool: WorkerPool) -> None:
        self._pool = pool
        self._source_runner: TaskRunner | None = None
        self._source_microbatches: list[int] = []
        self._pending: dict[SimulatedWorker, _PendingShare] = {}

    def set_sources(self, runner: TaskRunner, clean: list[int]) -> None:
        if clean:
            self._source_runner = runner
            shuffled = self._pool.generator.permutation(clean)
            self._source_microbatches = shuffled[:SHADOW_SOURCE_COUNT].tolist()

    def run_shares(
        self, detector: Any, inspector: Any, replica: Tensor, attempt_number: int
    ) -> None:
        runner, generator = self._source_runner, self._pool.generator
        if runner is None:
            return
        runner.inspector = inspector
        shares, results = self._run_passes(runner, attempt_number)
        slowest_active = min((worker.capacity for worker in self._pool.active), default=0.0)
        min_capacity = MIN_UPLOADING_CAPACITY_FRACTION * slowest_active
        uploading = [task for task in results if task.worker.capacity >= min_capacity]
        uploads = {
            upload.worker: upload.observation
            for upload in runner.run_uploads(uploading, self._draw_seed)
        }
        for worker, share in shares.items():
            upload = uploads.get(worker)
            violations: list[str | None] | None = []
            if worker.capacity >= min_capacity and worker not in uploads:
                continue
            if worker not in uploads or (upload is not None and upload.is_refuted):
                check = detector.create_product_check(self._draw_seed(worker.worker_id))
                hand_offs = map(torch.stack, zip(*map(results.__getitem__, share), strict=True))
                violations = find_product_violations(check, runner, replica, share, *hand_offs)
            if violations is None:
                continue
            is_slow = worker.capacity < slowest_active
            delay = int(generator.integers(MAX_DELAY_ATTEMPTS + 1)) if is_slow else 0
            self._pending[worker] = _PendingShare(
                share, attempt_number, attempt_number + delay, upload, violations
            )

    def judge_shares(self, detector: Any, attempt_number: int) -> None:
        for worker, share in list(self._pending.items()):
            if share.arrival_attempt > attempt_number:
                continue
            del self._pending[worker]
            if worker.worker_id in self._pool.enrolled:
                has_passed = detector.judge_shadow(
                    [task.forward for task in share.tasks],
                    [task.backward for task in share.tasks],
                    share.upload,
                )
                has_passed &= detector.judge_products(worker.worker_id, share.product_violations)
                worker.reliability.record_shadow(share.issue_attempt, has_passed)

    def _draw_seed(self, worker_id: int) -> int:
        return int(self._pool.generator.integers(1 << 31))

    def _run_passes(
        self, runner: TaskRunner, attempt_number: int
    ) -> tuple[dict[SimulatedWorker, list[Task]], dict[Task, tuple[Tensor, Tensor]]]:
        """Return the delivered shares, and each task's output and input gradient."""
        tasks = []
        for worker in self._pool.shadows:
            if worker not in self._pending:
                sources = self._pool.generator.permutation(self._source_microbatches)
                share = sources[:SHADOW_SHARE_SIZE].tolist()
                tasks += runner.create_tasks(share, [worker] * len(share))
                worker.reliability.record_shadow(attempt_number, has_passed=None)
        outputs = dict(zip(*runner.run_forward(tasks), strict=True))
        shares: dict[SimulatedWorker, list[Task]] = {}
        results = {}
        for task, gradient in zip(*runner.run_backward(list(outputs)), strict=True):
            shares.setdefault(task.worker, []).append(task)
            results[task] = (outputs[task], gradient)
        return shares, results
