"""Time a stage of the 7B model on a GPU, and let GPU and CPU workers share the stages of a run.

    python benchmarks/kernels/executor_gpu.py stage
    python benchmarks/kernels/executor_gpu.py cluster

`stage` sends a worker's engine the requests of overlapping steps, with the audit of one share.
It reports the median milliseconds of each kind of request in a step, the part of a step outside the
passes, and the peak memory. `cluster` adds `stagewise worker --device cuda` processes to a local
cluster of CPU workers. No microbatch should be excluded. Each prints one JSON line.
"""

import argparse
import contextlib
import functools
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import torch

from stagewise.codecs.replica import hash_weights
from stagewise.codecs.tokens import encode_tokens
from stagewise.deployment.run_file import load_config
from stagewise.detection.audits.sampling import draw_upload_sample
from stagewise.launcher.cluster import LocalCluster
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.model.passes import StagePasses
from stagewise.protocol import worker as messages
from stagewise.protocol.records import AttemptId, Commit
from stagewise.storage.files import read_records
from stagewise.verifier.attempt.challenge import split_into_groups
from stagewise.worker.device import create_tested_executor
from stagewise.worker.engine import Engine
from stagewise.worker.memory import estimate_device_bytes

OPEN_ATTEMPT_COUNT = 4
STAGE_STEP_COUNT = 9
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
    "local.workers_per_stage=3",
)
DEVICE_WORKERS_PER_STAGE = 2


class StepTimer:
    """Sums the seconds of each kind of request, and of the passes within them."""

    def __init__(self, device: torch.device) -> None:
        self.seconds = Counter()
        self._device = device
        for name in ("run_forward", "run_backward", "add_weight_gradient", "add_gradient_blocks"):
            method = functools.partial(self.measure_call, "passes", getattr(StagePasses, name))
            setattr(StagePasses, name, functools.partialmethod(method))
        copy_rows = functools.partial(self.measure_call, "input_copies", StagePasses._import_rows)
        StagePasses._import_rows = functools.partialmethod(copy_rows)

    def measure_call(self, name: str, function: Callable, *arguments):
        start_time = self._read_clock()
        result = function(*arguments)
        self.seconds[name] += self._read_clock() - start_time
        return result

    def finish_step(self) -> Counter:
        seconds, self.seconds = self.seconds, Counter()
        pass_seconds = seconds.pop("passes") - seconds.pop("input_copies")
        seconds.update(passes=pass_seconds, outside_passes=seconds.total() - pass_seconds)
        return seconds

    def _read_clock(self) -> float:
        if self._device.type == "cuda":
            torch.cuda.current_stream().synchronize()
        return time.perf_counter()


def create_weight_requests(engine: Engine) -> list:
    codec, replica = engine.codecs.replica, create_initial_weights(engine.codecs.layout, seed=0)
    requests = [messages.WeightsChunk(hash_weights(replica), 0, codec.encode_full(replica))]
    delta = codec.encode_delta(1.01 * replica, replica)
    for _ in range(1, STAGE_STEP_COUNT):
        replica = codec.apply_delta(replica, delta)
        hashes = (requests[-1].replica_hash, hash_weights(replica))
        requests.append(messages.WeightsDelta(*hashes, delta, OPEN_ATTEMPT_COUNT + 1))
    return requests


def measure_stage(options: argparse.Namespace) -> dict:
    config = load_config(preset="7b", overrides=options.set)
    layout, model = create_layout(config.model, options.stage), config.model
    if options.memory_limit_gb:
        total_bytes = torch.cuda.mem_get_info()[1]
        torch.cuda.set_per_process_memory_fraction(1e9 * options.memory_limit_gb / total_bytes)
    executor = create_tested_executor(layout, options.device)
    engine = Engine(
        layout, config.compression, executor, has_spare_memory=not options.memory_limit_gb
    )
    timer = StepTimer(executor.device)
    versions, keys = create_weight_requests(engine), list(range(options.share_size))
    hand_offs = engine.codecs.hand_off.encode(
        torch.randn(1, model.sequence_length, model.hidden_size)
    )
    tokens = encode_tokens(torch.randint(model.vocabulary_size, (1, model.sequence_length)).numpy())
    inputs, steps = tokens if layout.is_first else hand_offs, []

    def send_request(request):
        return timer.measure_call(type(request).__name__, engine.execute_batch, [request])[0]

    def finish_attempt(attempt: AttemptId, perturbation_seed: int | None) -> None:
        payload = send_request(messages.Upload(attempt, keys, "int1", attempt.number)).payload
        codec = engine.codecs.get_gradient_codec("int1")
        sample = draw_upload_sample(layout, codec, payload, attempt.number, 0).coordinates
        send_request(messages.ChallengeUpload(attempt, sample, split_into_groups(keys)))
        for size in map(len, split_into_groups(keys)):
            operands = messages.Operands(inputs * size, tokens * size, hand_offs * size)
            task = (attempt, versions[attempt.number].replica_hash, operands)
            send_request(messages.Audit(*task, 0, sample, b"key", perturbation_seed))

    attempts = [AttemptId(1, number, number) for number in range(STAGE_STEP_COUNT)]
    for number, version in enumerate(versions):
        oldest_number = number + 1 - OPEN_ATTEMPT_COUNT
        send_request(version)
        for key in keys:
            task = (attempts[number], version.replica_hash, [key], inputs, tokens)
            send_request(messages.Forward(*task, oldest_attempt_number=oldest_number))
            if number >= 2:
                send_request(messages.Backward(attempts[number - 2], [key], hand_offs))
        if oldest_number >= 0:
            is_disputed = number == OPEN_ATTEMPT_COUNT + 1
            finish_attempt(attempts[oldest_number], 1 if is_disputed else None)
        steps.append(timer.finish_step())
    result: dict = {
        f"{name}_ms": round(1e3 * statistics.median(step[name] for step in steps[-3:]))
        for name in steps[-1]
    }
    result["estimated_device_gb"] = round(estimate_device_bytes(layout) / 1e9, 2)
    if executor.device.type == "cuda":
        result["device"] = torch.cuda.get_device_name(executor.device)
        result["peak_device_gb"] = round(torch.cuda.max_memory_allocated() / 1e9, 2)
        result["reserved_device_gb"] = round(torch.cuda.max_memory_reserved() / 1e9, 2)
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
    parser.add_argument("--stage", type=int, default=15)
    parser.add_argument("--share-size", type=int, default=8)
    parser.add_argument("--memory-limit-gb", type=float, help="Of the CUDA allocator.")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--timeout", type=float, default=300.0)
    options = parser.parse_args()
    print(json.dumps((measure_stage if options.part == "stage" else measure_cluster)(options)))


if __name__ == "__main__":
    main()
