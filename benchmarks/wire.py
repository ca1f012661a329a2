"""Time one verifier's work at the size of the 7B run, with no network.

    export OMP_NUM_THREADS=1  # as `stagewise verifier` sets for itself
    taskset -c 0-3 python benchmarks/wire.py hand-offs [--hand-off int8]
    taskset -c 0-15 python benchmarks/wire.py weights [--arrival-seconds 0 8]

`hand-offs` decodes, inspects, seals and hashes a step's 512 results of 512 x 4,096 values, and
keeps all payloads as a verifier does. The tensors are synthetic and the verdicts are ignored. The
stage has 36M parameters, the fewest that this width allows.

`weights` runs a verifier's reduction of 30 uploads for a stage of 440M parameters, the optimizer,
and the durable write of the update log. All workers send copies of one true gradient, which must
be accepted. Prints one JSON line for each step, with wall and CPU seconds by phase.
"""

import argparse
import asyncio
import functools
import itertools
import json
import os
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import torch
from stagewise.verification.context import AttemptContext
from stagewise.verification.detector import StageDetector
from stagewise.verifier.reduction import Reduction
from stagewise.verifier.tasks import EncodedGradient, StageTasks
from stagewise.verifier.work_items import WorkItem, describe_hops

from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig, ModelConfig, RunConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.numerics.parallel import set_task_thread_count
from stagewise.protocol.records import AttemptId
from stagewise.storage.blobs import create_blob_id
from stagewise.training.state import apply_gradient, create_initial_state
from stagewise.transport.identity import Credentials
from stagewise.transport.system import count_cores, create_host

WORKER_COUNT = 30
MICROBATCH_COUNT = 256
HAND_OFF_SHAPE = (1, 512, 4096)
REAL_STAGE = {"layer_count": 32, "intermediate_size": 12416}
"""440M parameters. A middle stage of Llama 2 7B has an MLP of width 11,008, and 405M."""
SMALL_STAGE = {"layer_count": 16, "intermediate_size": 128, "key_value_head_count": 1}


class StageBenchmark:
    """A middle stage on its verifier, and the times of the phases of its last step."""

    def __init__(self, shape: dict, hand_off: str, directory: Path) -> None:
        model = ModelConfig(hidden_size=4096, head_count=32, sequence_length=512, **shape)
        self.config = RunConfig(model=model, compression=CompressionConfig(hand_off=hand_off))
        self.layout = create_layout(model, 1)
        self.state = create_initial_state(self.layout, self.config)
        self.codecs = StageCodecs(self.layout, self.config.compression)
        self.detector = StageDetector(self.layout, self.config, bytes(32), None)
        self.host = create_host(directory, Credentials.generate())
        self.links = [mock.Mock(worker_id=worker_id) for worker_id in range(WORKER_COUNT)]
        self.work_items: list[WorkItem] = []
        self.seconds: dict[str, float] = {}

    @contextmanager
    def time_phase(self, name: str) -> Iterator[None]:
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        yield
        self.seconds[name] = round(time.perf_counter() - start_time, 2)
        self.seconds[f"{name}_cpu"] = round(time.process_time() - start_cpu_time, 2)

    def add_work(self, *tensors: torch.Tensor) -> None:
        """`tensors` are the input, the output and their gradients, in the order of the passes."""
        inputs, *results = (self.codecs.encode_outputs(tensor)[0] for tensor in tensors)
        index = len(self.work_items)
        self.work_items.append(
            WorkItem(index, inputs, b"", self.links[index % WORKER_COUNT], *results)
        )

    def begin_attempt(self, number: int) -> StageTasks:
        state, sample_ids = self.state, range(len(self.work_items))
        workers = range(WORKER_COUNT)
        context = AttemptContext(number, 0, sample_ids, workers, state.replica, state.second_moment)
        with self.time_phase("begin_attempt"):
            inspector = self.detector.begin_attempt(context)
        attempt = AttemptId(1, number, 0)
        return StageTasks(self.host, attempt, "", self.codecs, self.detector, inspector)

    async def check_hand_offs(self, tasks: StageTasks) -> None:
        for inspect, seal in (
            (tasks.inspect_forward, self.detector.seal_forward),
            (tasks.inspect_backward, self.detector.seal_backward),
        ):
            seal(await tasks.map_batches(inspect, self.work_items))

    def end_attempt(self) -> None:
        with self.time_phase("end_attempt"):
            self.detector.end_attempt(set(range(len(self.work_items))))
            self.detector.encode_state()


