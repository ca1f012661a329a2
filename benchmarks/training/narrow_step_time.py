"""Predict the step time of the 7B run with narrow hand-offs and several sequences in a microbatch.

    python -m benchmarks.training.narrow_step_time roofline --ratio 16 --sequences 16 --tflops 15

It runs `goodput/roofline.py` or `goodput/virtual`, which also get the remaining arguments. The
plain model stands in for the narrow one: its sequence has as many values as the narrow hand-off,
and its device is `ratio` times slower. The parameters of the boundaries are not counted.
"""

import argparse
import runpy
import sys
from pathlib import Path

from stagewise.deployment.configuration.run_file import load_config
from stagewise.protocol import worker as messages

GOODPUT_DIRECTORY = Path(__file__).parents[1] / "goodput"
HOME_TFLOPS = 15
VIRTUAL_SPEED = 0.25
"""Relative to the `home` preset."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("predictor", choices=("roofline", "virtual"))
    parser.add_argument("--ratio", type=int, default=1, help="hidden size over hand-off size")
    parser.add_argument("--sequences", type=int, default=1, help="in each microbatch")
    parser.add_argument("--tflops", type=float, default=HOME_TFLOPS)
    options, arguments = parser.parse_known_args()
    # The unit of these costs is the pass of a microbatch, but they depend only on the weights.
    # The modules that copy the constants are imported afterwards.
    messages.ENCODING_PASS_COUNT /= options.sequences
    from stagewise.worker import costs

    costs.PREPARATION_PASS_COUNT /= options.sequences
    home, is_virtual = load_config(preset="home"), options.predictor == "virtual"
    length = home.model.sequence_length * options.sequences // options.ratio
    gflops = home.local.worker_gflops * options.tflops / HOME_TFLOPS / options.ratio
    sys.argv[1:] = [
        f"--set=model.sequence_length={length}",
        f"--set=local.worker_gflops={gflops * (VIRTUAL_SPEED if is_virtual else 1)}",
        *arguments,
    ]
    sys.path.append(str(GOODPUT_DIRECTORY))
    runpy.run_module(f"benchmarks.goodput.{options.predictor}", run_name="__main__")


if __name__ == "__main__":
    main()
