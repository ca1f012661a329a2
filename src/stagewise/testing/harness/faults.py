"""Pauses, disconnects and replaces honest workers, and restarts verifiers, as a scenario says."""

import collections
import statistics
from collections.abc import Callable

from stagewise.adversaries.device_faults import DEVICE_FAULTS
from stagewise.adversaries.specification import parse_attack_spec
from stagewise.testing.harness.cluster import SimulatedCluster
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.harness.workers import SimulatedWorker

MAX_OFFLINE_STEPS = 50
MAX_OFFLINE_SECONDS = 30.0
PAUSE_TIMEOUT_RATIO = 1.5
RESTART_SECONDS = 0.1


class FaultSchedule:
    """Each fault happens at a random time within the step that follows its draw."""

    def __init__(self, cluster: SimulatedCluster, scenario: Scenario) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self._cluster, self._world, self._scenario = cluster, cluster.world, scenario
        self._commit_time = self._step_seconds = 0.0
        self._step_durations: collections.deque[float] = collections.deque(maxlen=9)

    def draw_faults(self, step_count: int) -> None:
        """Call once after each commit."""
        scenario, generator, now = self._scenario, self._world.random, self._world.loop.now
        self._step_durations.append(now - self._commit_time)
        self._step_seconds, self._commit_time = statistics.median_low(self._step_durations), now
        if step_count == 1:  # Its duration includes the start of the cluster.
            return
        faults = (
            (scenario.late_probability, self._pause_worker),
            (scenario.disconnect_probability, self._disconnect_worker),
            (scenario.replacement_probability, self._replace_worker),
            (scenario.device_fault_probability, self._fail_device),
        )
        for worker in self._cluster.workers:
            if not worker.is_honest_and_running:
                continue
            for probability, inject_fault in faults:
                if generator.random() < probability:
                    self._schedule_fault(inject_fault, worker)
                    break
        if scenario.restart_interval and step_count % scenario.restart_interval == 0:
            self._schedule_fault(self._restart_verifiers)

    def _schedule_fault(self, inject_fault: Callable[..., None], *arguments: object) -> None:
        self.counts[inject_fault.__name__.lstrip("_")] += 1
        delay_seconds = self._world.random.uniform(0, self._step_seconds)
        self._world.schedule(self._commit_time + delay_seconds, inject_fault, *arguments)

    def _pause_worker(self, worker: SimulatedWorker) -> None:
        if (process := worker.machine.process) is not None:
            process.is_paused, loop = True, self._world.loop
            seconds = PAUSE_TIMEOUT_RATIO * self._cluster.config.scheduling.task_timeout_seconds
            self._world.schedule(loop.now + seconds, loop.resume_process, process)

    def _disconnect_worker(self, worker: SimulatedWorker) -> None:
        worker.machine.kill_process()
        max_seconds = min(MAX_OFFLINE_STEPS * self._step_seconds, MAX_OFFLINE_SECONDS)
        worker.machine.schedule_start(self._world.random.uniform(0, max_seconds))

    def _replace_worker(self, worker: SimulatedWorker) -> None:
        worker.machine.kill_process()
        self._cluster.add_worker(worker.record.stage_index)

    def _fail_device(self, worker: SimulatedWorker) -> None:
        worker.alter_results(parse_attack_spec(self._world.random.choice(DEVICE_FAULTS)))
        self._world.schedule(self._world.loop.now + self._step_seconds, worker.restore_results)

    def _restart_verifiers(self) -> None:
        for machine in self._cluster.verifiers:
            machine.kill_process()
            machine.schedule_start(RESTART_SECONDS)
