"""Time a stage of the 7B model on a GPU, and let GPU and CPU workers share the stages of a run.

    python benchmarks/executor_gpu.py stage
    python benchmarks/executor_gpu.py cluster

`stage` times a worker's requests, including the codecs and the copies to and from the device.
`cluster` adds `stagewise worker --device cuda` processes, which compute in bfloat16, to a local
cluster of float32 CPU workers. No microbatch should be flagged. Each prints one JSON line.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import torch

from stagewise.codecs.stage import StageCodecs
from stagewise.deployment.run_file import load_config
from stagewise.launcher.cluster import LocalCluster
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.protocol.records import Commit
from stagewise.storage.files import read_records
from stagewise.worker.device import create_tested_executor

SHARE_SIZE = 8
STAGEWISE_COMMAND = (sys.executable, "-m", "stagewise")
CLUSTER_SETTINGS = (
    "model.stage_count=3",
    "model.layer_count=6",
    "model.hidden_size=256",
    "model.intermediate_size=688",
    "compression.hand_off=int8",
    "compression.weight_gradient=auto",
    "compression.weights=int1",
    "training.microbatch_count=48",
    "training.step_count=100000",
    "optimizer.learning_rate=1e-3",
    "scheduling.participation=1.0",
    "local.workers_per_stage=2",
)
DEVICE_WORKERS_PER_STAGE = 2


def measure_milliseconds(function: Callable[[], object], repeat_count: int = 5) -> float:
    """Return the median time after one warm-up call."""
    samples = []
    for _ in range(1 + repeat_count):
        start_time = time.perf_counter()
        function()
        if torch.cuda.is_available():
            torch.cuda.synchronize()
        samples.append(time.perf_counter() - start_time)
    return round(1e3 * statistics.median(samples[1:]), 1)


def measure_stage(options: argparse.Namespace) -> dict:
    config = load_config(preset="7b", overrides=options.set)
    layout = create_layout(config.model, 1)
    codecs = StageCodecs(layout, config.compression)
    executor = create_tested_executor(layout, options.device)
    weights = create_initial_weights(layout, seed=0)
    hand_off = torch.randn(1, config.model.sequence_length, config.model.hidden_size)
    executor.load_weights(weights)
    keys = list(range(SHARE_SIZE))
    for key in keys:
        executor.run_forward([key], hand_off, None)
        executor.run_backward([key], hand_off)
    gradient, payloads = executor.compute_weight_gradient(keys), codecs.encode_outputs(hand_off)
    delta = codecs.replica.encode_delta(weights + 1e-3, weights)
    operations = {
        "forward": lambda: executor.run_forward([0], hand_off, None),
        "backward": lambda: executor.run_backward([0], hand_off),
        f"weight_gradient_of_{SHARE_SIZE}": lambda: executor.compute_weight_gradient(keys),
        "decode_hand_off": lambda: codecs.decode_inputs(payloads),
        "encode_hand_off": lambda: codecs.encode_outputs(hand_off),
        "encode_int2_gradient": lambda: codecs.get_gradient_codec("int2").encode(gradient, 0),
        "apply_delta": lambda: codecs.replica.apply_delta(weights, delta),
        "load_weights": lambda: executor.load_weights(weights),
    }
    result: dict = {f"{name}_ms": measure_milliseconds(call) for name, call in operations.items()}
    if executor.device.type == "cuda":
        result["device"] = torch.cuda.get_device_name(executor.device)
        result["peak_device_gb"] = round(torch.cuda.max_memory_allocated() / 1e9, 2)
    return {**result, "thread_count": torch.get_num_threads(), "torch": torch.__version__}


def start_workers(directory: Path, stage_index: int, device: str, stack: contextlib.ExitStack):
    command = [*STAGEWISE_COMMAND, "invite", str(directory), f"--stage={stage_index}"]
    invitations = subprocess.check_output([*command, f"--count={DEVICE_WORKERS_PER_STAGE}"])
    for slot, invitation in enumerate(invitations.decode().split()):
        name = f"volunteer-{stage_index}-{slot}"
        options = [f"--device={device}", f"--name={name}", f"--state-dir={directory / name}"]
        command = [*STAGEWISE_COMMAND, "worker", invitation, *options]
        worker = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(worker.kill)


def measure_cluster(options: argparse.Namespace) -> dict:
    config = load_config(preset="tiny", overrides=[*CLUSTER_SETTINGS, *options.set])
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()), "run")
        cluster = stack.enter_context(LocalCluster(directory, config))
        for stage_index in range(config.model.stage_count):
            start_workers(directory, stage_index, options.device, stack)
        status = cluster.wait_for_steps(options.steps, options.timeout)
        records = read_records(cluster.run_directory.get_node_directory("coordinator-0"), 0)
        commits = [record for record in records if isinstance(record, Commit)]
    return {
        "step_count": len(commits),
        "losses": [round(commit.loss, 3) for commit in (commits[0], commits[-1])],
        "excluded_microbatch_count": sum(c.planned_count - c.admitted_count for c in commits),
        "refusal_count": status.refused_attempt_count,
        "evictions": [str(worker.evidence) for worker in status.workers if worker.evidence],
        "committed_step_counts": {w.name: w.committed_step_count for w in status.workers},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["stage", "cluster"])
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--timeout", type=float, default=300.0)
    options = parser.parse_args()
    print(json.dumps((measure_stage if options.part == "stage" else measure_cluster)(options)))


if __name__ == "__main__":
    main()
