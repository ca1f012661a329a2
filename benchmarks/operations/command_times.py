"""Times each command as a user runs it, on a small run and on large inputs.

    python -m benchmarks.operations.command_times --step-count 50000 --corpus-gigabytes 4

The large ledger is a synthetic history of 480 workers, served by one coordinator and two
verifiers. A start ends when the coordinator leads the run. Prints the median and the maximum.
"""

import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import click
import numpy as np

from stagewise.deployment.control import get_run_status
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.protocol.records import Genesis
from tests.storage.records import create_first_records, generate_history, write_ledger

COMMAND = (sys.executable, "-m", "stagewise")
REPEAT_COUNT = 5
LOCAL_OPTIONS = ("--steps=10", "--workers-per-stage=2", "--microbatches=16")


def run_command(*arguments: object) -> str:
    return subprocess.check_output([*COMMAND, *map(str, arguments)], text=True)


def start_command(stack: ExitStack, *arguments: object) -> subprocess.Popen:
    process = subprocess.Popen(
        [*COMMAND, *map(str, arguments)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def print_times(label: str, function: Callable[[], object]) -> None:
    samples = []
    for _ in range(REPEAT_COUNT):
        start_time = time.perf_counter()
        function()
        samples.append(time.perf_counter() - start_time)
    print(f"{label}: {statistics.median(samples):.2f} s, at most {max(samples):.2f} s", flush=True)


def time_command(label: str, *arguments: object, output_path: Path | None = None) -> None:
    def run_once() -> None:
        run_command(*arguments)
        if output_path is not None:
            shutil.rmtree(output_path)

    print_times(f"{arguments[0]}, {label}", run_once)


def time_small_run(directory: Path) -> None:
    run, output = directory / "small", directory / "output"
    run_command("local", f"--run-dir={run}", *LOCAL_OPTIONS)
    time_command("no input", "--help")
    time_command("defaults", "init", output, output_path=output)
    time_command("7b preset", "init", output, "--preset=7b", output_path=output)
    for command in (["status"], ["contributions", 0], ["audit"], ["evaluate"], ["invite"]):
        time_command("stopped run of 10 steps", *command, run)
    time_command("2,000 invitations", "invite", run, "--count=2000")
    time_command("stopped run of 10 steps", "export", run, "-o", output, output_path=output)
    time_command("stopped run of 10 steps", "backup", run, "-o", output, output_path=output)
    run_command("backup", run, "-o", backup := directory / "backup")
    time_command("backup of 10 steps", "restore", backup, output, output_path=output)


def time_large_corpus(directory: Path, gigabyte_count: int) -> None:
    path, output = directory / "tokens.bin", directory / "output"
    block = np.random.default_rng(0).integers(256, size=5 * 10**7, dtype=np.uint16)
    with path.open("wb") as file:
        for _ in range(10 * gigabyte_count):
            block.tofile(file)
    label = f"nanoGPT file of {gigabyte_count} GB"
    time_command(label, "init", output, f"--set=data.sources={path}", output_path=output)


def time_deployment(directory: Path, step_count: int, stack: ExitStack) -> None:
    label, run = f"ledger of {step_count} steps", RunDirectory(directory / f"run-{step_count}")
    coordinator, *verifiers = reserve_addresses([], 3, stack)
    addresses = ["--coordinator", coordinator, "--verifier", ",".join(verifiers)]
    run_command("init", run.path, *addresses, f"--set=training.step_count={step_count}")
    genesis = Genesis(run.load_credentials(OPERATOR_NAME).run_id, run.read_config().model)
    records = list(generate_history([genesis, *create_first_records(16, 30)[1:]], step_count))
    for bundle in (run.path / "bundles").iterdir():
        write_ledger(RunDirectory(bundle).get_node_directory(bundle.name), records)
    for name in ("verifier-0", "verifier-1"):
        start_command(stack, "verifier", run.get_bundle(name).path)
    bundle_path, processes = run.get_bundle("coordinator-0").path, []

    def restart_coordinator() -> None:
        for process in processes:
            process.kill()
            process.wait()
        processes[:] = [start_command(stack, "coordinator", bundle_path)]
        while get_run_status(run).state != "finished":
            time.sleep(0.05)

    restart_coordinator()
    time.sleep(step_count / 1000)  # The monitoring outputs read the history once.
    print_times(f"coordinator restart, {label}", restart_coordinator)
    time_command(label, "status", run.path)
    time_command(label, "pause", run.path)
    time_command(label, "invitations", run.path)
    time_command(f"{label}, downloaded", "contributions", 0, run.path)
    time_command(f"{label}, on disk", "contributions", 0, bundle_path)
    time_command(label, "audit", bundle_path)


@click.command(help=__doc__)
@click.option("--step-count", default=50_000)
@click.option("--corpus-gigabytes", default=4)
def main(step_count: int, corpus_gigabytes: int) -> None:
    with tempfile.TemporaryDirectory() as name:
        time_small_run(Path(name))
        time_large_corpus(Path(name), corpus_gigabytes)
        for count in (10, step_count):
            with ExitStack() as stack:
                time_deployment(Path(name), count, stack)


if __name__ == "__main__":
    main()
