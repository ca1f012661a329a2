"""Stages leave a slow verifier for a faster one, and for no other reason. All times are virtual."""

import functools

import pytest

from stagewise.coordinator.lost_time import LostTimeMeter
from stagewise.coordinator.slowness import SlownessMonitor
from stagewise.coordinator.verifier_backoff import MIN_BACKOFF_SECONDS
from stagewise.protocol.performance import Performance, ResourceSample, TrafficSample
from stagewise.protocol.records import Assignment, Placement
from stagewise.protocol.status import SetPaused
from stagewise.protocol.trusted import Probe
from stagewise.testing.harness.run import Harness
from stagewise.transport.link import LinkProfile
from stagewise.verifier.node import DISK_TIMEOUT_SECONDS
from stagewise.verifier.scheduling.pool import WorkerPool
from tests.verifier import test_scheduling
from tests.verifier.test_worker_sessions import run_for_seconds

STAGE_COUNT = 3
BACKUP_INDEX, STANDBY_INDEX = 3, 4
"""The first only holds the second copy of the last stage, and the second holds nothing."""
OBSERVATION_SECONDS = 14
# Probes would be most of a smaller model's traffic, and polls wait in the link's only queue.
LINK_OVERRIDES = [
    "model.hidden_size=64",
    "model.intermediate_size=176",
    "cluster.failover_seconds=4",
]


def create_harness(*overrides, verifier_count=5, worker_count=2) -> Harness:
    harness = test_scheduling.create_harness(
        worker_count,
        f"model.stage_count={STAGE_COUNT}",
        f"model.layer_count={STAGE_COUNT}",
        f"local.verifier_count={verifier_count}",
        "training.microbatch_count=8",
        "training.overlap_ramp_steps=0",
        *overrides,
    )
    for worker in harness.cluster.workers:
        worker.link.profile = LinkProfile(1e9, 1e9, 0.2)
    return harness


def record_moves(harness):
    """Run the first steps, and return the list that receives the later placements."""
    harness.run_steps(6)
    moves, add_record = [], harness.totals.add_record

    def add_observed_record(record):
        add_record(record)
        if isinstance(record, Assignment):
            moves.append(record.placements)

    harness.totals.add_record = add_observed_record
    return moves


def throttle_process(machine, running_fraction=0.1, period_seconds=0.5):
    world = machine.world

    def pause_process():
        machine.process.is_paused, now = True, world.loop.now
        end_time = now + (1 - running_fraction) * period_seconds
        world.schedule(end_time, world.loop.resume_process, machine.process)
        world.schedule(now + period_seconds, pause_process)

    pause_process()


def slow_down_processor(machine):
    """The stages of these runs compute on the event loop, where the simulator takes no time."""

    def add_cpu_time():
        machine.process.cpu_seconds += 0.1
        machine.world.schedule(machine.world.loop.now + 0.1, add_cpu_time)

    machine.compute_seconds *= 10
    add_cpu_time()


def slow_down_processor_and_steps(machine):
    slow_down_processor(machine)
    slow_down_disk(machine)


def saturate_processor(machine):
    slow_down_processor(machine)
    machine.compute_seconds /= 10


def slow_down_disk(machine):
    machine.world.outlier_factor, machine.disk.latency_seconds = 1, 0.4


def slow_down_link(machine):
    machine.network.get_link(machine.name).profile = LinkProfile(1.2e6, 1.2e6)


def list_holders(harness):
    return {name for placement in harness.totals.state.placements for name in placement.holders}


def get_warnings(harness):
    return "\n".join(harness.get_status().warnings)


