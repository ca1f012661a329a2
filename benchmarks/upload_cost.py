"""Time the check of an upload on one middle stage, with synthetic tensors.

    export MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=-1  # as in a verifier
    OMP_NUM_THREADS=1 taskset -c 0 python benchmarks/upload_cost.py --shape home

The time of an upload includes its decoding, and its addition to the stage's sum.
"""

import argparse
import functools

import torch
from codec_speed import SHAPES, print_duration
from stagewise.verification.context import AttemptContext
from stagewise.verification.uploads_inspector import UploadInspector
from stagewise.verifier.gradient_sum import GradientSum, create_upload_reader

from stagewise.codecs.gradient import GradientCodec
from stagewise.config import RunConfig
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout

CODEC_NAMES = ("float32", "int1")
"""The noise of the second requires the weighted regression."""
CODEC_SEED = 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", choices=SHAPES, default="home")
    model = SHAPES[parser.parse_args().shape]
    torch.set_num_threads(1)
    torch.manual_seed(0)
    layout, config = create_layout(model, 1), RunConfig(model=model)
    weights = create_initial_weights(layout, seed=0)
    context = AttemptContext(0, 0, [], [0], weights, weights.square())
    create_inspector = functools.partial(UploadInspector, layout, config, context, b"secret")
    print_duration("each attempt", lambda: create_inspector().prepare_tables())

    inspector, total = create_inspector(), GradientSum(layout)
    inputs, outputs, *gradients = torch.randn(4, 1, model.sequence_length, model.hidden_size)
    sketches = inspector.sketch_backward(inspector.sketch_forward(inputs, outputs), *gradients)
    gradient = torch.randn(layout.parameter_count).mul_(model.sequence_length**0.5 * 10)

    def check_upload(codec: GradientCodec, payload: bytes) -> None:
        reader = create_upload_reader(codec.create_decoder(payload, CODEC_SEED), total)
        inspector.observe_uploads([0], [[0]], [sketches], [reader], [codec.name])

    for name in CODEC_NAMES:
        codec = GradientCodec(layout, name)
        payload = codec.encode(gradient, CODEC_SEED)
        print_duration(f"each {name} upload", functools.partial(check_upload, codec, payload))


if __name__ == "__main__":
    main()
