"""Compares a worker's peak memory over ten overlapping steps with the estimates that admit it.

    python -m benchmarks.kernels.worker_memory --stage 15 --spare-gb 0 --strikes 1
    python -m benchmarks.kernels.worker_memory --device cpu --set model.hidden_size=2048

With `--device meta`, the `cuda` back end runs on tensors without values, and launches no kernel.
That traces the live bytes on a GPU, without the allocator's fragmentation and CUDA's context. The
system memory is the measured resident set. `benchmarks.kernels.gpu` measures a real GPU.
"""

import argparse
import collections
import contextlib
import dataclasses
import json
import resource
import sys
import weakref
from concurrent.futures import Future
from unittest import mock

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from benchmarks.kernels.gpu import step
from stagewise.codecs.stage import StageCodecs
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.model.memory import estimate_share_bytes
from stagewise.protocol import worker as messages
from stagewise.storage.footprint import PROCESS_BYTES
from stagewise.worker.device import create_tested_executor
from stagewise.worker.engine import Engine
from stagewise.worker.memory import estimate_device_bytes, estimate_host_bytes

CHUNK_BYTES = 1 << 24


@dataclasses.dataclass
class DeviceTracer(TorchDispatchMode):
    """Counts the live bytes of `meta` tensors, which read as zeros."""

    live_bytes: int = 0
    peak_bytes: int = 0
    downloaded_bytes: int = 0

    def __post_init__(self):
        super().__init__()
        self._storages = weakref.WeakSet()

    def __torch_dispatch__(self, operation, types, args=(), kwargs=None):
        aten, kwargs = torch.ops.aten, kwargs or {}
        if operation is aten._local_scalar_dense.default and args[0].is_meta:
            return 0
        is_download = operation is aten._to_copy.default and args[0].is_meta
        if is_download and kwargs.get("device") == torch.device("cpu"):
            operation, args = aten.copy_.default, (torch.empty_like(args[0], device="cpu"), *args)
        if operation is aten.copy_.default and args[0].is_cpu and args[1].is_meta:
            self.downloaded_bytes += args[0].nbytes
            return args[0].fill_(args[0].dtype is torch.bool)
        result = operation(*args, **kwargs)
        for tensor in tree_leaves(result):
            if isinstance(tensor, torch.Tensor) and tensor.is_meta:
                self._track_storage(tensor.untyped_storage())
        return result

    def _track_storage(self, storage):
        if storage not in self._storages:
            self._storages.add(storage)
            self._add_bytes(storage.nbytes())
            weakref.finalize(storage, self._add_bytes, -storage.nbytes())

    def _add_bytes(self, count):
        self.live_bytes += count
        self.peak_bytes = max(self.peak_bytes, self.live_bytes)


def run_in_this_thread(function, _) -> Future:
    """The tracer sees no other thread."""
    (future := Future()).set_result(function())
    return future


def emulate_gpu(stack: contextlib.ExitStack) -> None:
    """Select the GPU's code paths for the device `meta`."""
    from stagewise.codecs import hash_cuda, quantizer_cuda, replica_cuda, trellis_cuda  # noqa: F401
    from stagewise.exact.cuda import CudaBackend

    backend, create_tensor = CudaBackend(torch.device("meta")), torch.tensor
    replacements = {
        "model.executor.select_backend": lambda *_: backend,
        "codecs.gradient.supports_triton": lambda _: True,
        "codecs.replica._select_delta_kernel": lambda *_: replica_cuda.apply_fused_delta,
        "codecs.replica.select_hash_kernel": lambda _: hash_cuda.hash_on_device,
        "worker.replicas.run_on_side_stream": run_in_this_thread,
        "worker.engine.SelfTest": mock.Mock(),
        "worker.engine.has_device_memory": lambda _: True,
    }
    for name, replacement in replacements.items():
        stack.enter_context(mock.patch(f"stagewise.{name}", replacement))
    for name, module in list(sys.modules.items()):
        if name.startswith("stagewise.") and hasattr(module, "launch_kernel"):
            stack.enter_context(mock.patch.object(module, "launch_kernel", lambda *_, **__: None))

    def create_traced_tensor(data, device=None, **options):
        return create_tensor(data, **options).to(device)

    stack.enter_context(mock.patch("torch.tensor", create_traced_tensor))