@pytest.mark.parametrize(
    ("slow_down", "index", "resource"),
    [
        (throttle_process, 1, "process"),
        (functools.partial(throttle_process, period_seconds=1.5), BACKUP_INDEX, "process"),
        (functools.partial(throttle_process, running_fraction=0.6), 1, "process"),
        (slow_down_processor_and_steps, 1, "processor"),
        (slow_down_disk, 1, "disk"),
        (slow_down_disk, BACKUP_INDEX, "disk"),
        (slow_down_link, 1, "link"),
    ],
)
def test_stages_leave_a_slow_verifier_once(slow_down, index, resource):
    with create_harness(*LINK_OVERRIDES * (resource == "link")) as harness:
        moves, machine = record_moves(harness), harness.cluster.verifiers[index]
        slow_down(machine)
        run_for_seconds(harness, 7 * harness.config.cluster.failover_seconds)
        assert len(moves) == 1 and machine.name not in list_holders(harness)
        assert len({placement.owner for placement in moves[0]}) == STAGE_COUNT
        harness.run_steps(harness.totals.step_count + 8)
        assert len(moves) == 1
        expected = f"{machine.name} has lost its stages, because its {resource} "
        [warning] = harness.get_status().warnings
        assert warning.startswith(expected)


@pytest.mark.parametrize("slow_down", [throttle_process, slow_down_disk])
def test_no_stage_moves_if_all_verifiers_are_slow(slow_down):
    with create_harness() as harness:
        moves = record_moves(harness)
        for machine in harness.cluster.verifiers[:STANDBY_INDEX]:
            slow_down(machine)
        run_for_seconds(harness, 2 * OBSERVATION_SECONDS)
        assert not moves and not get_warnings(harness)


def test_no_stage_moves_for_more_work_or_for_slowness_that_delays_nothing():
    with create_harness() as harness:
        moves, verifiers = record_moves(harness), harness.cluster.verifiers
        saturate_processor(verifiers[2])
        verifiers[0].compute_seconds *= 10
        verifiers[1].disk.latency_seconds *= 10
        run_for_seconds(harness, OBSERVATION_SECONDS)
        assert not moves and not get_warnings(harness)


def test_stages_leave_a_verifier_that_is_slow_from_the_start():
    with create_harness() as harness:
        throttle_process(harness.cluster.verifiers[1])
        harness.run_steps(20)
        assert "verifier-1" not in list_holders(harness)


@pytest.mark.parametrize(
    "slow_down", [slow_down_processor, functools.partial(throttle_process, period_seconds=0.04)]
)
def test_slow_processor_that_delays_no_step_keeps_its_stage(slow_down):
    with create_harness() as harness:
        moves = record_moves(harness)
        slow_down(harness.cluster.verifiers[1])
        run_for_seconds(harness, 2 * OBSERVATION_SECONDS)
        assert not moves
        [warning] = harness.get_status().warnings
        assert warning.startswith("verifier-1 is slow: its processor") and warning.endswith("speed")


def test_no_stage_moves_if_its_workers_fill_the_link():
    with create_harness(*LINK_OVERRIDES) as harness:
        cluster, machine = harness.cluster, harness.cluster.verifiers[1]
        for verifier in cluster.verifiers:
            machine.network.get_link(verifier.name).profile = LinkProfile(1e7, 1e9)
        moves, worker_name = record_moves(harness), cluster.list_workers(1)[0].machine.name

        def send_unrequested_bytes():
            for socket in machine.network.sockets:
                if (socket.process.name, socket.peer.process.name) == (machine.name, worker_name):
                    socket.connection.notify(Probe(bytes(120_000)))
            machine.world.schedule(machine.world.loop.now + 0.1, send_unrequested_bytes)

        machine.world.schedule(machine.world.loop.now, send_unrequested_bytes)
        run_for_seconds(harness, OBSERVATION_SECONDS)
        assert not moves and not get_warnings(harness)


def test_no_stage_moves_for_its_slow_workers():
    with create_harness() as harness:
        moves = record_moves(harness)
        for worker in harness.cluster.list_workers(1):
            throttle_process(worker.machine)
            worker.link.profile = LinkProfile(2e5, 2e5, 0.2)
        run_for_seconds(harness, 2 * OBSERVATION_SECONDS)
        assert not moves and not get_warnings(harness)


