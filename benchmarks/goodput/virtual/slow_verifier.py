"""Slow down a verifier of `home` in virtual time, beside two standbys, and time the recovery.

    python -m benchmarks.goodput.virtual.slow_verifier --seed 1 --faults pause disk backup_pause

It takes the options of `benchmarks.goodput.virtual`. After the warm-up, a forked copy of the
process runs each fault for `--steps` quiet step times. Prints one JSON line for each fault, in
seconds of the 7B run since the fault. `late_step_ratio` compares the step time after the first ten
quiet step times with that of a copy without a fault.

A fault with the prefix `backup_` hits a verifier that only holds a second copy. No stage may move
for `all_` (all verifiers), `workers_` (the stage's workers) or `larger_stage`, and none may move
twice for `restart`. A suffix such as `pause:2` ends the pauses after so many quiet step times.
"""

import argparse
import asyncio
import functools
import gc
import json
import logging
import multiprocessing
import sys
from collections import Counter
from unittest import mock

from benchmarks.goodput.virtual import __main__ as virtual
from benchmarks.goodput.virtual.failover import make_state_recoverable
from stagewise.deployment.configuration.run_file import load_config
from stagewise.detection.detector import StageDetector
from stagewise.detection.worker_states import Outcome
from stagewise.protocol.records import Assignment, Commit, Record
from stagewise.testing.simulator.disk import FakeFiles
from stagewise.testing.simulator.loop import get_current_process
from stagewise.testing.simulator.machine import Machine
from stagewise.transport.link import LinkProfile
from stagewise.verifier.stage import Stage

RECOVERY_STEP_COUNT = 10
DISK_BYTES_PER_SECOND = 200e6
"""Of the 7B run, before the slowdown."""
RESTART_SECONDS = 100.0


class FaultInjector:
    """Each method gives one machine `1 / options.slowdown` of its speed."""

    def __init__(self, harness: virtual.TimedHarness, options: argparse.Namespace) -> None:
        self._harness, self._options = harness, options
        self._world, self._local = harness.cluster.world, harness.config.local

    def inject_pause(self, machine: Machine) -> None:
        world, period_seconds = self._world, self._options.period_seconds
        end_time = world.loop.now + self._options.fault_seconds

        def pause_process() -> None:
            if (now := world.loop.now) > end_time:
                return
            machine.process.is_paused = True
            pause_seconds = period_seconds * (1 - 1 / self._options.slowdown)
            world.schedule(now + pause_seconds, world.loop.resume_process, machine.process)
            world.schedule(now + period_seconds, pause_process)

        world.schedule(world.loop.now + world.random.uniform(0, period_seconds), pause_process)

    def inject_processor(self, machine: Machine) -> None:
        machine.compute_seconds *= self._options.slowdown
        self.inject_larger_stage(machine)

    def inject_larger_stage(self, machine: Machine) -> None:
        prepare_step = Stage.prepare_step
        seconds = self._options.optimizer_seconds * self._local.delay_scale / 100

        async def prepare_longer_step(*arguments):
            if (process := get_current_process()) is machine.process:
                for _ in range(round(100 * (self._options.slowdown - 1))):
                    process.cpu_seconds += seconds
                    await asyncio.sleep(seconds)
            return await prepare_step(*arguments)

        mock.patch.object(Stage, "prepare_step", prepare_longer_step).start()

    def inject_disk(self, machine: Machine) -> None:
        rate = DISK_BYTES_PER_SECOND * self._local.rate_scale / self._options.slowdown
        write_files, lock = FakeFiles.write_files, asyncio.Lock()

        async def write_slowly(disk: FakeFiles, files) -> None:
            if get_current_process() is machine.process:
                async with lock:
                    await asyncio.sleep(sum(map(len, files.values())) / rate)
            await write_files(disk, files)

        mock.patch.object(FakeFiles, "write_files", write_slowly).start()

    def inject_link(self, machine: Machine) -> None:
        self.inject_uplink(machine)
        self.inject_downlink(machine)

    def inject_uplink(self, machine: Machine) -> None:
        self._divide_rates(machine, self._options.slowdown, 1)

    def inject_downlink(self, machine: Machine) -> None:
        self._divide_rates(machine, 1, self._options.slowdown)

    def inject_restart(self, machine: Machine) -> None:
        machine.kill_process()
        machine.schedule_start(RESTART_SECONDS * self._local.delay_scale)

    def _divide_rates(self, machine: Machine, uplink_ratio: float, downlink_ratio: float) -> None:
        link = machine.network.get_emulated_link(machine.name)
        uplink = link.profile.uplink_bits_per_second / uplink_ratio
        link.set_profile(
            LinkProfile(uplink, link.profile.downlink_bits_per_second / downlink_ratio)
        )


