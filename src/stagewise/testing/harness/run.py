"""A training run of the production nodes in one process, with simulated attackers.

    with Harness(config, Scenario()) as harness:
        harness.add_attacks(["noise,count=48,start_step=20"])
        harness.run_steps(50)
        records = harness.get_worker_records()

Virtual time passes only within the `run_*` methods, and a run is a pure function of its settings.
Computation takes almost no virtual time, so goodput reflects the links and the timeouts.
"""

import asyncio
import collections
from collections.abc import Callable, Collection, Coroutine, Sequence
from typing import Any, Self

import msgspec
from torch import Tensor

from stagewise.adversaries.specification import parse_attack_spec, place_attacks
from stagewise.config import RunConfig
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_validation_loss
from stagewise.protocol.base import Message
from stagewise.protocol.records import Commit, Record, StepRoutes
from stagewise.protocol.status import RunStatus, SetPaused
from stagewise.testing.harness.cluster import SimulatedCluster
from stagewise.testing.harness.faults import FaultSchedule
from stagewise.testing.harness.report import RunTotals, WorkerRecord
from stagewise.testing.harness.scenario import Scenario, patch_learning_rate
from stagewise.testing.harness.summed_uploads import record_summed_digests
from stagewise.testing.harness.workers import SimulatedWorker
from stagewise.testing.harness.workload import Workload
from stagewise.training.snapshot import rebuild_state
from stagewise.transport.host import Result
from stagewise.transport.link import LinkProfile

POLL_SECONDS = 0.01
JOIN_POLL_SECONDS = 0.25
JOIN_TIMEOUT_SECONDS = 30.0
STALL_TIMEOUT_SECONDS = 120.0
UPLINK_QUANTILES = {"slowest": 0.0, "ordinary": 0.75, "fastest": 1.0}


class StallError(Exception):
    """The run made no progress for `STALL_TIMEOUT_SECONDS` of virtual time."""


def select_attacker_index(
    profiles: Sequence[LinkProfile], excluded: Collection[int], slot: int, links: str
) -> int:
    """Return the index in `profiles` that `links`, a `Scenario.attacker_links`, selects next."""
    order, target_rank = list(range(len(profiles))), float(slot)
    if links == "both_ends":
        links = ("fastest", "slowest")[len(excluded) % 2]
    if links != "random":
        order.sort(key=lambda index: profiles[index].uplink_bits_per_second)
        target_rank = UPLINK_QUANTILES[links] * (len(order) - 1)
    ranks = (rank for rank, index in enumerate(order) if index not in excluded)
    return order[min(ranks, key=lambda rank: abs(rank - target_rank))]


