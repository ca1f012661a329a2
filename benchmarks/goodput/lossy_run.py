"""Time the steps of a small deployment whose workers share one link with packet loss.

    python -m benchmarks.goodput.lossy_run --worker-tcp cubic --loss 0.001

Every node is an unchanged `stagewise` command. The model has few tokens and float32 uploads, so the
uplink limits a step. Requires Linux, root and `ip`. Prints one JSON line.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

import stagewise
from benchmarks.goodput.lossy_path import (
    VERIFIER_ADDRESS,
    WORKER_ADDRESS,
    LossyPath,
    add_path_options,
    start_process,
)

SETTINGS = (
    "model.stage_count=1",
    "model.layer_count=1",
    "model.hidden_size=256",
    "model.intermediate_size=688",
    "model.sequence_length=128",
    "training.microbatch_count=8",
    "compression.weights=int2",
    "monitoring.dashboard=false",
)
WORKER_COUNT = 2


def run_command(*arguments: object) -> str:
    command = [sys.executable, "-m", "stagewise", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def start_command(stack: contextlib.ExitStack, log_path: Path, *arguments: object) -> None:
    command = [sys.executable, "-m", "stagewise", *map(str, arguments)]
    log = stack.enter_context(log_path.open("w"))
    process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
    stack.callback(process.kill)


def wait_for_step(run: stagewise.Run, step_count: int, deadline: float) -> int:
    """Return the committed step count, which is lower only after `deadline`."""
    while (count := run.get_status().committed_step_count) < step_count:
        if time.monotonic() > deadline:
            break
        time.sleep(0.25)
    return count


def measure_steps(directory: Path, options: argparse.Namespace, result_path: Path) -> None:
    run, launch_time = stagewise.Run(directory), time.monotonic()
    first_count = wait_for_step(run, options.warmup_steps, launch_time + options.max_seconds)
    start_time = time.monotonic()
    last_count = wait_for_step(run, first_count + options.steps, start_time + options.max_seconds)
    seconds, status = time.monotonic() - start_time, run.get_status()
    addresses = [item.raddr for item in psutil.net_connections("tcp4") if item.pid and item.raddr]
    result = {
        "warmup_seconds": round(start_time - launch_time),
        "step_count": last_count - first_count,
        "step_seconds": round(seconds / max(last_count - first_count, 1), 2),
        "connection_count": sum(address.ip == WORKER_ADDRESS for address in addresses),
        "eviction_count": sum(worker.evicted_step is not None for worker in status.workers),
    }
    result_path.write_text(json.dumps(result))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_path_options(parser)
    parser.add_argument("--relay", action="store_true", help="add one to the stage")
    parser.add_argument("--warmup-steps", type=int, default=8)
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--max-seconds", type=float, default=90, help="for each of the two phases")
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")
    parser.add_argument("--directory", type=Path, help="keeps the run and the nodes' logs")
    options = parser.parse_args()
    path = LossyPath(options)
    with contextlib.ExitStack() as stack:
        root = options.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory, result_path = root / "run", root / "result.json"
        ports = {"coordinator-0": 7400, "verifier-0": 7410, "verifier-1": 7411}
        ports |= {"relay-0": 7500} if options.relay else {}
        path.enter_verifier_namespace()
        run_command(
            "init",
            directory,
            "--preset=tiny",
            *(f"--{name[:-2]}={VERIFIER_ADDRESS}:{port}" for name, port in ports.items()),
            *(f"--set={setting}" for setting in (*SETTINGS, *options.set)),
        )
        for name in ports:
            start_command(stack, root / f"{name}.log", name[:-2], directory / "bundles" / name)
        run_command("start", directory)
        invitations = run_command("invite", directory, f"--count={WORKER_COUNT}").split()
        observer = start_process(lambda: measure_steps(directory, options, result_path))
        path.enter_worker_namespace()
        for index, invitation in enumerate(invitations):
            arguments = "worker", invitation, "--device=cpu", f"--state-dir={root}/worker-{index}"
            start_command(stack, root / f"worker-{index}.log", *arguments)
        path.forward_packets([observer.sentinel])
        print(json.dumps(json.loads(result_path.read_text()) | path.summarize_uplink()))


if __name__ == "__main__":
    main()
