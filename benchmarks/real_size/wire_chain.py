"""Measure 16 verifier processes that pass hand-offs of 512 x 4,096 values over TLS.

    taskset -c 0-15 python benchmarks/real_size/wire_chain.py [--microbatches 128] [--hand-off int8]

The nodes are those of `stagewise local`, with three changes that exist only in this benchmark:

- A worker computes `y = x + x * w` in place of a layer. It has no peer that could audit it.
- Each stage has about 4M parameters, because its attention is cut to one head.
- Every check is computed, but the verdicts are ignored, since the workers' results are not real.

The rate covers whole steps, with uploads, the optimizer and durable commits, after the heaps have
grown. The 16 verifiers need about 25 GB, plus 300 MB for each microbatch. Prints one JSON line.
"""

import argparse
import json
import os
import statistics
import tempfile
from collections.abc import Iterator, Sequence
from functools import cached_property
from pathlib import Path

import psutil
import torch
from torch import Tensor
from wire import read_peak_gigabytes

from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.run_file import load_config
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.launcher import node_process
from stagewise.launcher.cluster import LocalCluster
from stagewise.launcher.messages import NodeSpec
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout

SETTINGS = (
    "model.hidden_size=4096",
    "model.head_count=32",
    "model.key_value_head_count=1",
    "model.intermediate_size=128",
    "model.sequence_length=512",
    "compression.weight_gradient=int2",
    "compression.weights=int1",
    "local.workers_per_stage=1",
    "verification.min_live_workers=1",
    "verification.audit_fraction=0",
    "cluster.failover_seconds=10",
)
WARMUP_STEP_COUNT = 3
ROLES = ("verifier", "worker")


class ElementwiseExecutor(StageExecutor):
    """Returns finite tensors of the right shapes at almost no cost."""

    def __init__(self, layout: StageLayout, *_: object) -> None:
        super().__init__(layout)
        model = layout.model
        self._gains = 1 + 0.05 * torch.randn(model.hidden_size)
        self._table = torch.randn(model.vocabulary_size, model.hidden_size)
        self._weight_gradient = 1e-4 * torch.randn(layout.parameter_count)
        if layout.is_first:
            self._weight_gradient[: layout.sizes[0]] = 0
        self._labels: dict[int, Tensor] = {}

    def run_forward(self, keys: Sequence[int], inputs: Tensor, labels: Tensor | None) -> Tensor:
        if labels is not None:
            self._labels.update(zip(keys, labels, strict=True))
            return 5 + inputs[..., 0].tanh()
        return (self._table[inputs] if self.layout.is_first else inputs).mul_(self._gains)

    def run_backward(self, keys: Sequence[int], output_gradients: Tensor | None) -> Tensor | None:
        if output_gradients is None:
            output_gradients = self._table[torch.stack([self._labels[key] for key in keys])]
        return None if self.layout.is_first else output_gradients.mul_(self._gains)

    def compute_weight_gradient(self, keys: Sequence[int]) -> Tensor:
        return self._weight_gradient

    def add_weight_gradient(self, keys: Sequence[int]) -> None:
        pass

    def compute_group_gradients(self, groups: Sequence[Sequence[int]]) -> Iterator[Tensor]:
        return map(self.compute_weight_gradient, groups)


def ignore_verdict(owner: type, method_name: str, verdict: object) -> None:
    method = getattr(owner, method_name)
    setattr(owner, method_name, lambda *arguments: (method(*arguments), verdict)[1])


def narrow_attention() -> None:
    get_shapes = StageLayout.shapes.func

    def get_narrow_shapes(layout: StageLayout) -> dict[str, tuple[int, ...]]:
        shapes, shape = get_shapes(layout), (layout.head_size, layout.model.hidden_size)
        narrow = {name: shape for name in shapes if "q_proj" in name}
        return shapes | narrow | {name: shape[::-1] for name in shapes if "o_proj" in name}

    StageLayout.shapes = cached_property(get_narrow_shapes)
    StageLayout.shapes.__set_name__(StageLayout, "shapes")
    create_layout.cache_clear()


def instrument_node(run_directory: RunDirectory, spec: NodeSpec) -> None:
    narrow_attention()
    node_process.StageExecutor = ElementwiseExecutor
    ignore_verdict(Inspector, "find_flags", {})
    ignore_verdict(UploadChecksum, "evaluate_upload", None)


class ChainCluster(LocalCluster):
    node_hook = "wire_chain:instrument_node"

    def read_cpu_seconds(self) -> dict[str, float]:
        seconds = {}
        for role in ROLES:
            times = [psutil.Process(self.get_pid(n)).cpu_times() for n in self.list_nodes(role)]
            seconds[f"{role}_user"] = sum(item.user for item in times)
            seconds[f"{role}_kernel"] = sum(item.system for item in times)
        return seconds


def measure_chain(directory: Path, options: argparse.Namespace) -> dict:
    overrides = (
        f"compression.hand_off={options.hand_off}",
        f"training.microbatch_count={options.microbatches}",
        f"training.step_count={WARMUP_STEP_COUNT + options.steps}",
    )
    config = load_config(preset="tiny", overrides=[*SETTINGS, *overrides, *options.set])
    with ChainCluster(directory, config) as cluster:
        cluster.wait_for_steps(WARMUP_STEP_COUNT)
        start_seconds = cluster.read_cpu_seconds()
        status = cluster.wait_until_finished(timeout_seconds=900)
        end_seconds = cluster.read_cpu_seconds()
        peak = max(read_peak_gigabytes(cluster.get_pid(n)) for n in cluster.list_nodes("verifier"))
    first, *steps = status.recent_steps[WARMUP_STEP_COUNT - 1 :]
    count = sum(step.admitted_count for step in steps)
    milliseconds_per_second = 1e3 / (count * config.model.stage_count)
    return {
        "microbatches_per_second": round(count / (steps[-1].unix_time - first.unix_time), 1),
        "phase_seconds": {
            phase: statistics.median(step.phase_seconds[phase] for step in steps)
            for phase in first.phase_seconds
        },
        "cpu_ms_per_stage_and_microbatch": {
            key: round((end_seconds[key] - seconds) * milliseconds_per_second, 1)
            for key, seconds in start_seconds.items()
        },
        "admitted_fraction": count / (len(steps) * options.microbatches),
        "refusal_count": status.refused_attempt_count,
        "verifier_peak_gb": peak,
        "load": round(os.getloadavg()[0]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--microbatches", type=int, default=128)
    parser.add_argument("--hand-off", default="bfloat16")
    parser.add_argument("--steps", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--run-dir", type=Path, help="keep the run in this directory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure_chain(options.run_dir or Path(directory, "run"), options)))


if __name__ == "__main__":
    main()
