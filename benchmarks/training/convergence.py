"""Measure the validation loss of stale gradients and compression, without a network.

    python benchmarks/training/convergence.py --preset home --processes 8 --set optimizer.name=adamw

The executors, all three codecs and the optimizer are the production code. Unlike in a cluster, all
stages have the same shares, and every step has the full staleness of its depth.
"""

import argparse
import json
import mmap
import multiprocessing
import time
from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.data.sampler import Sampler
from stagewise.deployment.committed_model import DEFAULT_SAMPLE_COUNT
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_validation_loss
from stagewise.training.schedule import compute_depth
from stagewise.training.state import StageState, apply_gradient, create_initial_state
from stagewise.verifier.attempt.gradient_sum import (
    compute_squared_norm,
    compute_upload_factors,
    sum_uploads,
)

HOME_UPLOADS = [
    *("int2:40", "int2:40", "int2:40", "int2.5:32"),
    *("int2.5:32", "int1.5:32", "int3:20", "int1:20"),
]
"""A mix with the `upload_variance` that `benchmarks.goodput.virtual` prints for `home`: 0.11."""
VALIDATION_INTERVAL_STEPS = 50
FINAL_SAMPLE_COUNTS = (4096,)


def allocate_shared(*shape: int) -> Tensor:
    """Return float32 values that forked processes share."""
    buffer = mmap.mmap(-1, 4 * int(np.prod(shape)))
    return torch.frombuffer(buffer, dtype=torch.float32).view(shape)


