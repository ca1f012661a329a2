"""Train a preset in one process, synchronously, with autograd and no compression.

    python benchmarks/training/dense_reference.py --preset home --set optimizer.name=adamw

It prints the figure that `validation_loss` in a cluster's `summary.json` is compared with.
"""

import argparse
import json
import time

from stagewise.data.sampler import Sampler
from stagewise.deployment.committed_model import DEFAULT_SAMPLE_COUNT
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.reference import compute_validation_loss
from stagewise.training.single_process import SingleProcessTrainer

VALIDATION_INTERVAL_STEPS = 50


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="home")
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument(
        "--samples", type=int, nargs="*", default=[4096], help="more set sizes for the last step"
    )
    options = parser.parse_args()
    overrides = [*options.set, "training.max_steps_in_flight=1"]
    config = load_config(preset=options.preset, overrides=overrides)
    trainer, sampler = SingleProcessTrainer(config), Sampler(config)
    size, start_time = config.training.microbatch_count, time.monotonic()
    for step in range(1, options.steps + 1):
        loss = trainer.run_step(sampler.get_samples(range((step - 1) * size, step * size)))
        is_last = step == options.steps
        if is_last or step % VALIDATION_INTERVAL_STEPS == 0:
            validation_losses = {
                count: compute_validation_loss(
                    config.model, trainer.weights, sampler.get_validation_samples(count)
                )
                for count in (DEFAULT_SAMPLE_COUNT, *(options.samples if is_last else ()))
            }
            row = {"step": step, "seconds": round(time.monotonic() - start_time), "loss": loss}
            print(json.dumps(row | {"validation_loss": validation_losses}), flush=True)


if __name__ == "__main__":
    main()
