"""Workers that restart, pause, or withhold and delay their replies, and links that change.

Durations are in seconds of the 7B run.
"""

import argparse
import random
from unittest import mock

import msgspec

from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.workers import SimulatedWorker
from stagewise.transport.link import draw_worker_link
from stagewise.verifier.tasks import StageTasks

RESTART_SECONDS = 5.0
CONGESTION_RATIOS, CONGESTION_SECONDS = (2.0, 50.0), (2.0, 200.0)
"""The ranges of two log-uniform distributions."""


def add_disturbance_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("disturbances")
    group.add_argument("--restarts", type=int, default=0, help="of random workers, in each step")
    group.add_argument("--pause-probability", type=float, default=0.0, help="a worker and step")
    group.add_argument("--hostile-tasks", nargs="+", default=[], help="such as Forward or Upload")
    group.add_argument("--hostile-fraction", type=float, default=0.1, help="pause at those tasks")
    group.add_argument("--pause-seconds", type=float, default=10.0)
    group.add_argument("--link-change-seconds", type=float, help="between redraws of one link")
    group.add_argument("--congestion-seconds", type=float, help="between slowdowns of one link")


class LinkChanges:
    """Changes one worker's link at exponential intervals, independently of the schedule."""

    def __init__(self, harness: Harness, name: str, options: argparse.Namespace) -> None:
        self._world, self._local = harness.cluster.world, harness.config.local
        self._options, self._random = options, random.Random(f"{options.seed}/{name}/changes")
        self._link = harness.cluster._network.get_emulated_link(name)
        self._profile, self._divisors = self._link.profile, dict[str, float]()
        self._schedule_change(options.link_change_seconds, self._redraw_link)
        self._schedule_change(options.congestion_seconds, self._begin_congestion)

    def _schedule_change(self, mean_seconds: float | None, change) -> None:
        if mean_seconds is not None:
            self._call_later(self._random.expovariate(1 / mean_seconds), change)

    def _call_later(self, seconds: float, *call) -> None:
        self._world.schedule(self._world.loop.now + seconds * self._local.delay_scale, *call)

    def _draw_log_uniform(self, low: float, high: float) -> float:
        return low * (high / low) ** self._random.random()

    def _redraw_link(self) -> None:
        """As `local.link_change_seconds` does."""
        self._profile = draw_worker_link(self._local, self._random)
        self._apply_profile()
        self._schedule_change(self._options.link_change_seconds, self._redraw_link)

    def _begin_congestion(self) -> None:
        """Divide the rate of one direction for a while."""
        field = self._random.choice(["uplink_bits_per_second", "downlink_bits_per_second"])
        self._divisors = {field: self._draw_log_uniform(*CONGESTION_RATIOS)}
        self._apply_profile()
        self._call_later(self._draw_log_uniform(*CONGESTION_SECONDS), self._end_congestion)

    def _end_congestion(self) -> None:
        self._divisors = {}
        self._apply_profile()
        self._schedule_change(self._options.congestion_seconds, self._begin_congestion)

    def _apply_profile(self) -> None:
        rates = {key: getattr(self._profile, key) / item for key, item in self._divisors.items()}
        self._link.set_profile(msgspec.structs.replace(self._profile, **rates))


class Disturbances:
    """A hostile worker pauses once in each attempt, and never in a probe."""

    def __init__(self, harness: Harness, options: argparse.Namespace, time_scale: float) -> None:
        self._harness, self._options, self._time_scale = harness, options, time_scale
        self._world, self._random = harness.cluster.world, random.Random(options.seed)
        workers = harness.cluster.workers
        hostile = self._random.sample(workers, round(options.hostile_fraction * len(workers)))
        self._hostile = {worker.record.name: worker for worker in hostile}
        for worker in workers:
            LinkChanges(harness, worker.record.name, options)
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
