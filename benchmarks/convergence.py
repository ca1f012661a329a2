"""Measure the validation loss of stale gradients and compression, in one process.

    python benchmarks/convergence.py --preset home --threads 8 --set training.max_steps_in_flight=3

The executors, all three codecs and the optimizer are the production code. Unlike in a cluster, all
stages have the same shares, and every step has the full staleness of its depth.
"""

import argparse
import itertools
import json
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.gradient_decoder import GradientDecoder
from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.data.sampler import Sampler
from stagewise.deployment.committed_model import DEFAULT_SAMPLE_COUNT
from stagewise.deployment.run_file import load_config
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_validation_loss
from stagewise.training.schedule import compute_depth
from stagewise.training.state import StageState, apply_gradient, create_initial_state
from stagewise.verifier.attempt.gradient_sum import compute_squared_norm, sum_uploads

HOME_UPLOADS = [
    *("int2:32", "int2:26", "int1:22", "int1:20", "int1:20", "int1:18", "int1:16"),
    *(f"int0.5:{share}" for share in (16, 15, 14, 13, 12, 12, 10, 10)),
]
VALIDATION_INTERVAL_STEPS = 50
FINAL_SAMPLE_COUNT = 4096


class Simulation:
    """The states of all stages, and the replicas on which the open steps compute."""

    def __init__(self, config: RunConfig, uploads: list[str], thread_count: int) -> None:
        layouts = [create_layout(config.model, index) for index in range(config.model.stage_count)]
        self._config, self._sampler = config, Sampler(config)
        self._codecs = [StageCodecs(layout, config.compression) for layout in layouts]
        self._states = [create_initial_state(layout, config) for layout in layouts]
        self._replicas = deque[list[Tensor]](maxlen=config.training.max_steps_in_flight)
        self._codec_names, shares = zip(*(upload.split(":") for upload in uploads), strict=True)
        ends = np.cumsum([int(share) for share in shares])
        self._share_ends = ends[:-1] * config.training.microbatch_count // ends[-1]
        self._seeds = itertools.count(config.training.seed << 32, len(layouts))
        self._threads = ThreadPoolExecutor(thread_count)

    def run_step(self, step: int) -> None:
        size = self._config.training.microbatch_count
        samples = self._sampler.get_samples(range(step * size, (step + 1) * size))
        self._replicas.appendleft([state.replica for state in self._states])
        depth = min(compute_depth(self._config.training, step), len(self._replicas))
        replicas = itertools.repeat(self._replicas[depth - 1])
        shares = np.split(samples, self._share_ends)
        uploads = self._threads.map(
            self._run_share, shares, self._codec_names, replicas, self._seeds
        )
        layouts = [codecs.layout for codecs in self._codecs]
        sums = list(self._threads.map(sum_uploads, layouts, zip(*uploads, strict=True)))
        norm = sum(self._threads.map(compute_squared_norm, layouts, sums)) ** 0.5 / size

        def update_stage(index: int) -> StageState:
            arguments = (layouts[index], self._config, sums[index], norm, size)
            return apply_gradient(self._states[index], *arguments).state

        self._states = list(self._threads.map(update_stage, range(len(layouts))))

    def compute_loss(self, sample_count: int) -> float:
        weights = [state.weights for state in self._states]
        losses = self._threads.map(
            lambda samples: compute_validation_loss(self._config.model, weights, samples),
            np.split(self._sampler.get_validation_samples(sample_count), 8),
        )
        return float(np.mean(list(losses)))

    def _run_share(
        self, samples: np.ndarray, codec_name: str, replicas: list[Tensor], first_seed: int
    ) -> list[GradientDecoder]:
        """Return the upload of one worker at each stage."""
        tokens, keys = torch.tensor(samples, dtype=torch.int64), range(len(samples))
        hidden, labels = tokens[:, :-1].contiguous(), tokens[:, 1:].contiguous()
        executors, uploads, gradient = [], [], None
        for codecs, replica in zip(self._codecs, replicas, strict=True):
            executors.append(executor := StageExecutor(codecs.layout))
            executor.load_weights(replica)
            outputs = executor.run_forward(keys, hidden, labels)
            hidden = codecs.decode_outputs(codecs.encode_outputs(outputs))
        for seed, codecs in enumerate(reversed(self._codecs), first_seed):
            executor, codec = executors.pop(), codecs.get_gradient_codec(codec_name)
            if (gradient := executor.run_backward(keys, gradient)) is not None:
                gradient = codecs.decode_input_gradients(codecs.encode_input_gradients(gradient))
            payload = codec.encode(executor.compute_weight_gradient(keys), seed)
            uploads.append(codec.create_decoder(payload, seed))
        return uploads[::-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="home")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--uploads", nargs="+", default=HOME_UPLOADS, metavar="CODEC:SHARE")
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    torch.set_num_threads(1)
    config = load_config(preset=options.preset, overrides=options.set)
    simulation, start_time = Simulation(config, options.uploads, options.threads), time.monotonic()
    for step in range(1, config.training.step_count + 1):
        simulation.run_step(step - 1)
        is_last = step == config.training.step_count
        if is_last or step % VALIDATION_INTERVAL_STEPS == 0:
            counts = (DEFAULT_SAMPLE_COUNT, FINAL_SAMPLE_COUNT)[: 1 + is_last]
            losses = {count: simulation.compute_loss(count) for count in counts}
            row = {"step": step, "seconds": round(time.monotonic() - start_time)}
            print(json.dumps(row | {"validation_loss": losses}), flush=True)


if __name__ == "__main__":
    main()