def inject_fault(harness: virtual.TimedHarness, fault: str, options: argparse.Namespace) -> None:
    cluster, (target, _, kind) = harness.cluster, fault.partition("_")
    machines = {
        "backup": [cluster.verifiers[harness.config.model.stage_count]],
        "all": cluster.verifiers,
        "workers": [worker.machine for worker in cluster.list_workers(options.stage)],
    }
    if target not in machines:
        kind = fault
    inject = getattr(FaultInjector(harness, options), f"inject_{kind}")
    for machine in machines.get(target, [cluster.verifiers[options.stage]]):
        if machine.process:
            cluster.world.schedule(harness.virtual_seconds, inject, machine)


def run_fault(
    harness: virtual.TimedHarness, fault: str, options: argparse.Namespace, step_seconds: float
) -> dict:
    start_time, time_scale = harness.virtual_seconds, 1 / harness.config.local.delay_scale
    times: dict[type, list[float]] = {Assignment: [], Commit: []}
    failure_counts, apply_event = Counter(), StageDetector.apply_event

    def add_record(record: Record) -> None:
        times.get(type(record), []).append(time_scale * (harness.virtual_seconds - start_time))
        type(harness.totals).add_record(harness.totals, record)

    def apply_counted_event(detector: StageDetector, worker_id: int, event, *arguments):
        process, placements = get_current_process(), harness.totals.state.placements
        # A verifier that has lost its stage closes the sessions, and discards their failures.
        is_owner = process.is_alive and any(item.owner == process.name for item in placements)
        if event is Outcome.FAILURE and is_owner:
            failure_counts[process.name] += 1
        return apply_event(detector, worker_id, event, *arguments)

    harness.totals.add_record = add_record
    mock.patch.object(StageDetector, "apply_event", apply_counted_event).start()
    fault, _, step_count = fault.partition(":")
    options.fault_seconds = float(step_count or "inf") * step_seconds
    if fault != "none":
        inject_fault(harness, fault, options)
    for count in range(1, options.steps + 1):
        end_time = start_time + count * step_seconds
        harness.run_until(lambda end_time=end_time: harness.virtual_seconds > end_time)
    status, recovery_seconds = harness.get_status(), RECOVERY_STEP_COUNT * step_seconds * time_scale
    late_count = sum(seconds > recovery_seconds for seconds in times[Commit])
    return {
        "late_step_seconds": (options.steps * step_seconds * time_scale - recovery_seconds)
        / max(late_count, 1),
        "commit_count": len(times[Commit]),
        "move_seconds": [round(seconds) for seconds in times[Assignment]],
        "failure_counts": failure_counts,
        "warnings": [text for text in status.warnings if "verifier-" in text],
        "bottleneck": status.bottleneck and status.bottleneck.description,
        "commit_seconds": [round(seconds) for seconds in times[Commit]],
    }


def run_forked_fault(fault: str) -> dict:
    return run_forked_fault.function(fault)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", default=["pause", "processor", "disk", "link"])
    parser.add_argument("--stage", type=int, default=1, help="the stage whose verifier is slow")
    parser.add_argument("--slowdown", type=float, default=10.0)
    parser.add_argument("--period-seconds", type=float, default=0.5, help="of the pauses, unscaled")
    parser.add_argument("--jobs", type=int, default=1, help="the faults that run at a time")
    options, sys.argv[1:] = parser.parse_known_args()
    sys.argv[1:1] = ["--steps", "30"]
    return argparse.Namespace(**vars(virtual.parse_options()), **vars(options))


def main() -> None:
    options = parse_options()
    logging.disable(logging.WARNING)
    gc.set_threshold(200_000)
    overrides = [*virtual.QUARTER_SPEED, "training.overlap_ramp_steps=0"]
    overrides += [f"training.seed={options.seed}", *options.set]
    stage_count = load_config(preset="home", overrides=overrides).model.stage_count
    overrides.insert(0, f"local.verifier_count={stage_count + 2}")
    harness = virtual.start_harness(load_config(preset="home", overrides=overrides), options, [])
    make_state_recoverable()
    harness.run_steps(options.warmup_steps)
    step_seconds = (harness.commits[-1].unix_time - harness.commits[-5].unix_time) / 4
    run_forked_fault.function = functools.partial(
        run_fault, harness, options=options, step_seconds=step_seconds
    )
    faults = ["none", *options.faults]
    with multiprocessing.get_context("fork").Pool(options.jobs, maxtasksperchild=1) as pool:
        for fault, result in zip(faults, pool.imap(run_forked_fault, faults), strict=True):
            seconds = result.pop("late_step_seconds")
            if fault == "none":
                quiet_seconds, quiet_count = seconds, result["commit_count"]
            summary = {
                "fault": fault,
                "late_step_seconds": round(seconds, 1),
                "late_step_ratio": round(seconds / quiet_seconds, 2),
                "lost_step_count": quiet_count - result.pop("commit_count"),
            }
            print(json.dumps(summary | result), flush=True)
    harness.cluster.shut_down()


if __name__ == "__main__":
    main()
