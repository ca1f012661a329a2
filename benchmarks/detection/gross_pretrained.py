"""The public test on a pretrained model: how often it finds honest and corrupt results gross.

    python benchmarks/detection/gross_pretrained.py docs/*.md src/stagewise/worker/*.py

The weights are fixed. Samples come from random positions of the files. Each share is tested against
the limits that the earlier shares give. Needs the `huggingface` extra.
"""

import argparse
import collections
import time
from pathlib import Path

import numpy as np
import torch
from transformers import AutoTokenizer

from stagewise.codecs.tokens import encode_tokens
from stagewise.config import RunConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.detection.gross import VERIFIER_TOLERANCE
from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.detection.gross.limits import FeatureSamples
from stagewise.detection.gross.uploads import UploadTest
from stagewise.detection.uploads.checksum import list_checkable_codecs
from stagewise.protocol.worker import Operands, UploadFormat
from stagewise.testing.shares import CORRUPTIONS, Pipeline, StageBatch

SHARE_SIZE = 8
VARIANTS = {"honest": lambda values: values} | {
    name: CORRUPTIONS[name] for name in ("noise", "doubled")
}


def count_gross_results(
    batch: StageBatch, samples: list[FeatureSamples], number: int
) -> dict[tuple[str, str], tuple[int, int]]:
    """Return the gross and the tested results, by kind and variant."""
    codecs, counts, absent = batch.codecs, {}, [b""] * SHARE_SIZE
    operands = Operands(
        batch.inputs, encode_tokens(batch.labels.numpy()), batch.output_gradients or absent
    )
    test = HandOffTest(codecs, batch.replica)
    for is_forward in (True,) if codecs.layout.is_first else (True, False):
        kind, limits = "output" if is_forward else "gradient", samples[is_forward].compute_limits(0)
        given = Operands(operands.inputs, operands.labels, None) if is_forward else operands
        for name, corrupt in VARIANTS.items():
            sent = batch.corrupt_results(corrupt, SHARE_SIZE * (name != "honest"), is_forward)
            results = sent.outputs if is_forward else sent.input_gradients
            tolerance = VERIFIER_TOLERANCE * (name != "honest")
            found = test.find_gross_results(given, results, limits, tolerance)
            counts[kind, name] = (len(found), SHARE_SIZE) if limits else (0, 0)
            if name == "honest":
                samples[is_forward].add_samples(test.measure_features(given, results), 0)
    upload_format = UploadFormat(list_checkable_codecs(codecs.layout)[0], number)
    gradient = batch.compute_gradient(range(SHARE_SIZE))
    for name in ("honest", *["noise", "doubled"] * (number < 2)):
        codec = codecs.get_gradient_codec(upload_format.codec)
        upload = codec.encode(VARIANTS[name](gradient).flatten(), number)
        arguments = operands, (batch.outputs, batch.input_gradients), upload, upload_format
        tolerance = VERIFIER_TOLERANCE * (name != "honest")
        counts["upload", name] = (
            UploadTest(codecs, batch.replica).is_gross(*arguments, tolerance),
            1,
        )
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--checkpoint", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--stages", type=int, default=5)
    parser.add_argument("--tokens", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=300)
    options = parser.parse_args()
    torch.set_num_threads(1)
    overrides = [
        f'model.checkpoint="{options.checkpoint}"',
        f"model.stage_count={options.stages}",
        f"model.sequence_length={options.tokens}",
    ]
    pipeline = Pipeline(load_config(overrides=overrides, base=RunConfig()))
    text = "".join(path.read_text() for path in options.files)
    tokens = np.array(AutoTokenizer.from_pretrained(options.checkpoint).encode(text))
    samples = [[FeatureSamples(), FeatureSamples()] for _ in range(options.stages)]
    totals = collections.defaultdict[tuple[str, str, int], np.ndarray](lambda: np.zeros(2, int))
    generator, number = np.random.default_rng(0), 0
    deadline = time.monotonic() + options.seconds
    while time.monotonic() < deadline:
        starts = generator.integers(len(tokens) - options.tokens, size=(SHARE_SIZE, 1))
        batches = pipeline.run_batch(tokens[starts + np.arange(options.tokens + 1)])
        for index, batch in enumerate(batches):
            for key, counts in count_gross_results(batch, samples[index], number).items():
                totals[*key, index] += counts
        number += 1
    print(f"| Gross of tested, by stage |{' |' * options.stages}\n|---|{'--:|' * options.stages}")
    for kind, name in sorted({key[:2] for key in totals}):
        cells = ("{}/{}".format(*totals[kind, name, index]) for index in range(options.stages))
        print(f"| {kind}, {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
