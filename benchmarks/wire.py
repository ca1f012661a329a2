"""Time one verifier's work at the size of the 7B run, with synthetic results and no network.

    taskset -c 0-3 python benchmarks/wire.py hand-offs
    taskset -c 0-15 python benchmarks/wire.py weights

`hand-offs` decodes, inspects and seals a step's 512 results of 512 x 4,096 values, and keeps their
payloads as a verifier does. `weights` checks and sums 30 uploads of a two-layer stage, runs the
optimizer, and writes the update log with fsync. The verdicts on synthetic tensors are ignored.
"""

import argparse
import asyncio
import json
import os
import resource
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import torch

from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig, ModelConfig, RunConfig
from stagewise.model.layout import create_layout
from stagewise.protocol.records import AttemptId
from stagewise.storage.blobs import create_blob_id
from stagewise.training.state import apply_gradient, create_initial_state
from stagewise.transport.identity import Credentials
from stagewise.transport.system import create_host
from stagewise.verification.context import AttemptContext
from stagewise.verification.detector import StageDetector
from stagewise.verifier.reduction import MAX_DECODED_GRADIENT_COUNT
from stagewise.verifier.tasks import EncodedGradient, StageTasks, Work

WORKER_COUNT = 30
HAND_OFF_SHAPE = (1, 512, 4096)
REAL_STAGE = {"layer_count": 32, "intermediate_size": 11008}
SMALL_STAGE = {"layer_count": 16, "intermediate_size": 128, "key_value_head_count": 1}


class Bench:
    """A middle stage, and the seconds of each phase."""

    def __init__(self, shape: dict, hand_off: str, microbatch_count: int, directory: Path) -> None:
        model = ModelConfig(hidden_size=4096, head_count=32, sequence_length=512, **shape)
        self.config = RunConfig(model=model, compression=CompressionConfig(hand_off=hand_off))
        self.layout = create_layout(model, 1)
        self.state = create_initial_state(self.layout, self.config)
        self.codecs = StageCodecs(self.layout, self.config.compression)
        self.detector = StageDetector(self.layout, self.config, bytes(32), None)
        self.host = create_host(directory, Credentials.generate())
        self.works = [self._create_work(index) for index in range(microbatch_count)]
        self.seconds: dict[str, float] = {}

    @contextmanager
    def time_phase(self, name: str) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.seconds[name] = round(time.perf_counter() - start_time, 3)

    def begin_attempt(self, number: int) -> StageTasks:
        state, sample_ids = self.state, range(len(self.works))
        workers = range(WORKER_COUNT)
        context = AttemptContext(number, 0, sample_ids, workers, state.replica, state.second_moment)
        with self.time_phase("begin_attempt"):
            inspector = self.detector.begin_attempt(context)
        attempt = AttemptId(1, number, 0)
        return StageTasks(self.host, attempt, "", self.codecs, self.detector, inspector)

    def check_hand_offs(self, tasks: StageTasks, pool: ThreadPoolExecutor) -> None:
        for inspect, seal in (
            (tasks.inspect_forward, self.detector.seal_forward),
            (tasks.inspect_backward, self.detector.seal_backward),
        ):
            results = pool.map(inspect, [[work] for work in self.works])
            seal([observations[0] for observations in results])

    def _create_work(self, index: int) -> Work:
        def encode_pair() -> list[bytes]:
            reference = torch.randn(HAND_OFF_SHAPE)
            return self.codecs.encode_outputs(
                torch.cat([reference, reference + reference.roll(1) / 4])
            )

        (inputs, outputs), gradients = encode_pair(), encode_pair()
        link = SimpleNamespace(worker_id=index % WORKER_COUNT)
        return Work(index, inputs, b"", link, outputs, *gradients)


def measure_hand_offs(options: argparse.Namespace, directory: Path) -> Iterator[dict]:
    bench = Bench(SMALL_STAGE, options.hand_off, 256, directory)
    torch.set_num_threads(1)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for number in range(options.repeats):
            tasks = bench.begin_attempt(number)
            with bench.time_phase("check"):
                bench.check_hand_offs(tasks, pool)
            with bench.time_phase("end_attempt"):
                bench.detector.end_attempt(set(range(len(bench.works))))
                bench.detector.encode_state()
            yield bench.seconds


def measure_weights(options: argparse.Namespace, directory: Path) -> Iterator[dict]:
    bench = Bench(REAL_STAGE, options.hand_off, WORKER_COUNT, directory)
    codec = bench.codecs.get_gradient_codec(options.weight_gradient)
    payload = codec.encode(1e-4 * torch.randn(bench.layout.parameter_count), 0)
    uploads = [EncodedGradient(codec.name, 0, bytes(bytearray(payload))) for _ in bench.works]
    with ThreadPoolExecutor(MAX_DECODED_GRADIENT_COUNT) as pool:
        for number in range(options.repeats):
            tasks = bench.begin_attempt(number)
            bench.check_hand_offs(tasks, pool)
            total, observations = torch.zeros(bench.layout.parameter_count), []
            with bench.time_phase("check_and_sum"):
                for work, upload in zip(bench.works, uploads, strict=True):
                    observation, gradient = tasks.inspect_upload([work], upload)
                    observations.append(observation)
                    total += gradient
                    del gradient
            with bench.time_phase("seal_uploads"):
                bench.detector.seal_uploads(observations)
            with bench.time_phase("optimize"):
                update = apply_gradient(bench.state, bench.layout, bench.config, total, 1.0)
            with bench.time_phase("store"):
                create_blob_id(number, update.log)
                asyncio.run(bench.host.disk.write_files({"update": update.log}))
            bench.state = update.state
            del update, total
            yield bench.seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["hand-offs", "weights"])
    parser.add_argument("--hand-off", default="bfloat16")
    parser.add_argument("--weight-gradient", default="int2")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    measure = measure_hand_offs if options.part == "hand-offs" else measure_weights
    with tempfile.TemporaryDirectory() as directory:
        for seconds in measure(options, Path(directory)):
            usage = resource.getrusage(resource.RUSAGE_SELF)
            print(
                json.dumps({**seconds, "peak_gb": round(usage.ru_maxrss * 1024 / 1e9, 2)}),
                flush=True,
            )


if __name__ == "__main__":
    main()
