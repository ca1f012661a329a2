"""Workers that restart, pause, or withhold and delay their replies on purpose.

Durations are in seconds of the 7B run.
"""

import argparse
import random
from unittest import mock

from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.workers import SimulatedWorker
from stagewise.verifier.tasks import StageTasks

RESTART_SECONDS = 5.0


def add_disturbance_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("disturbances")
    group.add_argument("--restarts", type=int, default=0, help="of random workers, in each step")
    group.add_argument("--pause-probability", type=float, default=0.0, help="a worker and step")
    group.add_argument("--hostile-tasks", nargs="+", default=[], help="such as Forward or Upload")
    group.add_argument("--hostile-fraction", type=float, default=0.1, help="pause at those tasks")
    group.add_argument("--pause-seconds", type=float, default=10.0)


class Disturbances:
    """A hostile worker pauses once in each attempt, and never in a probe."""

    def __init__(self, harness: Harness, options: argparse.Namespace, time_scale: float) -> None:
        self._harness, self._options, self._time_scale = harness, options, time_scale
        self._world, self._random = harness.cluster.world, random.Random(options.seed)
        workers = harness.cluster.workers
        hostile = self._random.sample(workers, round(options.hostile_fraction * len(workers)))
        self._hostile = {worker.record.name: worker for worker in hostile}
        self._attacked: set[tuple[int, int]] = set()
        self._attempt_number, self._attempt_time = 0, 0.0
        send_task = StageTasks.send_task

        def send_disturbed_task(tasks: StageTasks, link, message, *arguments):
            self._observe_attempt(tasks.attempt.number)
            if type(message).__name__ in options.hostile_tasks and not tasks.accepts_digests:
                self._attack_task(tasks.attempt.number, link.worker_id)
            return send_task(tasks, link, message, *arguments)

        mock.patch.object(StageTasks, "send_task", send_disturbed_task).start()

    def _observe_attempt(self, number: int) -> None:
        if number <= self._attempt_number:
            return
        now, generator, workers = self._world.loop.now, self._random, self._harness.cluster.workers
        seconds, self._attempt_number, self._attempt_time = now - self._attempt_time, number, now
        if not self._harness.totals.step_count:
            return
        for worker in generator.sample(workers, self._options.restarts):
            self._world.schedule(now + generator.uniform(0, seconds), self._restart_worker, worker)
        for worker in workers:
            if generator.random() < self._options.pause_probability:
                self._world.schedule(
                    now + generator.uniform(0, seconds), self._pause_worker, worker
                )

    def _attack_task(self, attempt_number: int, worker_id: int) -> None:
        worker = self._hostile.get(self._harness.totals.state.workers[worker_id].invitation_id)
        is_due = (attempt_number, worker_id) not in self._attacked
        if worker and is_due and self._harness.totals.step_count:
            self._attacked.add((attempt_number, worker_id))
            self._world.schedule(self._world.loop.now, self._pause_worker, worker)

    def _pause_worker(self, worker: SimulatedWorker) -> None:
        if (process := worker.machine.process) is not None and not process.is_paused:
            process.is_paused, loop = True, self._world.loop
            end_time = loop.now + self._options.pause_seconds / self._time_scale
            self._world.schedule(end_time, loop.resume_process, process)

    def _restart_worker(self, worker: SimulatedWorker) -> None:
        if worker.machine.process is not None:
            worker.machine.kill_process()
            worker.machine.schedule_start(RESTART_SECONDS / self._time_scale)