@pytest.mark.parametrize("slow_down", [throttle_process, slow_down_disk])
def test_stage_does_not_move_to_a_standby_that_is_as_slow(slow_down):
    with create_harness() as harness:
        moves = record_moves(harness)
        slow_down(harness.cluster.verifiers[STANDBY_INDEX])
        harness.cluster.verifiers[BACKUP_INDEX].memory_bytes = 1
        run_for_seconds(harness, OBSERVATION_SECONDS / 2)
        slow_down(harness.cluster.verifiers[1])
        run_for_seconds(harness, OBSERVATION_SECONDS)
        harness.run_steps(harness.totals.step_count + 4)
        assert len(moves) == 1 and not list_holders(harness) & {"verifier-1", "verifier-4"}


def test_stage_does_not_return_to_a_verifier_that_restarts_slow():
    with create_harness(verifier_count=STAGE_COUNT) as harness:
        moves, machine = record_moves(harness), harness.cluster.verifiers[1]
        machine.kill_process()
        harness.run_until(lambda: moves)
        machine.start_process()
        throttle_process(machine)
        run_for_seconds(harness, 2 * OBSERVATION_SECONDS)
        assert len(moves) == 1
        assert get_warnings(harness).startswith("verifier-1 is slow: its process was paused")


@pytest.mark.parametrize("restart_count", [1, 2])
def test_new_leader_continues_the_backoff_of_a_slow_verifier(restart_count):
    with create_harness(verifier_count=STAGE_COUNT) as harness:
        moves, machine = record_moves(harness), harness.cluster.verifiers[1]
        latency_seconds = machine.disk.latency_seconds
        slow_down_disk(machine)
        harness.run_until(lambda: moves)
        machine.disk.latency_seconds = latency_seconds
        run_for_seconds(harness, 5)
        for _ in range(restart_count):
            harness.cluster.coordinators[0].kill_process()
            harness.cluster.coordinators[0].start_process()
            run_for_seconds(harness, OBSERVATION_SECONDS)
        assert machine.name not in list_holders(harness)
        assert get_warnings(harness).startswith("verifier-1 has lost its stages, because its disk")
        harness.call_coordinator(SetPaused(is_paused=True))
        run_for_seconds(harness, MIN_BACKOFF_SECONDS)
        assert harness.totals.state.placements[1].owner == machine.name


def test_stage_stays_on_a_slow_verifier_that_the_run_needs(monkeypatch):
    failures, add_failure = [], WorkerPool.add_failure

    def add_observed_failure(pool, worker_id):
        record = pool.detector.get_record(worker_id)
        add_failure(pool, worker_id)
        failures.append(pool.detector.get_record(worker_id) != record)

    with create_harness(verifier_count=STAGE_COUNT, worker_count=6) as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(2e6, 1e9, 0.02)
        moves = record_moves(harness)
        for machine in harness.cluster.verifiers:
            machine.memory_bytes = 1
        monkeypatch.setattr(WorkerPool, "add_failure", add_observed_failure)
        throttle_process(harness.cluster.verifiers[1], period_seconds=1.0)
        harness.run_steps(harness.totals.step_count + 12)
        assert not moves
        assert "verifier-1 is slow: its process was paused" in get_warnings(harness)
        assert not any(failures)


def test_slow_verifier_regains_its_stages_if_the_run_needs_it():
    with create_harness(verifier_count=4) as harness:
        moves, verifiers = record_moves(harness), harness.cluster.verifiers
        throttle_process(verifiers[1])
        harness.run_until(lambda: moves)
        harness.run_steps(harness.totals.step_count + 2)
        for machine in (verifiers[0], verifiers[2]):
            machine.memory_bytes = 1
        run_for_seconds(harness, 2)
        verifiers[3].kill_process()
        harness.run_steps(harness.totals.step_count + 6)
        assert harness.totals.state.placements[1].owner == "verifier-1"


def test_restarted_verifier_does_not_interrupt_the_steps():
    with create_harness() as harness:
        moves, machine = record_moves(harness), harness.cluster.verifiers[1]
        machine.kill_process()
        harness.run_until(lambda: moves)
        machine.start_process()
        run_for_seconds(harness, OBSERVATION_SECONDS)
        assert len(moves) == 1 and not get_warnings(harness)


