"""Measure the validation loss that compression costs, in one process.

Usage: python benchmarks/codec_quality.py '{"beta1": 0.8}' '{"gradient": "auto", "replica": "int1"}'

Each argument is an `Experiment` as JSON. The model, sampler, schedule, gradient codec and replica
codec are the production code. The differences from a cluster are: matrix products run in bfloat16
on a GPU; all stages have the same shares; hand-offs are rounded without the outlier list; the
optimizer is `torch.optim.AdamW`. The codecs run on the CPU. The CUDA path has not been run yet.
"""

import argparse
import itertools
import json
import time
from collections import defaultdict
from collections.abc import Callable
from statistics import NormalDist

import msgspec
import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from stagewise.codecs import gradient as gradient_codec
from stagewise.codecs import hand_off_kernels
from stagewise.codecs import replica as replica_codec
from stagewise.codecs.blocks import select_block_size
from stagewise.config import ModelConfig, OptimizerConfig, RunConfig, TrainingConfig
from stagewise.data.sampler import Sampler
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.reference import compute_validation_loss, run_stage
from stagewise.training.schedule import compute_learning_rate

SHAPES = {
    "tiny": ModelConfig(),
    "short": ModelConfig(sequence_length=32),
    "home": ModelConfig(layer_count=32, hidden_size=256, intermediate_size=688, sequence_length=32),
}
DEVICE = torch.device("cuda" if torch.cuda.is_available() else "cpu")
WORKER_COUNT = 17
UPLINK_SIGMA = 0.9
PARTICIPATION = 0.6


class Experiment(OptimizerConfig, frozen=True, kw_only=True):
    """One training run. The defaults are dense training with the default optimizer."""

    shape: str = "home"
    seed: int = 0
    microbatch_count: int = 256
    validation_count: int = 4096
    gradient: str = "float32"
    replica: str = "float32"
    hand_off: str = "float32"
    min_bit_count: float = 1.0
    """The bits of the slowest worker under `auto`."""
    replica_gain: float = replica_codec.SIGN_GAIN


def plan_uploads(experiment: Experiment) -> list[tuple[slice, float | None]]:
    """Return each worker's microbatches and bit count, for uplinks at lognormal quantiles."""
    if experiment.gradient == "float32":
        return [(slice(0, experiment.microbatch_count), None)]
    quantiles = 1 - PARTICIPATION * (np.arange(WORKER_COUNT, 0, -1) - 0.5) / WORKER_COUNT
    uplinks = np.exp([UPLINK_SIGMA * NormalDist().inv_cdf(quantile) for quantile in quantiles])
    ends = np.rint(uplinks.cumsum() / uplinks.sum() * experiment.microbatch_count).astype(int)
    shares = [slice(start, end) for start, end in itertools.pairwise([0, *ends.tolist()])]
    if experiment.gradient != "auto":
        return [(share, float(experiment.gradient.removeprefix("int"))) for share in shares]
    bit_counts = np.minimum(
        2 ** np.floor(np.log2(uplinks / uplinks[0])) * experiment.min_bit_count, 8
    )
    return list(zip(shares, bit_counts.tolist(), strict=True))


def round_hand_off(tensor: Tensor, max_level: int) -> Tensor:
    block_size = select_block_size(tensor.shape[-1], hand_off_kernels.MAX_BLOCK_SIZE)
    blocks = tensor.reshape(-1, block_size)
    scales = blocks.abs().amax(1, keepdim=True).clamp_min(1e-30) / max_level
    return ((blocks / scales).round() * scales).view_as(tensor)


class RoundedHandOff(torch.autograd.Function):
    """Rounds the activation and its gradient to integer levels."""

    @staticmethod
    def forward(context, tensor: Tensor, max_level: int) -> Tensor:
        context.max_level = max_level
        return round_hand_off(tensor, max_level)

    @staticmethod
    def backward(context, gradient: Tensor) -> tuple[Tensor, None]:
        return round_hand_off(gradient, context.max_level), None


class ParameterUseRecorder(torch.overrides.TorchFunctionMode):
    """Records the input and output of each parameter, so that one pass gives every share's sum."""

    def __init__(self) -> None:
        super().__init__()
        self.uses: list[tuple[Tensor, Tensor, Tensor]] = []

    def __torch_function__(self, function, types, args=(), kwargs=None):
        if function is functional.rms_norm:
            normalized = function(args[0], args[1], None, kwargs["eps"])
            inputs, parameter, output = normalized, kwargs["weight"], normalized * kwargs["weight"]
        elif function is functional.embedding:
            parameter, output = args[1], function(*args, **kwargs).requires_grad_()
            inputs = args[0][..., None] == torch.arange(len(parameter), device=DEVICE)
        elif function is functional.linear:
            parameter, inputs = args[1], args[0]
            output = function(inputs, parameter)
        else:
            return function(*args, **(kwargs or {}))
        self.uses.append((parameter, inputs.detach(), output))
        return output