async def measure_hand_offs(options: argparse.Namespace, directory: Path) -> AsyncIterator[dict]:
    stage = StageBenchmark(SMALL_STAGE, options.hand_off, directory)
    tensors = [torch.empty(HAND_OFF_SHAPE) for _ in range(4)]
    for _ in range(MICROBATCH_COUNT):
        for reference, result in (tensors[:2], tensors[2:]):
            torch.add(reference.uniform_(-1, 1), result.uniform_(-1, 1), alpha=0.25, out=result)
        stage.add_work(*tensors)
    reset_peak_memory()
    for number in range(options.repeats):
        tasks = stage.begin_attempt(number)
        with stage.time_phase("check"):
            await stage.check_hand_offs(tasks)
        with stage.time_phase("digests"):
            await tasks.map_batches(describe_hops, stage.work_items)
        stage.end_attempt()
        yield stage.seconds


def compute_upload(stage: StageBenchmark, codec_name: str) -> bytes:
    """Give every worker the same honest share of one microbatch, and return its upload."""
    executor = StageExecutor(stage.layout)
    executor.load_weights(stage.state.replica)
    random_payloads = stage.codecs.encode_outputs(torch.randn(2, *HAND_OFF_SHAPE[1:]))
    inputs, output_gradients = stage.codecs.decode_outputs(random_payloads).split(1)
    outputs = executor.run_forward([0], inputs, None)
    input_gradients = executor.run_backward([0], output_gradients)
    for _ in range(WORKER_COUNT):
        stage.add_work(inputs, outputs, output_gradients, input_gradients)
    gradient = executor.compute_weight_gradient([0])
    return stage.codecs.get_gradient_codec(codec_name).encode(gradient, seed=0)


async def measure_weights(options: argparse.Namespace, directory: Path) -> AsyncIterator[dict]:
    stage = StageBenchmark(REAL_STAGE, options.hand_off, directory)
    torch.set_num_threads(count_cores())
    payload = compute_upload(stage, options.weight_gradient)
    torch.set_num_threads(1)
    payloads = [memoryview(bytearray(payload)) for _ in stage.work_items]

    async def fetch_upload(last_seconds: float, work_items: list[WorkItem]) -> EncodedGradient:
        # A worker gets the largest codec that fits the budget, so it needs at least half of it.
        index = work_items[0].microbatch
        await asyncio.sleep(last_seconds * (1 + (index + 1) / WORKER_COUNT) / 2)
        return EncodedGradient(options.weight_gradient, 0, payloads[index])

    reset_peak_memory()
    cases = itertools.product(options.arrival_seconds, range(options.repeats))
    for number, (arrival_seconds, _) in enumerate(cases):
        tasks = stage.begin_attempt(number)
        await stage.check_hand_offs(tasks)
        with stage.time_phase("tables"):
            await tasks.prepare_uploads()
        reduction = Reduction(stage.layout, mock.Mock(tasks=tasks, work_items=stage.work_items))
        reduction.upload_requests.fetch_upload = functools.partial(fetch_upload, arrival_seconds)
        await run_update(stage, reduction)
        del reduction
        stage.end_attempt()
        total = sum(stage.seconds[phase] for phase in ("reduce", "optimize", "store"))
        yield {**stage.seconds, "after_last_upload": round(total - arrival_seconds, 2)}


async def run_update(stage: StageBenchmark, reduction: Reduction) -> None:
    """Compute and store the next state. The stage keeps its state, which the uploads match."""
    run_blocking = stage.host.run_blocking
    with stage.time_phase("reduce"):
        report = await reduction.run_round(list(range(WORKER_COUNT)))
    if report.rejected:
        raise RuntimeError(f"the honest uploads of microbatches {report.rejected} were rejected")
    with stage.time_phase("optimize"):
        gradient = reduction.gradient_sum
        arguments = (stage.state, stage.layout, stage.config, gradient, 1.0, WORKER_COUNT)
        update = await run_blocking(apply_gradient, *arguments)
    with stage.time_phase("store"):
        await run_blocking(create_blob_id, 0, update.log)
        await stage.host.disk.write_files({"update": update.log})


def reset_peak_memory() -> None:
    Path("/proc/self/clear_refs").write_text("5")


def read_peak_gigabytes(pid: int | None) -> float:
    status = Path(f"/proc/{pid}/status").read_text()
    return round(int(status.partition("VmHWM:")[2].split()[0]) * 1024 / 1e9, 2)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["hand-offs", "weights"])
    parser.add_argument("--hand-off", default="bfloat16")
    parser.add_argument("--weight-gradient", default="int2")
    parser.add_argument(
        "--arrival-seconds", type=float, nargs="+", default=[0.0], help="of the last upload"
    )
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    set_task_thread_count(count_cores())
    measure = measure_hand_offs if options.part == "hand-offs" else measure_weights
    with tempfile.TemporaryDirectory() as directory:
        async for seconds in measure(options, Path(directory)):
            usage = {"peak_gb": read_peak_gigabytes(os.getpid()), "load": round(os.getloadavg()[0])}
            print(json.dumps(seconds | usage), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
