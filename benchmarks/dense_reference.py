"""Train a preset in one process, with autograd and no compression, and print the validation loss.

    python benchmarks/dense_reference.py --preset home --steps 1000

This is the figure that `validation_loss` in a cluster's `summary.json` is compared with.
"""

import argparse
import json
import time
from collections.abc import Iterator

import numpy as np

from stagewise.data.sampler import Sampler
from stagewise.deployment.committed_model import DEFAULT_SAMPLE_COUNT
from stagewise.deployment.run_file import load_config
from stagewise.model.reference import compute_validation_loss
from stagewise.training.single_process import train_single_process

PROGRESS_STEP_COUNT = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="home")
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--samples", type=int, nargs="+", default=[DEFAULT_SAMPLE_COUNT])
    options = parser.parse_args()
    config = load_config(preset=options.preset, overrides=options.set)
    sampler, size = Sampler(config), config.training.microbatch_count
    start_time = time.monotonic()

    def iterate_batches() -> Iterator[np.ndarray]:
        for step in range(options.steps):
            if step % PROGRESS_STEP_COUNT == 0:
                print(f"step {step} at {time.monotonic() - start_time:.0f} s", flush=True)
            yield sampler.get_samples(range(step * size, (step + 1) * size))

    weights, losses = train_single_process(config, iterate_batches())
    validation_losses = {
        count: compute_validation_loss(config.model, weights, sampler.get_validation_samples(count))
        for count in options.samples
    }
    print(json.dumps({"validation_loss": validation_losses, "last_losses": losses[-50:]}))


if __name__ == "__main__":
    main()
