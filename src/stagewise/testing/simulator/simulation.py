"""One seed: start a cluster, inject faults under the checkers, heal, and require progress."""

import asyncio
import contextlib
import functools
import logging
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from unittest import mock

from blake3 import blake3

from stagewise.data.sampler import Sampler
from stagewise.protocol.base import Message
from stagewise.protocol.framing import FrameKind, encode_frame
from stagewise.protocol.records import Commit, Record, Refusal, Restore
from stagewise.protocol.status import GetStatus
from stagewise.protocol.storage import AppendResult
from stagewise.protocol.worker import Tensors
from stagewise.storage.completeness import MISSING_EVIDENCE_PREFIX
from stagewise.storage.receipts import EMPTY_POSITION
from stagewise.testing.history.checker import MAX_ATTEMPTS_TO_EVICT
from stagewise.testing.history.events import WorkersImpaired
from stagewise.testing.history.history import is_gross_attack
from stagewise.testing.simulator.checker import RunChecker
from stagewise.testing.simulator.cluster import Cluster
from stagewise.testing.simulator.faults import Fault, FaultInjector, Heal
from stagewise.testing.simulator.loop import Process, get_current_process
from stagewise.testing.simulator.machine import Machine
from stagewise.testing.simulator.network import FakeNetwork
from stagewise.testing.simulator.scenario import Scenario, create_scenario
from stagewise.testing.simulator.world import ViolationError, World

logger = logging.getLogger(__name__)

EPISODE_COUNT = 3
PROGRESS_TIMEOUT_SECONDS = 120.0
OPERATOR_DELAY_SECONDS = 30.0
"""If too few workers can have a receipt after a restart, the operator then presents one."""
# An attacker may cause 20 refusals before its eviction.
MAX_ATTEMPTS_WITHOUT_PROGRESS = 40
STALL_REPORT_SECONDS = 20.0
TRIGGER_TIMEOUT_SECONDS = 1.0
TRIGGER_LABELS = (
    *("Plan", "Tensors", "Seal", "FlowReport", "Reduce", "Upload", "WeightGradient"),
    *("ReduceReport", "Prepare", "StoreBlobs", "Prepared", "WeightsDelta"),
    *("write blobs", "sync blobs", "log append", "log append", "log confirmed_length"),
)
"""A fault strikes a few effects after one of these, which covers every phase of a step."""
RECOVERY_TRIGGER_LABELS = (
    *("RequestPromise", "log promise", "log append", "log truncate", "etcd append", "Entries"),
    *("Abort", "Aborted", "BlobChunk", "write blobs", "Admission", "WeightsChunk", "Prepared"),
)
"""The same for a fault that strikes while the cluster recovers from another."""


@dataclass(frozen=True)
class SimulationResult:
    """What a seed without a violation exercised."""

    trace_hash: str
    """Covers the time, the endpoints and the content of every message."""
    counts: Counter[str]
    """The records and the faults by type, the messages, and the simulated seconds."""


def run_seed(seed: int) -> SimulationResult:
    """Raise `ViolationError`, or any exception that escapes a node or one of its handlers."""
    return Simulation(seed).run()


