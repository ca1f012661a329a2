"""Time one verifier's work at the size of the 7B run, with no network.

    export OMP_NUM_THREADS=1  # as `stagewise verifier` sets for itself
    taskset -c 0-3 python benchmarks/real_size/wire.py hand-offs [--hand-off int8]
    taskset -c 0-15 python benchmarks/real_size/wire.py weights [--weight-gradient int4]

`hand-offs` inspects and flags a step's 512 results of 512 x 4,096 values, and measures them for the
audits. It keeps all payloads as a verifier does. The tensors are synthetic and the verdicts are
ignored. The stage has 36M parameters, the fewest that this width allows.

`weights` samples, checks and sums 30 uploads for a stage of 440M parameters, runs the optimizer,
and writes the update log durably. All workers send copies of one true gradient, which must be
confirmed. Prints one JSON line for each step, with wall and CPU seconds by phase.
"""

import argparse
import asyncio
import json
import os
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import contextmanager
from itertools import repeat
from pathlib import Path

import torch

from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig, ModelConfig, RunConfig
from stagewise.detection.audits.claims import measure_cells
from stagewise.detection.audits.sampling import draw_upload_sample
from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.numerics.parallel import set_task_thread_count
from stagewise.storage.blobs import create_blob_id
from stagewise.training.state import apply_gradient, create_initial_state
from stagewise.transport.identity import Credentials
from stagewise.transport.system import count_cores, create_host
from stagewise.verifier.attempt.gradient_sum import sum_uploads

WORKER_COUNT = 30
MICROBATCH_COUNT = 256
HAND_OFF_SHAPE = (512, 4096)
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
        self.host = create_host(directory, Credentials.generate())
        self.seconds: dict[str, float] = {}

    @contextmanager
    def time_phase(self, name: str) -> Iterator[None]:
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        yield
        self.seconds[name] = round(time.perf_counter() - start_time, 2)
        self.seconds[f"{name}_cpu"] = round(time.process_time() - start_cpu_time, 2)

    async def map_phase(self, name: str, function: Callable, *columns: Iterable) -> list:
        """Call `function` on each row of `columns`, on the host's threads."""
        with self.time_phase(name):
            calls = (self.host.run_blocking(function, *row) for row in zip(*columns, strict=False))
            return await asyncio.gather(*calls)

    def create_pair(self) -> list[bytes]:
        """Return a random hand-off, and the result of a residual stage for it."""
        reference, update = torch.empty(2, *HAND_OFF_SHAPE).uniform_(-1, 1)
        return self.codecs.encode_outputs(torch.stack((reference, reference + update / 4)))


async def measure_hand_offs(options: argparse.Namespace, directory: Path) -> AsyncIterator[dict]:
    stage = StageBenchmark(SMALL_STAGE, options.hand_off, directory)
    codec, indices = stage.codecs.hand_off, range(MICROBATCH_COUNT)
    detector = StageDetector(stage.layout, stage.config, bytes(32), None)
    microbatches = [stage.create_pair() + stage.create_pair() for _ in indices]

    def observe_results(inspector: Inspector, index: int) -> list:
        views = [codec.view_payloads([payload]) for payload in microbatches[index]]
        worker_ids = [index % WORKER_COUNT]
        forward = inspector.observe_forward(worker_ids, [index], *views[:2], None)
        return forward + inspector.observe_backward(worker_ids, forward, *views[2:])

    def measure_claims(index: int) -> None:
        for payload in microbatches[index][1::2]:
            measure_cells(*codec.decode_cells([payload]), index)

    reset_peak_memory()
    for number in range(options.repeats):
        inspector = detector.begin_attempt(number, number, stage.state.replica)
        pairs = await stage.map_phase("inspect", observe_results, repeat(inspector), indices)
        with stage.time_phase("seal"):
            forward, backward = map(list, zip(*pairs, strict=True))
            inspector.find_flags(forward, True)
            inspector.find_flags(backward, False)
            detector.end_attempt(inspector, forward, backward, [])
            detector.encode_state()
        await stage.map_phase("claims", measure_claims, indices)
        yield stage.seconds


def compute_share(stage: StageBenchmark, codec_name: str) -> tuple[list[list[bytes]], bytes]:
    """Return the four hand-offs and the upload of an honest share of one microbatch."""
    executor, codecs = StageExecutor(stage.layout), stage.codecs
    executor.load_weights(stage.state.replica)
    random_payloads = codecs.encode_outputs(torch.randn(2, *HAND_OFF_SHAPE))
    inputs, output_gradients = codecs.decode_outputs(random_payloads).split(1)
    outputs = executor.run_forward([0], inputs, None)
    tensors = (inputs, outputs, output_gradients, executor.run_backward([0], output_gradients))
    upload = codecs.get_gradient_codec(codec_name).encode(executor.compute_weight_gradient([0]), 0)
    return [codecs.encode_outputs(tensor) for tensor in tensors], upload


async def measure_weights(options: argparse.Namespace, directory: Path) -> AsyncIterator[dict]:
    stage = StageBenchmark(REAL_STAGE, options.hand_off, directory)
    codec = stage.codecs.get_gradient_codec(options.weight_gradient)
    torch.set_num_threads(count_cores())
    hand_offs, upload = compute_share(stage, codec.name)
    torch.set_num_threads(1)
    payloads = [memoryview(bytearray(upload)) for _ in range(WORKER_COUNT)]

    def sample_upload(payload: memoryview) -> None:
        draw_upload_sample(stage.layout, codec, payload, 0, 0)

    def check_upload(checksum: UploadChecksum, payload: memoryview) -> None:
        decoder = codec.create_decoder(payload, 0)
        if flag := checksum.evaluate_upload(*hand_offs, decoder, codec.relative_error):
            raise RuntimeError(f"the honest upload was flagged: {flag.detail}")

    reset_peak_memory()
    for seed in range(options.repeats):
        await stage.map_phase("sample", sample_upload, payloads)
        checksum = UploadChecksum(stage.codecs, stage.state.replica, seed)
        await stage.map_phase("checksum", check_upload, repeat(checksum), payloads)
        await run_update(stage, [codec.create_decoder(payload, 0) for payload in payloads])
        yield stage.seconds


async def run_update(stage: StageBenchmark, decoders: list) -> None:
    """Compute and store the next state. The stage keeps its state, which the uploads match."""
    run_blocking = stage.host.run_blocking
    with stage.time_phase("sum"):
        gradient = await run_blocking(sum_uploads, stage.layout, decoders)
    with stage.time_phase("optimize"):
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
