"""Time one optimizer step and its replay, as a verifier runs them.

python benchmarks/kernels/optimizer_step.py --preset 7b --threads 16 --set optimizer.name=muon
"""

import argparse
import resource
import time

import torch

from stagewise.deployment.run_file import load_config
from stagewise.model.layout import create_layout
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import set_task_thread_count
from stagewise.training.state import apply_gradient, create_initial_state, replay_update


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="home")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=4)
    options = parser.parse_args()
    torch.set_num_threads(1)
    set_task_thread_count(options.threads)
    config = load_config(preset=options.preset, overrides=options.set)
    layout = create_layout(config.model, 1)
    state = create_initial_state(layout, config)
    for _ in range(options.repeats):
        gradient = allocate_floats(layout.parameter_count).normal_()
        start_time = time.perf_counter()
        log = apply_gradient(state, layout, config, gradient, 1.0).log
        del gradient
        step_time = time.perf_counter()
        state = replay_update(state, layout, log)
        print(
            f"step {step_time - start_time:.4f} s, "
            f"replay {time.perf_counter() - step_time:.4f} s, log {len(log):,} bytes, "
            f"peak memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20:.1f} GiB",
            flush=True,
        )


if __name__ == "__main__":
    main()
