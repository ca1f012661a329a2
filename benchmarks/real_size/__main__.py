"""Measure one verifier of the `7b` preset under the whole load of its stage.

    python -m benchmarks.real_size [--stage first] [--links] [--transfer joins] [--set KEY=VALUE]

A production coordinator and verifier run over TLS on loopback, with the verifier alone on its
`--cores` if there are more. Its 30 workers replay results of the real sizes. All of them upload and
receive the deltas, and `verification.auditor_count` of them audit each share. The verifier computes
every statistical check, and ignores its verdict. Replayed neighbours send the hand-offs and receive
the second copy, and one stores its own updates and snapshots on the verifier. Each attempt's flow
lasts as long as is needed for one step every `--step-seconds`. There is no validation.

Links are unlimited, and uploads are `int2`. With `--links`, the workers have the links and the
devices that `stagewise plan` assumes, the codec is `auto`, and the summary has the planned step.

Needs about 40 GB of memory and 90 GB of free disk. Prints JSON lines: each step, the seconds in a
step and the longest call of each part, and a summary.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.real_size.links import plan_step
from benchmarks.real_size.timers import read_traffic, summarize_durations
from stagewise.config import MAX_STEPS_IN_FLIGHT
from stagewise.deployment.control import start_run
from stagewise.deployment.planning.plan import DEFAULT_TFLOPS
from stagewise.deployment.planning.requirements import estimate_requirements
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.storage.files import read_state
from stagewise.storage.ledger_state import LedgerState

STAGES = {"first": (0, 2), "middle": (1, 3), "last": (1, 2)}
"""The index of the measured stage, and `model.stage_count`."""
COUNTER_NAMES = (
    *("cpu_seconds", "event_loop_seconds", "event_loop_runnable_seconds", "replayed_cpu_seconds"),
    *("sent_mb", "received_mb", "audited_count"),
)
SETTINGS = (
    *("scheduling.min_workers_per_stage=30", "scheduling.participation=1"),
    *("compression.weight_gradient=int2", "storage.snapshot_interval_steps=10"),
    *("storage.checkpoint_count=0", "training.overlap_ramp_steps=0", "monitoring.dashboard=false"),
    "training.validation_sample_count=0",
)
LINK_SETTINGS = (
    *("local.emulate_links=true", f"local.worker_gflops={1000 * DEFAULT_TFLOPS}"),
    *("local.verifier_mbit=1e6", "compression.weight_gradient=auto"),
)


def start_nodes(
    stack: contextlib.ExitStack,
    directory: Path,
    options: argparse.Namespace,
    has_standby: bool = False,
) -> dict:
    stage_index, stage_count = STAGES[options.stage]
    coordinator, *verifiers = reserve_addresses([], 1 + stage_count + has_standby, stack)
    # The last measured steps must overlap later ones.
    step_count = options.steps + MAX_STEPS_IN_FLIGHT
    shape = f"model.stage_count={stage_count}", f"model.layer_count={2 * stage_count}"
    settings = (*SETTINGS, *LINK_SETTINGS * options.links, *shape)
    settings += (f"training.step_count={step_count}", *options.set)
    command = [sys.executable, "-m", "stagewise", "init", directory, "--preset=7b"]
    command += [f"--coordinator={coordinator}", f"--verifier={','.join(verifiers)}"]
    subprocess.run(
        [*command, *(f"--set={item}" for item in settings)], check=True, stdout=subprocess.DEVNULL
    )
    cores, processes = sorted(os.sched_getaffinity(0)), {}
    neighbours = [f"neighbour-{index}" for index in range(stage_count) if index != stage_index]
    roles = ["coordinator", "verifier", *neighbours, "workers-0", "workers-1", "workers-2"]
    for role in filter(None, [*roles, "standby" if has_standby else options.transfer]):
        arguments = (role, directory, stage_index, options.step_seconds, options.steps // 2)
        is_measured = role in ("verifier", "standby")
        own_cores = cores[: options.cores] if is_measured else cores[options.cores :]
        command = ["taskset", "-c", ",".join(map(str, own_cores or cores)), sys.executable]
        command += ["-m", "benchmarks.real_size.nodes", *map(str, arguments)]
        environment = os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        processes[role] = stack.enter_context(subprocess.Popen(command, env=environment))
        stack.callback(processes[role].kill)
    start_run(RunDirectory(directory))
    return processes


def measure_disk_bytes(directory: Path) -> int:
    total = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def read_peak_memory(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return 1024 * int(status.partition("VmHWM:")[2].split()[0])


def read_counters(directory: Path, processes: dict, state: LedgerState) -> dict:
    """`event_loop_runnable_seconds` is the time for which the event loop has waited for a core."""
    verifier = psutil.Process(processes["verifier"].pid)
    cpu_seconds = {
        key: sum(psutil.Process(item.pid).cpu_times()[:2]) for key, item in processes.items()
    }
    scheduler_counters = Path(f"/proc/{verifier.pid}/schedstat").read_text().split()
    sent_bytes, received_bytes = read_traffic(directory)
    thread_seconds = {key: sum(times) for key, *times in verifier.threads()}
    return {
        "cpu_seconds": cpu_seconds.pop("verifier"),
        "replayed_cpu_seconds": sum(cpu_seconds.values()),
        "event_loop_runnable_seconds": int(scheduler_counters[1]) / 1e9,
        "event_loop_seconds": thread_seconds[verifier.pid],
        "sent_mb": sent_bytes / 1e6,
        "received_mb": received_bytes / 1e6,
        "audited_count": sum(state.audited_microbatch_counts.values()),
    }


def observe_steps(
    run_directory: RunDirectory, processes: dict, stage_index: int, step_count: int
) -> list[dict]:
    """Return the measurements of every step."""
    name, verifier = f"verifier-{stage_index}", processes["verifier"]
    directory = run_directory.get_bundle(name).get_node_directory(name)
    steps, peak_disk_bytes, has_transfer = [], 0, False
    last_time, last_counters = time.time(), dict.fromkeys(COUNTER_NAMES, 0)
    while len(steps) < step_count:
        time.sleep(0.1)
        if exited := [role for role, process in processes.items() if process.poll() is not None]:
            sys.exit(f"{exited} exited")
        peak_disk_bytes = max(peak_disk_bytes, measure_disk_bytes(directory))
        has_transfer |= any(run_directory.path.glob("transfer-*"))
        state = read_state(directory) if (directory / "probe").exists() else None
        if state and state.refusal_count > step_count:
            sys.exit(f"{state.refusal_count} attempts were refused")
        for summary in state.recent_steps[len(steps) :] if state else ():
            counters = read_counters(run_directory.path, processes, state)
            steps.append(
                {
                    "step": summary.step,
                    "unix_time": summary.unix_time,
                    "seconds": round(summary.unix_time - last_time, 3),
                    **{key: round(counters[key] - last_counters[key], 2) for key in counters},
                    "has_transfer": has_transfer,
                    "admitted_count": summary.admitted_count,
                    "contributor_count": state.contributor_counts[stage_index],
                    "refusal_count": state.refusal_count,
                    "peak_memory_gb": round(read_peak_memory(verifier.pid) / 1e9, 1),
                    "peak_disk_gb": round(peak_disk_bytes / 1e9, 1),
                    **{name: round(value, 1) for name, value in summary.phase_seconds.items()},
                }
            )
            print(json.dumps(steps[-1]), flush=True)
            (run_directory.path / f"step-{len(steps)}").touch()
            last_time, last_counters, has_transfer = summary.unix_time, counters, False
    return steps


def summarize_steps(steps: list[dict], run_directory: RunDirectory) -> dict:
    median_seconds = statistics.median(
        step["seconds"] for step in steps if not step["has_transfer"]
    )
    transfer_times = [step["seconds"] for step in steps if step["has_transfer"]] or [0]
    config = run_directory.read_config()
    estimate = estimate_requirements(config, 30)["verifier"]
    return {
        "step_seconds": [step["seconds"] for step in steps],
        "transfer_steps": [index for index, step in enumerate(steps) if step["has_transfer"]],
        "median_seconds": round(median_seconds, 2),
        "mean_seconds": round(statistics.mean(step["seconds"] for step in steps), 2),
        **(plan_step(config) if config.local.emulate_links else {}),
        "median_transfer_ratio": round(statistics.median(transfer_times) / median_seconds, 2),
        "max_transfer_ratio": round(max(transfer_times) / median_seconds, 2),
        **{
            key: round(statistics.mean(step[key] for step in steps), 2)
            for key in (*COUNTER_NAMES, "contributor_count")
        },
        "min_admitted_count": min(step["admitted_count"] for step in steps),
        "refusal_count": steps[-1]["refusal_count"],
        "peak_memory_gb": steps[-1]["peak_memory_gb"],
        "estimated_memory_gb": round(estimate.memory_bytes / 1e9, 1),
        "peak_disk_gb": steps[-1]["peak_disk_gb"],
        "estimated_disk_gb": round(estimate.disk_bytes / 1e9, 1),
    }


def create_parser(description: str, stages: list[str], step_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description.splitlines()[0])
    parser.add_argument("--stage", choices=stages, default=stages[-1])
    parser.add_argument("--steps", type=int, default=step_count)
    parser.add_argument("--step-seconds", type=float, default=0.0)
    parser.add_argument("--links", action="store_true")
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser


def main() -> None:
    parser = create_parser(__doc__, list(STAGES), step_count=22)
    parser.add_argument("--warmup-steps", type=int, default=4, help="the first of --steps")
    parser.add_argument("--transfer", choices=("joins", "backup"), help="after half of --steps")
    options = parser.parse_args()
    if not 0 < options.warmup_steps < options.steps:
        parser.error("--warmup-steps must be at least 1, and less than --steps")
    with contextlib.ExitStack() as stack:
        run_directory = RunDirectory(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        processes = start_nodes(stack, run_directory.path, options)
        steps = observe_steps(run_directory, processes, STAGES[options.stage][0], options.steps)
        start_time = steps[options.warmup_steps - 1]["unix_time"]
        steps = steps[options.warmup_steps :]
        print(json.dumps(summarize_durations(run_directory.path, start_time, len(steps))))
        print(json.dumps(summarize_steps(steps, run_directory)))


if __name__ == "__main__":
    main()
