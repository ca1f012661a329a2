"""Fail a verifier or the leader of `home` in virtual time, and show where the lost time goes.

    python -m benchmarks.goodput.virtual.failover --seed 1 --faults kill leader_freeze

It takes the options of `benchmarks.goodput.virtual`, and runs at the speed of the 7B run, so that
every timeout has its true weight. After the warm-up, a forked copy of the process runs each fault.
One copy has no fault, and the lost step times are the mean delay of the last four commits against
it. Prints one JSON line for each fault. Its other times are the seconds since the fault.
"""

import argparse
import functools
import gc
import json
import logging
import multiprocessing
import random
import statistics
import sys
from collections.abc import Callable
from unittest import mock

import msgspec

from benchmarks.goodput.virtual import __main__ as virtual
from stagewise.deployment.configuration.run_file import load_config
from stagewise.protocol.records import Commit, Record
from stagewise.protocol.worker import Ready, WeightsChunk, WeightsDelta
from stagewise.testing.simulator.machine import Machine
from stagewise.training.optimizer import compute_scalars
from stagewise.training.replica_rebuild import ReplicaBuilder
from stagewise.training.snapshot import StateBuilder
from stagewise.training.state import StateUpdate, UpdateLog
from stagewise.verifier import stage
from stagewise.verifier.durability import StageStorage
from stagewise.verifier.stage import Stage
from stagewise.verifier.workers import StageWorkers
from stagewise.worker import node

REAL_SPEED = ["local.rate_scale=0.00390625", "local.worker_gflops=3.66", "local.delay_scale=1"]
COMPARED_COMMIT_COUNT = 4


def freeze_machine(machine: Machine) -> None:
    machine.process.is_paused = True


def partition_machine(machine: Machine) -> None:
    network = machine.network
    for name in network.latency_seconds:
        network.blocked_routes.update([(name, machine.name), (machine.name, name)])
    for socket in network.sockets:
        if machine.name in (socket.process.name, socket.peer.process.name):
            socket.write = lambda data: None


INJECTIONS = {
    "kill": Machine.kill_process,
    "freeze": freeze_machine,
    "partition": partition_machine,
    "power_loss": Machine.cut_power,
}
FAULTS = [*INJECTIONS, *(f"leader_{name}" for name in INJECTIONS)]


def make_state_recoverable() -> None:
    """Give the synthetic update logs their format, and let the workers declare their replicas."""
    apply_gradient, create_engine = stage.apply_gradient, node._create_engine
    get_state = StateBuilder.get_state

    def apply_logged_gradient(state, layout, config, *arguments) -> StateUpdate:
        update = apply_gradient(state, layout, config, *arguments)
        state, delta = update.state, update.replica_delta
        header = 2, state.version, state.weights_hash, state.replica_hash
        fields = compute_scalars(config, state.version, 1.0, 1), "int8", update.log[len(delta) :]
        log = UpdateLog(*header, *fields, config.compression.weights, delta)
        return StateUpdate(state, memoryview(msgspec.msgpack.encode(log)), delta)

    def replay_log(builder: StateBuilder, log: bytes) -> None:
        builder.last_update = msgspec.msgpack.decode(log, type=UpdateLog)

    def get_replayed_state(builder: StateBuilder):
        state = get_state(builder)
        if update := getattr(builder, "last_update", None):
            for name in ("version", "weights_hash", "replica_hash"):
                object.__setattr__(state, name, getattr(update, name))
        return state

    async def create_declaring_engine(*arguments):
        engine, hashes = await create_engine(*arguments), []
        execute_batch = engine.execute_batch

        def execute_recorded_batch(batch):
            for request in batch:
                if isinstance(request, WeightsDelta):
                    hashes[:] = [request.replica_hash, *hashes][: request.retained_count]
                elif isinstance(request, WeightsChunk):
                    is_last = (
                        request.offset + len(request.content) >= engine.codecs.replica.full_size
                    )
                    hashes[:] = [request.replica_hash] * is_last
            return execute_batch(batch)

        engine.execute_batch = execute_recorded_batch
        engine.declare_weights = lambda: Ready([*hashes], None, 0)
        return engine

    mock.patch.object(stage, "apply_gradient", apply_logged_gradient).start()
    mock.patch.object(ReplicaBuilder, "apply_logs", lambda builder, *_: builder._replica).start()
    mock.patch.object(StateBuilder, "replay_log", replay_log).start()
    mock.patch.object(StateBuilder, "get_state", get_replayed_state).start()
    mock.patch.object(node, "_create_engine", create_declaring_engine).start()


