"""Workers move to a stage that has lost its own, under faults."""

import asyncio
from dataclasses import replace
from functools import partial
from itertools import product

import msgspec
import pytest

from stagewise.coordinator import enrolment
from stagewise.detection.detector import StageDetector
from stagewise.detection.state import decode_state
from stagewise.detection.worker_record import WorkerRecord
from stagewise.protocol.records import Rebalance, WorkerIdentity
from stagewise.protocol.settings import apply_stored_settings, flatten_config
from stagewise.testing.simulator import simulation
from stagewise.testing.simulator.scenario import create_scenario
from stagewise.testing.simulator.world import ViolationError

pytestmark = pytest.mark.usefixtures("single_thread")

MIN_WORKER_COUNT = 3 + 4
"""The quorums of a single donor of 7 members, and of a stage whose 7 members are absent."""
SHORTAGE_CAUSE = "too few workers to check each other"


def create_unpinned_scenario(generator, rebalance_seconds=2.0):
    scenario = create_scenario(generator)
    changes = {"local.pin_workers": False, "scheduling.rebalance_seconds": rebalance_seconds}
    config = apply_stored_settings(scenario.config, flatten_config(scenario.config) | changes)
    return replace(scenario, config=config, workers_per_stage=7, operator_eviction_slot=None)


class RebalancingSimulation(simulation.Simulation):
    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(2)
        self.injector.save_images()
        # A disconnection within an attempt gives each active worker a failure in its record.
        await self._inject_fault(self.disconnect_workers, ("Tensors",) * 4)
        await self.require_commits(2)
        stage_index = self.world.random.randrange(len(self.cluster.stage_workers))
        self.remove_workers(self.list_workers(stage_index))
        await self._overlap_faults()
        try:
            await self.require_commits(6)
        except ViolationError as error:
            names = {item.name for item in self.cluster.workers} - self._get_evicted_names()
            if len(names) >= MIN_WORKER_COUNT or SHORTAGE_CAUSE not in str(error):
                raise
            for _ in range(len(names), MIN_WORKER_COUNT):
                self.cluster.add_worker(self.scenario, int(not stage_index))
            await self.require_commits(6)

    def list_workers(self, stage_index):
        workers = self.cluster.workers
        return [item for item in workers if self.timeline.find_stage(item.name) == stage_index]

    def remove_workers(self, machines):
        for machine in machines:
            machine.cut_power()
            self.cluster.workers.remove(machine)
            self.cluster.machines.remove(machine)

    def disconnect_workers(self, _):
        return [self.injector.reset_connections(machine) for machine in self.cluster.workers].pop()


def list_lost_records(seed, monkeypatch):
    """Run `seed`, and return the moved workers whose new stage lacks their failures."""
    monkeypatch.setattr(simulation, "create_scenario", create_unpinned_scenario)
    run = RebalancingSimulation(seed)
    run.run()
    timeline, commit = run.timeline, run.timeline.steps[-1].commit
    records = timeline.records[: timeline.records.index(commit)]
    moves = [move for item in records if isinstance(item, Rebalance) for move in item.moves]
    assert moves
    lost_ids = []
    for move in moves:
        if move.record and move.worker_id not in timeline.evictions:
            state = decode_state(run.durability.read_blob(commit.stages[move.stage_index].detector))
            expected = msgspec.msgpack.decode(move.record, type=WorkerRecord)
            if state.records.get(move.worker_id, WorkerRecord()).backoff_end < expected.backoff_end:
                lost_ids.append(move.worker_id)
    return lost_ids


@pytest.mark.parametrize("seed", range(8))
def test_steps_commit_again_and_records_move_with_their_workers(seed, monkeypatch):
    assert not list_lost_records(seed, monkeypatch)


def test_workers_that_enrolled_without_is_pinned_move(monkeypatch):
    """Release 0.3.0 stored only the first five fields of an identity."""
    monkeypatch.setattr(enrolment, "WorkerIdentity", lambda *fields: WorkerIdentity(*fields[:5]))
    assert not list_lost_records(0, monkeypatch)


def test_lost_record_is_caught(monkeypatch):
    def reports_lost_record(seed):
        try:
            return list_lost_records(seed, monkeypatch)
        except ViolationError as violation:  # The history checker runs first.
            assert "lost a strike" in str(violation)
            return True

    monkeypatch.setattr(StageDetector, "import_record", lambda *arguments: None)
    assert any(map(reports_lost_record, range(8)))


class ShortageSimulation(RebalancingSimulation):
    """Two stages of 7 honest members keep 6 live workers, one fewer than their quorums need."""

    def draw_scenario(self):
        scenario = create_unpinned_scenario(self.world.random)
        changes = {
            "model.stage_count": 2,
            "model.layer_count": 2,
            "scheduling.min_workers_per_stage": 7,
        }
        config = apply_stored_settings(scenario.config, flatten_config(scenario.config) | changes)
        return replace(scenario, config=config, attacks={})

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(2)
        self.remove_workers([*self.list_workers(0), self.list_workers(1)[0]])
        # The open attempts may already have all results of stage 0.
        max_commit_count = len(self.timeline.all_steps) + self._get_depth()
        await asyncio.sleep(simulation.PROGRESS_TIMEOUT_SECONDS)
        assert len(self.timeline.all_steps) <= max_commit_count
        assert [len(self.list_workers(index)) for index in range(2)] == [3, 3]
        stalls = [stall for status in self.cluster.get_statuses() for stall in status.stalls]
        assert {stall.stage_index for stall in stalls} == {0}
        expected_cause = f"{SHORTAGE_CAUSE}: 3 of 10 members"
        assert all(expected_cause in item.cause and "add workers" in item.cause for item in stalls)
        self.cluster.add_worker(self.scenario, 1)
        await self.require_commits(6)


@pytest.mark.parametrize("seed", range(2))
def test_run_below_its_quorums_stalls_with_a_cause_until_a_newcomer_joins(seed):
    ShortageSimulation(seed).run()


class PartitionSimulation(simulation.Simulation):
    """Cuts off the coordinators and `verifier-0`. The workers' TCP backoff ends last."""

    async def run_episodes(self):
        cluster = self.cluster
        self.start_machines()
        await self.require_commits(6)
        self.first_record_index = len(self.timeline.records)
        minority = [cluster.verifiers[0], *cluster.coordinators]
        verifier_routes, worker_routes = (
            [(sender.name, receiver.name) for sender, receiver in product(senders, minority)]
            for senders in (cluster.verifiers[1:], cluster.workers)
        )
        cluster.network.blocked_routes.update(verifier_routes + worker_routes)
        for seconds, routes in ((60, verifier_routes), (15, worker_routes)):
            await asyncio.sleep(seconds)
            cluster.network.blocked_routes.subtract(routes)
        await self.require_commits(2)


@pytest.mark.parametrize("seed", range(2))
def test_partition_that_stalls_the_ledger_moves_no_worker(seed, monkeypatch):
    create = partial(create_unpinned_scenario, rebalance_seconds=30.0)
    monkeypatch.setattr(simulation, "create_scenario", create)
    run = PartitionSimulation(seed)
    run.run()
    records = run.timeline.records[run.first_record_index :]
    assert not [record for record in records if isinstance(record, Rebalance)]
