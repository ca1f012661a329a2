"""Goodput before and after a third of one stage's workers leave, in virtual time.

    python -m benchmarks.goodput.rebalancing [SECTION.KEY=VALUE]...

With `local.pin_workers=true`, no worker can move.
"""

import random
import sys

import torch

from stagewise.deployment.run_file import load_config
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario

OVERRIDES = [
    "model.sequence_length=32",
    "compression.hand_off=int8",
    "compression.weight_gradient=auto",
    "compression.weights=int1",
    "training.max_steps_in_flight=4",
    "training.overlap_ramp_steps=0",
    "local.emulate_links=true",
    "local.rate_scale=0.04",
    "local.delay_scale=0.02",
    "local.pin_workers=false",
    "scheduling.rebalance_seconds=3",
]
SHORT_STAGE_INDEX = 1
WARMUP_STEP_COUNT = 20
MEASURED_STEP_COUNT = 24


def measure_goodput(harness: Harness) -> float:
    """Return the committed microbatches per virtual second, after a warm-up."""
    harness.run_steps(harness.totals.step_count + WARMUP_STEP_COUNT)
    start_seconds = harness.virtual_seconds
    harness.run_steps(harness.totals.step_count + MEASURED_STEP_COUNT)
    steps = harness.totals.state.recent_steps[-MEASURED_STEP_COUNT:]
    return sum(step.admitted_count for step in steps) / (harness.virtual_seconds - start_seconds)


def main() -> None:
    torch.set_num_threads(1)
    config = load_config(preset="tiny", overrides=[*OVERRIDES, *sys.argv[1:]])
    with Harness(config, Scenario()) as harness:
        before = measure_goodput(harness)
        workers = harness.cluster.list_workers(SHORT_STAGE_INDEX)
        for worker in random.Random(config.training.seed).sample(workers, len(workers) // 3):
            worker.machine.kill_process()
        after = measure_goodput(harness)
        counts = [stage.live_worker_count for stage in harness.get_status().stages]
        print(
            f"goodput {before:.1f} -> {after:.1f} ({after / before:.0%}), live workers {counts}, "
            f"{len(harness.totals.state.evictions)} evicted"
        )


if __name__ == "__main__":
    main()