def compute_share_gradients(
    experiment: Experiment, weights: Tensor, samples: Tensor, shares: list[slice], output: Tensor
) -> None:
    """Write the gradient of each share's summed microbatch losses to a row of `output`."""
    model = SHAPES[experiment.shape]
    layouts = [create_layout(model, index) for index in range(model.stage_count)]
    stage_weights = weights.split([layout.parameter_count for layout in layouts])
    hidden = samples[:, :-1]
    autocast = torch.autocast("cuda", torch.bfloat16, DEVICE.type == "cuda", cache_enabled=False)
    with DEVICE, autocast, ParameterUseRecorder() as recorder:
        for layout, flat in zip(layouts, stage_weights, strict=True):
            hidden = run_stage(layout, layout.split(flat), hidden, samples[:, 1:])
            if experiment.hand_off != "float32" and not layout.is_last:
                hidden = RoundedHandOff.apply(hidden, hand_off_kernels.MAX_LEVEL)
    gradients = torch.autograd.grad(hidden.mean(1).sum(), [use[2] for use in recorder.uses])
    groups = defaultdict(list)
    for (parameter, inputs, _), gradient in zip(recorder.uses, gradients, strict=True):
        offset = parameter.storage_offset()
        destination = output[:, offset : offset + parameter.numel()]
        is_embedding = inputs.dtype == torch.bool
        left, right = (inputs.float(), gradient) if is_embedding else (gradient, inputs)
        groups[parameter.shape, left.dtype].append((destination, left, right))
    for (shape, _), group in groups.items():
        destinations, lefts, rights = zip(*group, strict=True)
        left = torch.stack(lefts)  # [parameters, batch, tokens, channels]
        right = torch.stack(rights).to(left.dtype)
        pairs = [(left[:, share].flatten(1, 2), right[:, share].flatten(1, 2)) for share in shares]
        sums = [(a * b).sum(1) if len(shape) == 1 else (a.mT @ b).flatten(1) for a, b in pairs]
        for destination, rows in zip(destinations, torch.stack(sums, 1), strict=True):
            destination.copy_(rows)


def capture_graph(function: Callable[[], None]) -> Callable[[], None]:
    """Return `function` as a CUDA graph, which removes the launch overhead of small kernels."""
    if DEVICE.type != "cuda":
        return function
    with torch.cuda.stream(torch.cuda.Stream()):
        torch.cuda.synchronize()
        function()
        torch.cuda.synchronize()
    graph = torch.cuda.CUDAGraph()
    with torch.cuda.graph(graph):
        function()
    return graph.replay


def quantize_upload(gradient: Tensor, layout: StageLayout, bit_count: float, seed: int) -> None:
    codec = gradient_codec.GradientCodec(layout, f"int{bit_count:g}")
    gradient.copy_(codec.decode(codec.encode(gradient, seed), seed))


def update_replica(
    experiment: Experiment, layout: StageLayout, weights: Tensor, replica: Tensor
) -> None:
    codec = replica_codec.ReplicaCodec(layout, experiment.replica)
    delta = codec.encode_delta(weights.cpu(), replica.cpu(), experiment.replica_gain)
    replica.copy_(codec.apply_delta(replica.cpu(), delta))


def run_experiment(experiment: Experiment) -> dict[str, float]:
    """Train for `decay_steps` steps and return the validation losses of master and replica."""
    start_time = time.perf_counter()
    model, batch_size = SHAPES[experiment.shape], experiment.microbatch_count
    sampler = Sampler(RunConfig(model=model, training=TrainingConfig(seed=experiment.seed)))
    batches = torch.from_numpy(sampler.get_samples(range(experiment.decay_steps * batch_size)))
    layouts = [create_layout(model, index) for index in range(model.stage_count)]
    weights = torch.cat([create_initial_weights(x, experiment.seed) for x in layouts]).to(DEVICE)
    replica, samples = weights.clone(), batches[:batch_size].to(DEVICE, copy=True)
    shares, bit_counts = zip(*plan_uploads(experiment), strict=True)
    uploads = weights.new_zeros(len(shares), len(weights))
    compute_uploads = capture_graph(
        lambda: compute_share_gradients(experiment, replica, samples, list(shares), uploads)
    )
    betas, decay = (experiment.beta1, experiment.beta2), experiment.weight_decay
    optimizer = torch.optim.AdamW([weights], 0.0, betas, experiment.epsilon, decay, fused=True)
    whole_layout = create_layout(msgspec.structs.replace(model, stage_count=1), 0)
    seeds = itertools.count(experiment.seed << 32)
    for step, batch in enumerate(batches.to(DEVICE).split(batch_size)):
        samples.copy_(batch)
        compute_uploads()
        for upload, bit_count in zip(uploads, bit_counts, strict=True):
            if bit_count is not None:
                quantize_upload(upload, whole_layout, bit_count, next(seeds))
        weights.grad = uploads.sum(0).div_(batch_size)
        torch.nn.utils.clip_grad_norm_([weights], experiment.max_gradient_norm)
        optimizer.param_groups[0]["lr"] = compute_learning_rate(experiment, step)
        optimizer.step()
        update_replica(experiment, whole_layout, weights, replica)
    validation = sampler.get_validation_samples(experiment.validation_count)
    sizes = [layout.parameter_count for layout in layouts]
    return {
        "loss": compute_validation_loss(model, weights.split(sizes), validation),
        "replica_loss": compute_validation_loss(model, replica.split(sizes), validation),
        "seconds": time.perf_counter() - start_time,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiments", nargs="+")
    torch.set_float32_matmul_precision("high")
    for text in parser.parse_args().experiments:
        result = run_experiment(msgspec.json.decode(text, type=Experiment))
        print(text, json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
