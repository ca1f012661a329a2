"""The CPU time, duration and GPU memory of a worker's requests in one step."""

import argparse
import gc
import time
from collections import Counter
from collections.abc import Iterator

import torch

from benchmarks.kernels.gpu.stage import draw_operands, synchronize_device
from stagewise.codecs.replica import hash_weights
from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import encode_tokens
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.numerics.devices import limit_device_memory
from stagewise.protocol import worker as messages
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId
from stagewise.worker.engine import Engine
from stagewise.worker.memory import estimate_device_bytes

OPEN_ATTEMPT_COUNT = 4
STEP_COUNT, MEASURED_STEP_COUNT = 10, 4
SHARE_SIZES = (8, 9)
AUDITED_SHARE_COUNT = 4


def create_weight_requests(codecs: StageCodecs) -> list:
    codec, replica = codecs.replica, create_initial_weights(codecs.layout, seed=0)
    requests = [messages.WeightsChunk(hash_weights(replica), 0, codec.encode_full(replica))]
    delta = codec.encode_delta(1.01 * replica, replica)
    for _ in range(1, STEP_COUNT):
        replica = codec.apply_delta(replica, delta)
        hashes = (requests[-1].replica_hash, hash_weights(replica))
        requests.append(messages.WeightsDelta(*hashes, delta, OPEN_ATTEMPT_COUNT + 1))
    return requests


def create_steps(codecs: StageCodecs, upload_codec: str) -> list[list[Message]]:
    """Return each step's requests. An attempt's backward passes and audits are in later steps."""
    layout, model = codecs.layout, codecs.layout.model
    hidden, _, gradient = draw_operands(create_layout(model, 1), 1, torch.device("cpu"))
    tokens = encode_tokens(torch.randint(model.vocabulary_size, (1, model.sequence_length)).numpy())
    inputs = tokens if layout.is_first else codecs.hand_off.encode(hidden)
    gradients, result_format = codecs.hand_off.encode(gradient), messages.ResultFormat.RESIDUAL
    operands = messages.Operands(inputs, tokens, gradients)
    steps: list[list[Message]] = [[] for _ in range(STEP_COUNT + OPEN_ATTEMPT_COUNT)]
    for number, version in enumerate(create_weight_requests(codecs)):
        attempt, keys = AttemptId(1, number, number), list(range(SHARE_SIZES[number % 2]))
        task = attempt, version.replica_hash
        upload_format = messages.UploadFormat(upload_codec, number)
        forward, _, backward, final = steps[number : number + OPEN_ATTEMPT_COUNT]
        oldest_number = number + 1 - OPEN_ATTEMPT_COUNT
        forward.insert(0, version)
        final.append(messages.Upload(attempt, keys, upload_format, max_size=2**31))
        for key in keys:
            forward += [
                messages.Forward(*task, [key], inputs, tokens, result_format, oldest_number)
            ]
            backward.append(messages.Backward(attempt, [key], gradients, result_format))
        for key in keys * AUDITED_SHARE_COUNT:
            is_last = key == keys[-1]
            final.append(messages.Audit(*task, operands, key, upload_format if is_last else None))
    return steps[:STEP_COUNT]


def measure_requests(engine: Engine, requests: list[Message], device: torch.device) -> Counter:
    """A request's CPU time includes that of the threads that hash the replica meanwhile."""
    seconds, start_time = Counter(), time.perf_counter()
    for request in requests:
        process_time, thread_time = time.process_time(), time.thread_time()
        engine.execute_batch([request])
        seconds["cpu"] += time.process_time() - process_time
        seconds[f"{type(request).__name__} thread"] += time.thread_time() - thread_time
    synchronize_device(device)
    seconds["wall"] = time.perf_counter() - start_time
    return seconds


def measure_engine(engine: Engine, steps: list[list[Message]]) -> dict:
    try:
        results = [measure_requests(engine, step, engine.device) for step in steps]
    except torch.OutOfMemoryError as error:
        return {"passed": False, "error": str(error)[:400]}
    results = results[-MEASURED_STEP_COUNT:]
    return {name: [round(step[name], 2) for step in results] for name in results[0]}


def measure_stage(options: argparse.Namespace, stage_index: int) -> Iterator[dict]:
    config, device = load_config(preset="7b", overrides=options.set), options.device
    layout = create_layout(config.model, stage_index)
    executor, required_bytes = StageExecutor(layout, device), estimate_device_bytes(layout)
    steps = create_steps(StageCodecs(layout, config.compression), options.upload_codec)
    steps[0].insert(0, messages.StrikeNotice(options.strikes, "a benchmark"))
    for spare_bytes in (int(1e9 * size) for size in options.spare_gb):
        engine = Engine(
            layout, config.compression, executor, measure_spare_bytes=spare_bytes.__int__
        )
        gc.collect()
        sizes = {"required_gb": required_bytes, "spare_gb": spare_bytes}
        if device.type == "cuda":
            torch.cuda.empty_cache()
            torch.cuda.reset_peak_memory_stats()
            torch.cuda.reset_accumulated_memory_stats()
            limit_device_memory(device, required_bytes + spare_bytes)
        result = measure_engine(engine, steps)
        if device.type == "cuda":
            sizes["peak_gb"] = torch.cuda.max_memory_allocated()
            sizes["reserved_gb"] = torch.cuda.max_memory_reserved()
            result["cache_release_count"] = torch.cuda.memory_stats()["num_alloc_retries"]
        yield {"stage": stage_index} | {k: round(v / 1e9, 2) for k, v in sizes.items()} | result


def measure_steps(options: argparse.Namespace) -> Iterator[dict]:
    for stage_index in options.stages:
        yield from measure_stage(options, stage_index)
