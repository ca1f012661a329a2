"""Measures a volunteer's rate caps, joining and draining, through the command line.

    unshare -rn sh -c 'ip link set lo up mtu 1500; sysctl -w net.ipv4.tcp_tso_rtt_log=0
        python benchmarks/operations/worker_caps.py --upload-mbit 4 --download-mbit 6'

In that network namespace, loopback has the packet size and the bursts of an internet path.
One of three verifiers is paused throughout. Rates come from the kernel's TCP counters, through
`ss`, so they include TLS and all buffering. Linux only.
"""

import json
import re
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import click

from stagewise.launcher.resources import reserve_addresses

COMMAND = (sys.executable, "-m", "stagewise")
OVERRIDES = (
    "model.stage_count=1",
    "model.layer_count=1",
    "model.hidden_size=512",
    "model.intermediate_size=1024",
    "training.microbatch_count=4",
    "training.max_steps_in_flight=1",
    "verification.min_live_workers=1",
    "compression.weights=float32",
    "compression.weight_gradient=float32",
    "monitoring.dashboard=false",
)
WINDOW_SECONDS = (2, 5, 10)
SAMPLE_SECONDS = 0.25
DRAIN_AFTER_BYTES = 14e6
"""One upload has 11.5 MB, so the interrupt arrives during the second."""


def run_command(*arguments: object) -> str:
    return subprocess.check_output([*COMMAND, *map(str, arguments)], text=True)


def start_command(stack: ExitStack, *arguments: object) -> subprocess.Popen:
    process = subprocess.Popen(
        [*COMMAND, *map(str, arguments)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def get_status(directory: Path) -> dict:
    return json.loads(run_command("status", directory, "--json"))


def read_counters(pid: int) -> dict[str, float]:
    output = subprocess.check_output(["ss", "-tinpOH"], text=True)
    text = "".join(line for line in output.splitlines() if f"pid={pid}," in line)
    names = ("bytes_acked", "bytes_received")
    counters = {name: sum(map(int, re.findall(rf"\b{name}:(\d+)", text))) for name in names}
    return {"time": time.monotonic(), **counters}


def compute_peak_mbit(samples: list[dict[str, float]], name: str, seconds: float) -> float:
    rates = []
    for first in samples:
        if last := next(
            (item for item in samples if item["time"] >= first["time"] + seconds), None
        ):
            rates.append(8e-6 * (last[name] - first[name]) / (last["time"] - first["time"]))
    return max(rates)


def start_trusted_nodes(stack: ExitStack, directory: Path) -> None:
    coordinator, *verifiers = reserve_addresses([], 4, stack)
    addresses = ["--coordinator", coordinator, "--verifier", ",".join(verifiers)]
    run_command("init", directory, *addresses, *(f"--set={override}" for override in OVERRIDES))
    nodes = {
        bundle.name: start_command(stack, bundle.name.partition("-")[0], bundle)
        for bundle in (directory / "bundles").iterdir()
    }
    while not get_status(directory)["stages"][0]["owner"]:
        time.sleep(1)
    nodes["verifier-2"].send_signal(signal.SIGSTOP)


@click.command(help=__doc__)
@click.option("--upload-mbit", default=4.0)
@click.option("--download-mbit", default=6.0)
@click.option("--join-count", default=6, help="Further workers, each from a random entry point.")
def main(upload_mbit: float, download_mbit: float, join_count: int) -> None:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        start_trusted_nodes(stack, directory)

        def start_worker(name: str, *arguments: str) -> subprocess.Popen:
            invitation = run_command("invite", directory).strip()
            state = f"--state-dir={directory / name}"
            return start_command(stack, "worker", invitation, state, "--device=cpu", *arguments)

        caps = (f"--upload-mbit={upload_mbit}", f"--download-mbit={download_mbit}")
        worker = start_worker("capped", *caps)
        samples = [read_counters(worker.pid)]
        while samples[-1]["bytes_acked"] < DRAIN_AFTER_BYTES and worker.poll() is None:
            time.sleep(SAMPLE_SECONDS)
            samples.append(read_counters(worker.pid))
        for name, cap in (("bytes_acked", upload_mbit), ("bytes_received", download_mbit)):
            for seconds in WINDOW_SECONDS:
                ratio = compute_peak_mbit(samples, name, seconds) / cap
                print(f"{name}: at most {ratio:.2f} x the cap over {seconds} s", flush=True)
        step_count = get_status(directory)["committed_step_count"]
        worker.send_signal(signal.SIGINT)
        exit_status = worker.wait()
        step_count = get_status(directory)["committed_step_count"] - step_count
        print(f"drain: exit status {exit_status}, {step_count} more steps committed", flush=True)
        for index in range(join_count):
            worker, start_time = start_worker(f"worker-{index}"), time.monotonic()
            while len(get_status(directory)["workers"]) < index + 2:
                time.sleep(SAMPLE_SECONDS)
            print(f"join: {time.monotonic() - start_time:.1f} s, including the start", flush=True)
            worker.kill()


if __name__ == "__main__":
    main()