class Simulation:
    """Connects the cluster to the checkers, and schedules the faults."""

    def __init__(self, seed: int) -> None:
        self.world = world = World(seed)
        self.scenario = self.draw_scenario()
        sampler = Sampler(self.scenario.config)
        self.cluster = Cluster(FakeNetwork(world, self._check_message), self.scenario, sampler)
        self.cluster.on_record = self._check_record
        self.checker = RunChecker(self.cluster, sampler)
        self.timeline, self.durability = self.checker.timeline, self.checker.durability
        self.injector = FaultInjector(self.cluster, self.durability)
        self._accepted_mirrors: set[Process | None] = set()
        self._result_senders: set[Process | None] = set()
        self._fault_end_time = 0.0
        """A slow machine's delay, or a delayed restart, outlasts the healing of its fault."""
        self._trace = blake3()
        self._counts: Counter[str] = Counter()

    def draw_scenario(self) -> Scenario:
        return create_scenario(self.world.random)

    def run(self) -> SimulationResult:
        logger.info("%s", self.scenario.describe())
        try:
            with self.checker.check_run(), contextlib.ExitStack() as patches:
                for name, value in self.scenario.constants.items():
                    patches.enter_context(mock.patch(name, value))
                self.world.loop.run_simulation(self.run_episodes())
        finally:
            cluster = self.cluster
            machines = (*cluster.machines, *cluster.removed_machines, cluster.operator)
            processes = [machine.process for machine in machines]
            self.world.loop.shut_down([process for process in processes if process is not None])
        self._counts["seconds"] = round(self.world.loop.now)
        return SimulationResult(self._trace.hexdigest(), self._counts)

    async def run_episodes(self) -> None:
        generator = self.world.random
        self.start_machines()
        if generator.random() < 0.8:
            await self.require_commits(1)
        for _ in range(EPISODE_COUNT):
            self.injector.save_images()
            episodes = [
                self._overlap_faults,
                self._fail_one_machine,
                self.fail_one_link,
                self._stall_one_stage,
                self.swap_quorum,
            ]
            await generator.choices(episodes, weights=[6, 3, 1, 1, 1])[0]()
            self.durability.check_copies()
        await self._require_evictions()
        await self.require_commits(2)
        await self._wait_for_progress(
            lambda: self.durability.is_repaired, "the lost disk is repaired"
        )

    def start_machines(self) -> None:
        for machine in self.cluster.machines:
            self.world.schedule(self.world.random.uniform(0, 0.5), machine.start_process)

    async def require_commits(self, count: int) -> None:
        """Wait for `count` more commits, or raise `ViolationError`.

        If `count` exceeds 1, the last of them must be of an attempt that is not open yet.
        """
        timeline, steps = self.timeline, self.timeline.all_steps
        target_count = len(steps) + count
        min_number = timeline.attempt_count + self._get_depth() if count > 1 else 0
        await self._wait_for_progress(
            lambda: len(steps) >= target_count and steps[-1].commit.attempt.number >= min_number,
            f"{target_count} steps are committed",
        )

    async def _require_evictions(self) -> None:
        """Without faults, every attempt counts, even one in which an attacker gets no task."""
        attacks = {key: item for key, item in self.cluster.attacks.items() if is_gross_attack(item)}
        start_step = max((attack.start_step for attack in attacks.values()), default=0)
        self._result_senders.clear()  # A worker can notice a dead connection long after its fault.
        await self._wait_for_progress(
            lambda: self._have_machines_rejoined() and len(self.timeline.steps) >= start_step,
            f"all machines have rejoined, and {start_step} steps are committed",
        )
        await self._wait_for_progress(
            lambda: attacks.keys() <= self._get_evicted_names() | self._get_working_names(),
            f"{sorted(attacks)} have sent a result since the last fault",
            MAX_ATTEMPTS_TO_EVICT,
        )
        await self._wait_for_progress(
            lambda: attacks.keys() <= self._get_evicted_names(),
            f"{sorted(attacks)} are evicted",
            MAX_ATTEMPTS_TO_EVICT,
        )

    def _get_evicted_names(self) -> set[str]:
        timeline = self.timeline
        return {item.name for item in timeline.identities if item.worker_id in timeline.evictions}

    def _get_working_names(self) -> set[str]:
        return {item.name for item in self.cluster.workers if item.process in self._result_senders}

    def _get_depth(self) -> int:
        return self.timeline.depths[-1][-1] if self.timeline.depths else 0

    async def _overlap_faults(self) -> None:
        """Any faults, each during the recovery from the last. Only safety is required."""
        generator = self.world.random
        heals = [await self._inject_fault(generator.choice(self.injector.faults), TRIGGER_LABELS)]
        for _ in range(generator.choice([0, 1, 2, 4, 8])):
            await self._hold_faults(generator.choice([0.0, 0.3, 2.0, 5.0]))
            if heals and generator.random() < 0.5:
                heals.pop(generator.randrange(len(heals)))()
            fault = generator.choice(self.injector.faults)
            heals.append(await self._inject_fault(fault, RECOVERY_TRIGGER_LABELS))
        generator.shuffle(heals)
        for heal in heals:
            await self._hold_faults(generator.choice([0.05, 1.0, 4.0, 12.0]))
            heal()

    async def _fail_one_machine(self) -> None:
        """Steps must commit while any one redundant machine is out."""
        cluster, generator = self.cluster, self.world.random
        await self.require_commits(1)
        await self._wait_for_progress(self._have_machines_rejoined, "all machines have rejoined")
        candidates = [generator.choice(cluster.workers)]
        if len(cluster.verifiers) > 2 and self.durability.is_repaired:
            candidates += generator.choices(cluster.verifiers, k=3)
        if len(cluster.coordinators) > 1 and self.durability.is_repaired:
            candidates += 2 * [
                item for item in cluster.coordinators if item.name == self.timeline.leader
            ]
        fault = generator.choice(self.injector.outages)
        victim = generator.choice(candidates)
        heal = await self._inject_fault(fault, TRIGGER_LABELS, victim)
        await (self.require_commits(2) if self.is_redundant(victim) else self._hold_faults(12.0))
        heal()

    def is_redundant(self, machine: Machine) -> bool:
        """Return whether each stage keeps enough honest workers to audit each other."""
        cluster = self.cluster
        excluded = {machine.name, *self._get_evicted_names(), *cluster.attacks}
        return all(
            sum(worker.name not in excluded for worker in workers)
            >= cluster.config.verification.min_worker_count
            for workers in cluster.stage_workers
        )

    async def fail_one_link(self) -> None:
        """Steps must commit while a link of one of three or more verifiers is out."""
        await self.require_commits(1)
        await self._wait_for_progress(self._have_machines_rejoined, "all machines have rejoined")
        if len(self.cluster.verifiers) > 2 and self.durability.is_repaired:
            victim = self.world.random.choice(self.cluster.verifiers)
            faults = [self.injector.cut_verifier_link, self.injector.cut_one_route]
            heal = await self._inject_fault(
                self.world.random.choice(faults), TRIGGER_LABELS, victim
            )
            await self.require_commits(3)
            heal()

    async def swap_quorum(self) -> None:
        """Commit on a bare majority, lose one of its disks, and restart all but the rest."""
        cluster, generator = self.cluster, self.world.random
        await self.require_commits(1)
        await self._wait_for_progress(self._have_machines_rejoined, "all machines have rejoined")
        victim, *others = generator.sample(cluster.verifiers, len(cluster.verifiers))
        minority, holders = others[: len(others) // 2], others[len(others) // 2 :]
        leaders = [item for item in cluster.coordinators if item.name == self.timeline.leader]
        standbys = [item for item in cluster.coordinators if item not in leaders]
        logger.info("fault: %s will be the only reachable holder", victim.name)
        self._counts["swap_quorum"] += 1
        heals = [self.injector.cut_power(item) for item in (*minority, *standbys)]
        await self._hold_faults(12.0)
        heals.append(self.injector.lose_disk(victim))
        last_heals = [self.injector.cut_power(item) for item in (*holders, *leaders)]
        for heal in heals:
            heal()
        await self._hold_faults(12.0)
        for heal in last_heals:
            heal()

    async def _stall_one_stage(self) -> None:
        """A stage with at most a third of its workers must commit nothing new, and be named."""
        await self.require_commits(1)
        await self._wait_for_progress(self._have_machines_rejoined, "all machines have rejoined")
        stage_index = self.world.random.randrange(len(self.cluster.stage_workers))
        logger.info("fault: stage %d loses its workers", stage_index)
        self._counts["empty_stage"] += 1
        evicted_names = self._get_evicted_names()
        workers = [
            item
            for item in self.cluster.stage_workers[stage_index]
            if item.name not in evicted_names
        ]
        workers.sort(key=lambda worker: worker.name not in self.cluster.attacks)
        live_count = self.world.random.choice([0, len(workers) // 3])
        heals = [self.injector.cut_power(worker) for worker in workers[live_count:]]
        # The open attempts may already have all the results of this stage.
        max_commit_count = len(self.timeline.all_steps) + self._get_depth()

        def is_stall_reported() -> bool:
            stalls = [stall for status in self.cluster.get_statuses() for stall in status.stalls]
            return any(stall.stage_index == stage_index and stall.cause for stall in stalls)

        if not await self._wait_until(is_stall_reported, STALL_REPORT_SECONDS):
            raise ViolationError(
                "P6", f"no stall names stage {stage_index}: {self._describe_stalls()}"
            )
        await asyncio.sleep(1.0)
        if len(self.timeline.all_steps) > max_commit_count:
            raise ViolationError("P6", f"a step commits while stage {stage_index} has no quorum")
        for heal in heals:
            heal()

    async def _inject_fault(
        self, fault: Fault, labels: tuple[str, ...], victim: Machine | None = None
    ) -> Heal:
        """Inject `fault` between two effects, by default often on the machine that acts."""
        generator, cluster = self.world.random, self.cluster
        machines = (
            cluster.trusted_machines if fault in self.injector.disk_faults else cluster.machines
        )
        trigger_labels = generator.sample(labels, 1 if labels is TRIGGER_LABELS else 4)
        remaining_count = generator.choice([0, 0, 1, 2, 4, 8])
        is_triggered = False
        heals: list[Heal] = []

        def inject_fault(actor_name: str) -> None:
            self.world.on_effect = lambda process, label: None
            actors = [machine for machine in machines if machine.name == actor_name]
            leaders = [machine for machine in machines if machine.name == self.timeline.leader]
            groups = [actors, actors, leaders, cluster.verifiers, machines]
            machine = victim or generator.choice(generator.choice(groups) or machines)
            description = f"{fault.__name__} on {machine.name}"
            logger.info("fault: %s", description)
            self._counts[fault.__name__] += 1
            heals.append(functools.partial(self._heal_fault, description, fault(machine)))

        def count_effect(process: Process, label: str) -> None:
            nonlocal is_triggered, remaining_count
            is_triggered |= label in trigger_labels
            remaining_count -= is_triggered
            if remaining_count < 0:
                inject_fault(process.name)

        self.world.on_effect = count_effect
        if not await self._wait_until(lambda: bool(heals), TRIGGER_TIMEOUT_SECONDS):
            inject_fault("")
        return heals[0]

    def _heal_fault(self, description: str, heal: Heal) -> None:
        logger.info("heal: %s", description)
        self.durability.check_copies()
        heal()
        self._fault_end_time = self.world.delay_end_time

    async def _hold_faults(self, seconds: float) -> None:
        """Wait, but not while steps commit: those cost CPU time and explore little."""
        target_count = len(self.timeline.all_steps) + 1
        await self._wait_until(lambda: len(self.timeline.all_steps) >= target_count, seconds)

    def _have_machines_rejoined(self) -> bool:
        """A restarted verifier is still out until a leader has accepted its mirror."""
        return all(machine.process is not None for machine in self.cluster.machines) and all(
            machine.process in self._accepted_mirrors for machine in self.cluster.verifiers
        )

    async def _wait_until(self, condition: Callable[[], bool], timeout_seconds: float) -> bool:
        deadline = self.world.loop.now + timeout_seconds
        while not condition():
            if self.world.loop.now >= deadline:
                return False
            await asyncio.sleep(0.02)
        return True

    async def _wait_for_progress(
        self,
        condition: Callable[[], bool],
        description: str,
        attempt_limit: int = MAX_ATTEMPTS_WITHOUT_PROGRESS,
    ) -> None:
        await self._wait_until(condition, self._fault_end_time - self.world.loop.now)
        max_attempt_count = self.timeline.attempt_count + attempt_limit
        for _ in range(round(PROGRESS_TIMEOUT_SECONDS / OPERATOR_DELAY_SECONDS)):
            if await self._wait_until(
                lambda: condition() or self.timeline.attempt_count >= max_attempt_count,
                OPERATOR_DELAY_SECONDS,
            ):
                break
            if MISSING_EVIDENCE_PREFIX in self._describe_stalls() and self._are_receipts_missing():
                self._counts["operator_receipt"] += 1
                # The oldest possible receipt, so that it hides no bug in the quorum rules.
                self.cluster.start_operator(GetStatus(EMPTY_POSITION))
        if not condition():
            raise ViolationError(
                "progress", f"expected that {description}; {self._describe_stalls()}"
            )

    def _are_receipts_missing(self) -> bool:
        """Each worker of a commit must have a receipt, until a restore invalidates it."""
        timeline = self.timeline
        records = (item for item in timeline.records[::-1] if isinstance(item, Commit | Restore))
        if not isinstance(commit := next(records, None), Commit):
            return True
        ids = {key for stage in commit.stages for key in (*stage.contributors, *stage.auditors)}
        names = {item.name for item in timeline.identities if item.worker_id in ids}
        names -= self._get_evicted_names()
        available = {item.name for item in self.cluster.workers} - self._list_impaired_workers()
        return 2 * len(names - available) >= len(names)

    def _list_impaired_workers(self) -> frozenset[str]:
        """Return the workers that a fault stops, cuts off, or makes violate the protocol."""
        network = self.cluster.network
        names = set(+network.hostile_machines).union(*+network.blocked_routes)
        return frozenset(
            item.name
            for item in self.cluster.workers
            if item.process is None or item.process.is_paused or item.name in names
        )

    def _describe_stalls(self) -> str:
        return str([(status.state, status.stalls) for status in self.cluster.get_statuses()])

    def _check_message(self, source: str, destination: str, message: Message) -> None:
        self._counts["messages"] += 1
        self._trace.update(f"{self.world.loop.now} {source} {destination}".encode())
        self._trace.update(encode_frame(FrameKind.NOTIFICATION, 0, message))
        if isinstance(message, AppendResult) and message.is_current:
            self._accepted_mirrors.add(get_current_process())
        elif isinstance(message, Tensors):
            self._result_senders.add(get_current_process())
        logger.debug("to %s: %.200s", destination, message)
        try:
            self.checker.add_message(source, destination, message)
        except Exception as error:  # The node that sends the message must not catch it.
            self.world.loop.fail(error)

    def _check_record(self, index: int, record: Record) -> None:
        if index == len(self.timeline.records):
            logger.info("record: %.300s", record)
            self._counts[type(record).__name__] += 1
            if isinstance(record, Commit):
                self._counts[f"staleness_{record.staleness}"] += 1
            if isinstance(record, Commit | Refusal) and (names := self._list_impaired_workers()):
                self.cluster.events.append(WorkersImpaired(record.attempt.number, names, node=""))
        try:
            self.checker.add_record(index, record)
        except Exception as error:
            self.world.loop.fail(error)
