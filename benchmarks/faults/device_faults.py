"""How often a device fault gets past a worker's checks, and how often that would evict at once.

python -m benchmarks.faults.device_faults --fault-count 1200
"""

import argparse
import logging

import torch

from stagewise.adversaries.device_faults import DEVICE_FAULTS
from stagewise.testing.fault_trials import MEMORY_FAULT, FaultTrials

DATA_FAULTS = [f"data_fault,fraction={fraction}" for fraction in (0.01, 0.1, 0.5, 1)]
DATA_FAULTS += ["data_fault,fraction=0.1,spares_reference_backend=true"]
GROSS_FAULTS = [
    f"{fault},target={target}"
    for fault in ("zeros", "constant", "noise", "stale", "scale,factor=2")
    for target in ("activation", "input_gradient", "loss", "weight_gradient")
]
TRIALS_PER_SEED = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault-count", type=int, default=1200, help="that have an effect")
    parser.add_argument("--fault", action="append", help="a specification, or `memory`")
    parser.add_argument("--no-strike", action="store_true", help="measure a worker without one")
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    torch.set_num_threads(1)
    print("| Fault | Injected | With an effect | Missed | Evicted |\n|---|--:|--:|--:|--:|")
    for fault in options.fault or [*DEVICE_FAULTS, MEMORY_FAULT, *DATA_FAULTS, *GROSS_FAULTS]:
        trial_count = effective_count = missed_count = evicted_count = 0
        while effective_count < options.fault_count:
            if trial_count % TRIALS_PER_SEED == 0:
                trials = FaultTrials(trial_count // TRIALS_PER_SEED)
            result = trials.run_trial(fault, has_strike=not options.no_strike)
            trial_count += 1
            effective_count += any(result)
            missed_count += result.is_missed
            evicted_count += result.is_evicted
        counts = trial_count, effective_count, missed_count, evicted_count
        print(f"| `{fault}` | {' | '.join(map(str, counts))} |", flush=True)


if __name__ == "__main__":
    main()
