"""CPU time of one middle stage's detector, checksum sketches included, on synthetic hand-offs.

    OMP_NUM_THREADS=1 python benchmarks/detector_cost.py
    OMP_NUM_THREADS=1 python benchmarks/detector_cost.py --hidden-size 4096 --tokens 512

The figures are medians over attempts. Uploads are measured by benchmarks/upload_cost.py.
"""

import argparse
import collections
import contextlib
import statistics
import time
from collections.abc import Iterator

import torch
from stagewise.verification.context import AttemptContext
from stagewise.verification.detector import StageDetector

from stagewise.config import ModelConfig, RunConfig
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout

WORKER_COUNT, MICROBATCH_COUNT, ATTEMPT_COUNT = 30, 256, 5
milliseconds = collections.defaultdict(list)


@contextlib.contextmanager
def measure_time(name: str, call_count: int = 1) -> Iterator[None]:
    start = time.process_time()
    yield
    milliseconds[name].append((time.process_time() - start) * 1000 / call_count)


def run_attempt(detector: StageDetector, context: AttemptContext, shape: tuple[int, ...]) -> int:
    """Run one attempt in batches of `shape`, and return the size of the encoded state."""
    with measure_time("begin_attempt"):
        inspector = detector.begin_attempt(context)
    forward, backward = [], []
    for microbatches in torch.arange(MICROBATCH_COUNT).split(shape[0]):
        inputs = torch.randn(shape)
        outputs = inputs + 0.1 * inputs.roll(1, 2)
        worker_ids = (microbatches % WORKER_COUNT).tolist()
        with measure_time(f"activation, in batches of {shape[0]}", shape[0]):
            batch = inspector.observe_forward(
                worker_ids, microbatches.tolist(), inputs, outputs, None
            )
        with measure_time(f"input gradient, in batches of {shape[0]}", shape[0]):
            backward += inspector.observe_backward(batch, inputs, outputs)
        forward += batch
    with measure_time("seal_forward"):
        detector.seal_forward(forward)
    with measure_time("seal_backward"):
        detector.seal_backward(backward)
    with measure_time("end_attempt and encode_state"):
        detector.end_attempt(set(range(MICROBATCH_COUNT)))
        return len(detector.encode_state())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hidden-size", type=int, default=64)
    parser.add_argument("--tokens", type=int, default=64)
    parser.add_argument("--batch-size", type=int, default=1, choices=(1, 2, 4, 8, 16))
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    model = ModelConfig(hidden_size=arguments.hidden_size, sequence_length=arguments.tokens)
    layout = create_layout(model, 1)
    weights = create_initial_weights(layout, seed=0)
    detector = StageDetector(layout, RunConfig(model=model), b"secret", None)
    shape = (arguments.batch_size, arguments.tokens, arguments.hidden_size)
    for step in range(ATTEMPT_COUNT):
        context = AttemptContext(step, step, [], range(WORKER_COUNT), weights, weights.square())
        state_size = run_attempt(detector, context, shape)
    for name, values in milliseconds.items():
        print(f"{name:32} {statistics.median(values):8.3f} ms")
    print(f"{'state':32} {state_size / 1000:8.0f} KB")


if __name__ == "__main__":
    main()
