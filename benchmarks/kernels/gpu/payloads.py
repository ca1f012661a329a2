"""Compares the codecs on a device with the CPU's, on extreme values and at a stage's size."""

import argparse
import functools
import time
from collections.abc import Callable, Iterator

import torch
from blake3 import blake3
from torch import Tensor

from benchmarks.kernels.gpu.stage import draw_operands, measure_milliseconds
from stagewise.codecs import gradient, hand_off
from stagewise.codecs.conformance import find_codec_mismatch
from stagewise.codecs.floats import view_bytes
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.layout import create_layout
from stagewise.worker.device import create_tested_executor


def compare_codec(encode: Callable[[Tensor], list], values: Tensor, device: torch.device) -> dict:
    on_device = values.to(device)
    digests = {blake3(b"".join(encode(item))).digest() for item in (values, on_device)}
    milliseconds = measure_milliseconds(functools.partial(encode, on_device), device)
    return {"passed": len(digests) == 1, "milliseconds": round(milliseconds, 1)}


def encode_and_decode(codec: hand_off.HandOffCodec, values: Tensor) -> list:
    payloads = codec.encode(values)
    return [*payloads, view_bytes(codec.decode(payloads, values.device).cpu())]


def encode_upload(codec: gradient.GradientCodec, values: Tensor) -> list:
    return [codec.encode(values, seed=1)]


def compare_payloads(options: argparse.Namespace) -> Iterator[dict]:
    model, device = load_config(preset="7b", overrides=options.set).model, options.device
    layout, mismatch = create_layout(model, 1), find_codec_mismatch(device)
    yield {"conformance": mismatch, "passed": mismatch is None}
    hidden = draw_operands(layout, 2, torch.device("cpu"))[0]
    for name in hand_off.RELATIVE_ERRORS:
        codec = hand_off.HandOffCodec(name, model.sequence_length, model.hidden_size)
        encode = functools.partial(encode_and_decode, codec)
        yield {"hand_off": name} | compare_codec(encode, hidden, device)
    flat = torch.randn(layout.parameter_count, generator=torch.Generator().manual_seed(0)) ** 3
    for name in gradient.INTEGER_CODECS:
        encode = functools.partial(encode_upload, gradient.GradientCodec(layout, name))
        yield {"upload": name} | compare_codec(encode, flat, device)
    start_time = time.perf_counter()
    executor = create_tested_executor(layout, str(device))
    seconds = round(time.perf_counter() - start_time, 1)
    yield {"self_test_seconds": seconds, "passed": not executor.uses_reference_backend}