class Harness:
    """One training run. `totals` accumulates its measurements."""

    def __init__(
        self, config: RunConfig, scenario: Scenario, workload: Workload | None = None
    ) -> None:
        self.config, self.scenario = config, scenario
        self.workload = workload or Workload(config, scenario)
        self._summed_digests: set[bytes] = set()
        self.totals = RunTotals(self.workload)
        self.cluster = SimulatedCluster(config, self.workload, self._add_record)
        self._faults = FaultSchedule(self.cluster, scenario)
        self._shared_tensors: dict[str, Tensor] = {}
        self._is_started = False
        for stage_index in range(config.model.stage_count):
            for slot in range(scenario.absent_count):
                worker = self._select_honest_worker(stage_index, slot, scenario.attacker_links)
                worker.machine.kill_process()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.cluster.shut_down()

    @property
    def virtual_seconds(self) -> float:
        return self.cluster.world.loop.now

    def add_attacks(self, attacks: Sequence[str]) -> None:
        """Turn honest workers hostile, in the stages that `stagewise local --attack` selects."""
        placed = place_attacks(
            [parse_attack_spec(attack) for attack in attacks],
            self.config.model.stage_count,
            self.config.local.workers_per_stage,
            self.config.training.seed,
        )
        framing_workers = []
        for (stage_index, slot), spec in placed.items():
            worker = self._select_honest_worker(stage_index, slot, self.scenario.attacker_links)
            worker.start_attack(spec, self._shared_tensors)
            if spec.options.get("victim_only") and stage_index > 0:
                framing_workers.append(worker)
        for worker in framing_workers:
            stage_index = worker.record.stage_index - 1
            worker.victim = self._select_honest_worker(stage_index, 0, "ordinary")

    def run_steps(self, step_count: int, max_refusal_count: int = 100) -> None:
        """Run until `step_count` steps are committed in total, or too many attempts are refused."""
        while self.totals.step_count < step_count and max_refusal_count > 0:
            max_refusal_count -= not self.run_attempt()

    def run_attempt(self) -> bool:
        """Run until an attempt ends, and return whether it committed. May raise `StallError`."""
        totals = self.totals
        step_count, attempt_count = totals.step_count, totals.attempt_count
        self.run_until(lambda: totals.attempt_count > attempt_count)
        return totals.step_count > step_count

    def run_until(self, condition: Callable[[], object]) -> None:
        """Run until `condition` holds, or raise `StallError`."""
        if not self._is_started:
            self._is_started = True
            self._run_coroutine(self._wait_for_workers())
            self.call_coordinator(SetPaused(is_paused=False))
        self._run_coroutine(self._wait_until(condition))

    def call_coordinator(self, request: Message) -> None:
        """Send an operator's request, and run until it is answered."""
        self._run_coroutine(self.cluster.call_coordinator(request))

    def get_status(self) -> RunStatus | None:
        return self._run_coroutine(self.cluster.get_status())

    def create_summary(self) -> dict[str, object]:
        records = self.get_worker_records()
        return self.totals.create_summary() | {
            "fault_counts": self._faults.counts,
            "false_evictions": [record for record in records if record.is_false_eviction],
            "false_strikes": [record for record in records if record.false_strike],
            "attackers": [record for record in records if record.attack],
        }

    def get_worker_records(self) -> list[WorkerRecord]:
        state = self.totals.state
        records = {worker.record.name: worker.record for worker in self.cluster.workers}
        for worker_id, identity in state.workers.items():
            record = records[identity.invitation_id]
            record.committed_step_count = state.committed_step_counts[worker_id]
            if (eviction := state.evictions.get(worker_id)) is not None:
                record.evicted_step, record.evidence = eviction.step, eviction.evidence
                record.evicted_attempt = eviction.last_attempt_number
        return list(records.values())

    def rebuild_weights(self) -> list[Tensor]:
        """Return each stage's committed weights, from the verifiers' disks."""
        weights = []
        for stage_index, stage in enumerate(self.totals.state.stages):
            if stage is None:
                raise ValueError("no step is committed")
            snapshot, *updates = map(self.cluster.read_blob, (stage.snapshot, *stage.updates))
            layout = create_layout(self.config.model, stage_index)
            weights.append(rebuild_state(layout, snapshot, updates).weights)
        return weights

    def compute_validation_loss(self, sample_count: int = 1024) -> float:
        samples = self.workload.get_validation_samples(sample_count)
        return compute_validation_loss(self.config.model, self.rebuild_weights(), samples)

    def _select_honest_worker(self, stage_index: int, slot: int, links: str) -> SimulatedWorker:
        workers = self.cluster.list_workers(stage_index)
        excluded = {index for index, item in enumerate(workers) if not item.is_honest_and_running}
        profiles = [worker.link.profile for worker in workers]
        return workers[select_attacker_index(profiles, excluded, slot, links)]

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        with (
            patch_learning_rate(self.scenario.spike_interval),
            record_summed_digests(self._summed_digests),
        ):
            return self.cluster.world.loop.run_simulation(coroutine)

    async def _wait_until(self, condition: Callable[[], object]) -> None:
        deadline = self.virtual_seconds + STALL_TIMEOUT_SECONDS
        while not condition():
            if self.virtual_seconds > deadline:
                status = await self.cluster.get_status()
                cause = status and f"{status.state}: {status.stalls}"
                raise StallError(f"no progress at step {self.totals.step_count}; {cause}")
            await asyncio.sleep(POLL_SECONDS)

    async def _wait_for_workers(self) -> None:
        """The first step waits for every worker, except on a link that takes very long."""
        while self.virtual_seconds < JOIN_TIMEOUT_SECONDS:
            await asyncio.sleep(JOIN_POLL_SECONDS)
            if status := await self.cluster.get_status():
                ready_count = sum(
                    item.state in ("active", "shadow", "unverified") for item in status.workers
                )
                if ready_count == sum(bool(item.machine.process) for item in self.cluster.workers):
                    return

    def _add_record(self, record: Record) -> None:
        try:
            self.totals.add_record(record)
            if isinstance(record, Commit):
                self._count_corruption(record)
                self._faults.draw_faults(self.totals.step_count)
        except Exception as error:  # The coordinator that reports the record must not catch it.
            self.cluster.world.loop.fail(error)

    def _count_corruption(self, commit: Commit) -> None:
        routes = msgspec.msgpack.decode(self.cluster.read_blob(commit.routes), type=StepRoutes)
        identities = self.totals.state.workers
        shares: dict[str, dict[int, list[str]]] = collections.defaultdict(dict)
        for microbatch, sample_id in enumerate(self.totals.last_sample_ids):
            for hop in routes.hops.get(sample_id, ()):
                names = [identities[worker_id].invitation_id for worker_id in hop.workers]
                for name in names:
                    shares[name][microbatch] = names
        for worker in self.cluster.workers:
            worker.count_corruption(
                commit.attempt.number, shares[worker.record.name], self._summed_digests
            )