def test_busiest_verifier_of_a_saturated_machine_is_not_slow():
    """The fractions resemble those on one core that all nodes and two busy loops share."""
    monitor = SlownessMonitor()
    placements = [Placement(f"verifier-{index}", None) for index in range(STAGE_COUNT)]
    for number in range(20):
        performances = {
            placement.owner: Performance(
                number,
                late_fraction,
                paused_fraction,
                ResourceSample(1 - late_fraction, 0.9),
                ResourceSample(1.0, 0.1),
                TrafficSample(1.0, 1.0),
                TrafficSample(1.0, 1.0),
                {},
            )
            for placement, (late_fraction, paused_fraction) in zip(
                placements, [(0.5, 0.09), (0.7, 0.32), (0.65, 0.16)], strict=True
            )
        }
        monitor.update(performances, placements)
        assert monitor.get_slowness("verifier-1") is None


def test_wait_for_another_stage_is_no_loss_of_a_slow_verifier():
    meter = LostTimeMeter()
    placements = [Placement(f"verifier-{index}", None) for index in range(2)]
    for step_count in range(3):
        meter.advance_time(1.0, placements, step_count, 1.0, [0, 1], {})
    for name in ("verifier-0", "verifier-1"):
        meter.record_slowness(name)
        meter.record_speed(name, 0.1)
    meter.advance_time(10.0, placements, 2, 1.0, [0], {})
    assert meter.has_lost_move_cost("verifier-0") and not meter.has_lost_move_cost("verifier-1")


def test_refill_after_a_move_is_no_loss_only_for_its_expected_duration():
    meter = LostTimeMeter()
    placements = [Placement(f"verifier-{index}", None) for index in range(2)]
    for step_count in range(3):
        meter.advance_time(1.0, placements, step_count, 1.0, [0, 1], {})
    placements = [placements[0], Placement("verifier-2", None)]
    meter.record_slowness("verifier-0")
    meter.record_speed("verifier-0", 0.1)
    results = []
    for _ in range(8):
        meter.advance_time(1.0, placements, 2, 1.0, [0, 1], {})
        results.append(meter.has_lost_move_cost("verifier-0"))
    assert not any(results[:6]) and results[-1] and not meter.has_lost_move_cost("verifier-2")


def test_stage_leaves_a_verifier_that_becomes_slow_during_a_move():
    with create_harness(verifier_count=6) as harness:
        moves, verifiers = record_moves(harness), harness.cluster.verifiers
        verifiers[2].kill_process()
        harness.run_until(lambda: moves)
        step_count = harness.totals.step_count
        throttle_process(verifiers[1])
        harness.run_until(lambda: "verifier-1" not in list_holders(harness))
        assert len(moves) == 2 and harness.totals.step_count == step_count


def test_disk_that_was_hung_regains_its_stage_without_a_backoff():
    with create_harness(verifier_count=STAGE_COUNT) as harness:
        moves, machine = record_moves(harness), harness.cluster.verifiers[1]
        machine.disk.suspend_files()
        harness.run_until(lambda: moves)
        harness.call_coordinator(SetPaused(is_paused=True))
        run_for_seconds(harness, DISK_TIMEOUT_SECONDS + 5)
        machine.disk.resume_files()
        run_for_seconds(harness, OBSERVATION_SECONDS)
        assert harness.totals.state.placements[1].owner == machine.name


def test_stage_does_not_return_to_a_link_on_which_polls_time_out():
    with create_harness(*LINK_OVERRIDES[:2], verifier_count=STAGE_COUNT) as harness:
        moves, machine = record_moves(harness), harness.cluster.verifiers[1]
        machine.network.get_link(machine.name).profile = LinkProfile(5e5, 5e5)
        run_for_seconds(harness, 4 * OBSERVATION_SECONDS)
        assert len(moves) <= 1


def test_stage_leaves_a_verifier_that_keeps_restarting_within_the_timeout():
    with create_harness() as harness:
        moves, machine = record_moves(harness), harness.cluster.verifiers[1]
        for _ in range(3):
            machine.kill_process()
            machine.schedule_start(0.8)
            run_for_seconds(harness, 2)
        assert len(moves) == 1 and machine.name not in list_holders(harness)