def record_milestones(add_milestone: Callable[[str], None], stage_index: int) -> None:
    """Patch the verifiers to report each load, session and flow of the stage `stage_index`."""
    load_state, add_worker = StageStorage.load_state, StageWorkers.add_worker
    run_flow = Stage.run_flow

    async def load_recorded_state(storage: StageStorage, *arguments):
        state = await load_state(storage, *arguments)
        add_milestone("load")
        return state

    def add_recorded_worker(workers: StageWorkers, *arguments) -> None:
        add_worker(workers, *arguments)
        add_milestone("session")

    def run_recorded_flow(hosted: Stage, plan, *arguments):
        if plan.stage_index == stage_index:
            add_milestone("plan")
        return run_flow(hosted, plan, *arguments)

    mock.patch.object(StageStorage, "load_state", load_recorded_state).start()
    mock.patch.object(StageWorkers, "add_worker", add_recorded_worker).start()
    mock.patch.object(Stage, "run_flow", run_recorded_flow).start()


def run_fault(harness: virtual.TimedHarness, fault: str, options: argparse.Namespace) -> dict:
    """Return the times of the records and milestones after `fault`, which may be "none"."""
    start_time, times, phases = harness.virtual_seconds, {}, []

    def add_milestone(name: str) -> None:
        times.setdefault(name, []).append(round(harness.virtual_seconds - start_time, 1))

    def add_record(record: Record) -> None:
        add_milestone(type(record).__name__)
        if isinstance(record, Commit):
            phases.append([round(seconds) for seconds in record.phase_seconds.values()])
        type(harness.totals).add_record(harness.totals, record)

    harness.totals.add_record = add_record
    record_milestones(add_milestone, options.stage)
    if fault != "none":
        cluster, state = harness.cluster, harness.totals.state
        name = state.leader if "leader" in fault else state.placements[options.stage].owner
        [machine] = [item for item in cluster.coordinators + cluster.verifiers if item.name == name]
        inject_fault = INJECTIONS[fault.removeprefix("leader_")]
        cluster.world.schedule(start_time, inject_fault, machine)
    harness.run_steps(harness.totals.step_count + options.steps)
    if sessions := times.get("session"):
        times["session"] = [sessions[0], statistics.median_low(sessions), sessions[-1]]
    return {**times, "phase_seconds": phases}


def run_forked_fault(fault: str) -> dict:
    return run_forked_fault.function(fault)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=["kill", "leader_kill"])
    parser.add_argument("--stage", type=int, default=5, help="the stage whose verifier fails")
    parser.add_argument("--jobs", type=int, default=1, help="the faults that run at a time")
    options, sys.argv[1:] = parser.parse_known_args()
    sys.argv[1:1] = ["--steps", "8"]
    return argparse.Namespace(**vars(virtual.parse_options()), **vars(options))


def main() -> None:
    options = parse_options()
    logging.disable(logging.WARNING)
    gc.set_threshold(200_000)
    overrides = [*REAL_SPEED, "training.overlap_ramp_steps=0", f"training.seed={options.seed}"]
    overrides += ["local.coordinator_count=2", *options.set]
    stage_count = load_config(preset="home", overrides=overrides).model.stage_count
    overrides.insert(0, f"local.verifier_count={stage_count + 1}")
    harness = virtual.start_harness(load_config(preset="home", overrides=overrides), options, [])
    make_state_recoverable()
    harness.run_steps(options.warmup_steps)
    attempt_seconds = sum(harness.commits[-1].phase_seconds.values())
    fault_time = (
        harness.virtual_seconds + random.Random(options.seed).random() * attempt_seconds / 4
    )
    harness.run_until(lambda: harness.virtual_seconds >= fault_time)
    run_forked_fault.function = functools.partial(run_fault, harness, options=options)
    faults = ["none", *options.faults]
    with multiprocessing.get_context("fork").Pool(options.jobs, maxtasksperchild=1) as pool:
        for fault, times in zip(faults, pool.imap(run_forked_fault, faults), strict=True):
            end_time = statistics.mean(times["Commit"][-COMPARED_COMMIT_COUNT:])
            if fault == "none":
                quiet_end_time = end_time
                first_times = times["Commit"][:COMPARED_COMMIT_COUNT]
                step_count = len(times["Commit"]) - COMPARED_COMMIT_COUNT
                step_seconds = (end_time - statistics.mean(first_times)) / step_count
            lost_seconds = end_time - quiet_end_time
            result = {"fault": fault, "step_seconds": round(step_seconds, 1)}
            result |= {"lost_step_count": round(lost_seconds / step_seconds, 1), **times}
            print(json.dumps(result), flush=True)
    harness.cluster.shut_down()


if __name__ == "__main__":
    main()
