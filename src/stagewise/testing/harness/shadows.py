"""Shadow shares: clean microbatches of an earlier attempt, on the current weights."""

from typing import Any

from stagewise.testing.harness.tasks import TaskRunner, Upload
from stagewise.testing.harness.workers import WorkerPool
from stagewise.verifier.maintenance import SHADOW_SHARE_SIZE, SHADOW_SOURCE_COUNT

MAX_DELAY_ATTEMPTS = 2


class ShadowShares:
    """Issues the shadow shares of one stage, and delays those of slow workers at random."""

    def __init__(self, pool: WorkerPool) -> None:
        self._pool = pool
        self._source_runner: TaskRunner | None = None
        self._source_microbatches: list[int] = []
        self._pending: list[tuple[int, int, Upload]] = []
        """Results that are on their way, with the attempts of their issue and their arrival."""

    def set_sources(self, runner: TaskRunner, clean: list[int]) -> None:
        if clean:
            self._source_runner = runner
            shuffled = self._pool.generator.permutation(clean)
            self._source_microbatches = shuffled[:SHADOW_SOURCE_COUNT].tolist()

    def run_shares(self, inspector: Any, attempt_number: int) -> None:
        runner, generator = self._source_runner, self._pool.generator
        if runner is None:
            return
        runner.inspector = inspector
        busy = {upload.worker for _, _, upload in self._pending}
        workers = [worker for worker in self._pool.shadows if worker not in busy]
        tasks = []
        for worker in workers:
            share = generator.permutation(self._source_microbatches)[:SHADOW_SHARE_SIZE].tolist()
            tasks += runner.create_tasks(share, [worker] * len(share))
            worker.reliability.record_shadow(attempt_number, has_passed=False)
        tasks, _ = runner.run_backward(runner.run_forward(tasks)[0])
        slowest_active = min((worker.capacity for worker in self._pool.active), default=0.0)
        for upload in runner.run_uploads(tasks):
            is_slow = upload.worker.capacity < slowest_active
            delay = int(generator.integers(MAX_DELAY_ATTEMPTS + 1)) if is_slow else 0
            self._pending.append((attempt_number, attempt_number + delay, upload))

    def judge_shares(self, detector: Any, attempt_number: int) -> None:
        due = [item for item in self._pending if item[1] <= attempt_number]
        self._pending = [item for item in self._pending if item[1] > attempt_number]
        for issue_attempt, _, upload in due:
            worker = upload.worker
            if worker.worker_id in self._pool.enrolled:
                has_passed = detector.judge_shadow(
                    [task.forward for task in upload.tasks],
                    [task.backward for task in upload.tasks],
                    upload.observation,
                )
                worker.reliability.record_shadow(issue_attempt, has_passed)