class Simulation:
    """Each process is the worker of some shares at every stage, and the verifier of some stages."""

    def __init__(
        self,
        config: RunConfig,
        uploads: list[str],
        process_count: int,
        final_sample_counts: Sequence[int] = FINAL_SAMPLE_COUNTS,
    ) -> None:
        self._final_sample_counts = final_sample_counts
        layouts = [create_layout(config.model, index) for index in range(config.model.stage_count)]
        self._config, self._sampler = config, Sampler(config)
        self._codecs = [StageCodecs(layout, config.compression) for layout in layouts]
        self._codec_names, shares = zip(*(upload.split(":") for upload in uploads), strict=True)
        ends = np.cumsum([int(share) for share in shares])
        self._share_ends = ends[:-1] * config.training.microbatch_count // ends[-1]
        self._barrier = multiprocessing.Barrier(process_count)
        depth = config.training.max_steps_in_flight
        self._replicas = [allocate_shared(depth, layout.parameter_count) for layout in layouts]
        """By stage index, and version modulo the depth."""
        self._weights = [allocate_shared(layout.parameter_count) for layout in layouts]
        self._payloads = {
            (stage_index, share_index): mmap.mmap(-1, codecs.get_gradient_codec(name).payload_size)
            for stage_index, codecs in enumerate(self._codecs)
            for share_index, name in enumerate(self._codec_names)
        }
        self._summands = allocate_shared(process_count)

    def run_process(self, rank: int) -> None:
        try:
            self._run_steps(rank)
        except BaseException:
            self._barrier.abort()
            raise

    def _run_steps(self, rank: int) -> None:
        process_count, training = self._barrier.parties, self._config.training
        states = {
            index: create_initial_state(self._codecs[index].layout, self._config)
            for index in range(rank, len(self._codecs), process_count)
        }
        executors = [StageExecutor(codecs.layout) for codecs in self._codecs]
        start_time = time.monotonic()
        for step in range(training.step_count):
            for index, state in states.items():
                self._replicas[index][step % training.max_steps_in_flight] = state.replica
            self._barrier.wait()
            version = max(step + 1 - compute_depth(training, step), 0)
            for executor, replicas in zip(executors, self._replicas, strict=True):
                executor.load_weights(replicas[version % len(replicas)])
            for index in range(len(self._codec_names)):
                # This pairs large shares with small ones.
                if rank in (index % (2 * process_count), ~index % (2 * process_count)):
                    self._run_share(executors, step, index)
            self._update_states(rank, step, states)
            is_last = step + 1 == training.step_count
            if is_last or (step + 1) % VALIDATION_INTERVAL_STEPS == 0:
                counts = (DEFAULT_SAMPLE_COUNT, *(self._final_sample_counts if is_last else ()))
                losses = {count: self._compute_loss(rank, states, count) for count in counts}
                row = {"step": step + 1, "seconds": round(time.monotonic() - start_time)}
                if rank == 0:
                    print(json.dumps(row | {"validation_loss": losses}), flush=True)

    def _run_share(self, executors: list[StageExecutor], step: int, share_index: int) -> None:
        """Write the upload of one worker at each stage."""
        size = self._config.training.microbatch_count
        sample_ids = np.split(step * size + np.arange(size), self._share_ends)[share_index]
        tokens = torch.tensor(self._sampler.get_samples(sample_ids.tolist()), dtype=torch.int64)
        hidden, labels = tokens[:, :-1].contiguous(), tokens[:, 1:].contiguous()
        keys, gradient = range(len(tokens)), None
        for codecs, executor in zip(self._codecs, executors, strict=True):
            outputs = executor.run_forward(keys, hidden, labels)
            hidden = codecs.decode_outputs(codecs.encode_outputs(outputs, hidden))
        for codecs in reversed(self._codecs):
            executor, key = (
                executors[codecs.layout.stage_index],
                (codecs.layout.stage_index, share_index),
            )
            if (result := executor.run_backward(keys, gradient)) is not None:
                payloads = codecs.encode_input_gradients(result, gradient)
                gradient = codecs.decode_input_gradients(payloads)
            codec = codecs.get_gradient_codec(self._codec_names[share_index])
            upload = executor.compute_weight_gradient(keys)
            self._payloads[key][:] = codec.encode(upload, compute_seed(step, *key))
            executor.clear()

    def _update_states(self, rank: int, step: int, states: dict[int, StageState]) -> None:
        size, sums, squared_norm = self._config.training.microbatch_count, {}, 0.0
        for stage_index in states:
            codecs = self._codecs[stage_index]
            upload_codecs = list(map(codecs.get_gradient_codec, self._codec_names))
            decoders = [
                codec.create_decoder(
                    memoryview(self._payloads[stage_index, index]),
                    compute_seed(step, stage_index, index),
                )
                for index, codec in enumerate(upload_codecs)
            ]
            factors = compute_upload_factors(upload_codecs, np.diff([0, *self._share_ends, size]))
            sums[stage_index] = sum_uploads(codecs.layout, decoders, factors)
            squared_norm += compute_squared_norm(codecs.layout, sums[stage_index])
        norm = self._sum_over_processes(rank, squared_norm) ** 0.5 / size
        for index, gradient_sum in sums.items():
            arguments = (self._codecs[index].layout, self._config, gradient_sum, norm, size)
            states[index] = apply_gradient(states[index], *arguments).state

    def _compute_loss(self, rank: int, states: dict[int, StageState], sample_count: int) -> float:
        for index, state in states.items():
            self._weights[index].copy_(state.weights)
        self._barrier.wait()
        samples = self._sampler.get_validation_samples(sample_count)[rank :: self._barrier.parties]
        loss = compute_validation_loss(self._config.model, self._weights, samples)
        return self._sum_over_processes(rank, loss * len(samples) / sample_count)

    def _sum_over_processes(self, rank: int, value: float) -> float:
        self._summands[rank] = value
        self._barrier.wait()
        return self._summands.sum().item()


def compute_seed(step: int, stage_index: int, share_index: int) -> int:
    return step << 32 | stage_index << 16 | share_index


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="home")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--uploads", nargs="+", default=HOME_UPLOADS, metavar="CODEC:SHARE")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument(
        "--samples",
        type=int,
        nargs="*",
        default=FINAL_SAMPLE_COUNTS,
        help="more set sizes for the last step",
    )
    options = parser.parse_args()
    torch.set_num_threads(1)
    multiprocessing.set_start_method("fork")
    config = load_config(preset=options.preset, overrides=options.set)
    simulation = Simulation(config, options.uploads, options.processes, options.samples)
    for rank in range(1, options.processes):
        multiprocessing.Process(target=simulation.run_process, args=(rank,)).start()
    simulation.run_process(0)


if __name__ == "__main__":
    main()