def create_weight_requests(codecs: StageCodecs) -> list:
    """Return zeros under arbitrary hashes, so that this process holds no second replica."""
    delta, count = bytes(codecs.replica.delta_size), step.OPEN_ATTEMPT_COUNT + 1
    numbers = range(step.STEP_COUNT - 1)
    deltas = [messages.WeightsDelta(str(item), str(item + 1), delta, count) for item in numbers]
    return [messages.WeightsChunk("0", codecs.replica.full_size - 4, bytes(4)), *deltas]


def measure_peaks(options: argparse.Namespace, stack: contextlib.ExitStack) -> dict:
    config, tracer = load_config(preset="7b", overrides=options.set), DeviceTracer()
    layout, is_traced = create_layout(config.model, options.stage), options.device == "meta"
    stack.enter_context(mock.patch.object(step, "create_weight_requests", create_weight_requests))
    stack.enter_context(mock.patch.object(step, "SHARE_SIZES", (options.share_size,) * 2))
    stack.enter_context(mock.patch("stagewise.worker.replicas.ReplicaStore._compare_hashes"))
    steps = step.create_steps(codecs := StageCodecs(layout, config.compression), "int2")
    if options.self_test:
        create_tested_executor(layout, "cpu")
    if is_traced:
        emulate_gpu(stack)
        stack.enter_context(tracer)
    executor, spare_bytes = StageExecutor(layout, options.device), int(options.spare_gb * 1e9)
    engine = Engine(layout, config.compression, executor, options.share_size, lambda: spare_bytes)
    engine.execute_batch([messages.StrikeNotice(options.strikes, "")])
    for offset in range(0, codecs.replica.full_size - 4, CHUNK_BYTES):
        content = bytes(min(CHUNK_BYTES, codecs.replica.full_size - 4 - offset))
        engine.execute_batch([messages.WeightsChunk("0", offset, content)])
    peaks = collections.Counter()
    for requests in steps:
        if options.interleave:  # Each kind of request keeps its order.
            kinds = [[item for item in requests if type(item) is type(key)] for key in requests]
            positions = {
                id(item): (index + 0.4) / len(kind)
                for kind in kinds
                for index, item in enumerate(kind)
            }
            requests[1:] = sorted(requests[1:], key=lambda item: positions[id(item)])
        tracer.downloaded_bytes = 0
        for request in requests:
            tracer.peak_bytes, name = 0, type(request).__name__
            engine.execute_batch([request])
            peaks[name] = max(peaks[name], tracer.peak_bytes)
    host_bytes = PROCESS_BYTES + estimate_host_bytes(layout, is_traced)
    sizes = {
        "estimated_host": host_bytes + estimate_share_bytes(layout, options.share_size),
        "measured_host": 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
    }
    if is_traced:
        sizes |= {"estimated_gpu": estimate_device_bytes(layout), **peaks}
        sizes["copied_to_host_in_a_step"] = tracer.downloaded_bytes
    return {name: round(size / 1e9, 2) for name, size in sizes.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", choices=("meta", "cpu"), default="meta")
    parser.add_argument("--stage", type=int, default=1)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--spare-gb", type=float, default=0)
    parser.add_argument("--share-size", type=int, default=9)
    parser.add_argument("--strikes", type=int, choices=(0, 1), default=0)
    parser.add_argument("--interleave", action="store_true", help="mix passes, uploads and audits")
    parser.add_argument("--self-test", action="store_true", help="include the CPU's start-up test")
    with contextlib.ExitStack() as stack:
        print(json.dumps(measure_peaks(parser.parse_args(), stack)))


if __name__ == "__main__":
    main()
