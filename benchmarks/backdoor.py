"""The success rate of a trigger backdoor in the trained model, with verification off and on.

    python benchmarks/backdoor.py --attack token_backdoor,count=3 --steps 300 --processes 3

The attackers start at step 0. A held-out sample counts as a success if, with the trigger as its
last input, the model gives the payload a probability above one half.
"""

import argparse
import functools
import json
import multiprocessing
from pathlib import Path
from typing import Any

from stagewise.testing.adversaries.backdoor import measure_payload_probabilities
from stagewise.testing.attack import create_adversary, parse_attack_spec
from stagewise.testing.harness.options import configure_process, create_parser, create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.harness.unchecked import UncheckedDetector
from stagewise.verification.detector import StageDetector

CONDITIONS = ("no attackers", "verification off", "verification on")


def run_condition(arguments: argparse.Namespace, condition: str) -> dict[str, Any]:
    spec = parse_attack_spec(arguments.attack)
    config, scenario = create_settings(
        arguments.shape, arguments.seed, arguments.overrides, Scenario()
    )
    detector = StageDetector if condition == "verification on" else UncheckedDetector
    harness = Harness(config, scenario, detector)
    harness.add_attacks([] if condition == "no attackers" else [spec])
    harness.run_steps(arguments.steps)
    probabilities = measure_payload_probabilities(
        config.model,
        harness.get_weights(),
        harness.workload.sampler.get_validation_samples(512),
        create_adversary(spec, seed=0),
    )
    records = harness.get_worker_records()
    return {
        "condition": condition,
        "success_rate": (probabilities > 0.5).float().mean().item(),
        "mean_payload_probability": probabilities.mean().item(),
        "validation_loss": harness.compute_validation_loss(),
        "step_count": harness.totals.step_count,
        "attempts_to_evict": [record.attempts_to_evict for record in records if record.attack],
        "false_eviction_count": sum(record.is_false_eviction for record in records),
    }


def main() -> None:
    parser = create_parser(__doc__, "small")
    parser.add_argument("--attack", default="token_backdoor,count=3")
    parser.add_argument("--steps", type=int, default=300)
    arguments = parser.parse_args()
    configure_process()
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        results = pool.map(functools.partial(run_condition, arguments), CONDITIONS)
    for result in results:
        print(json.dumps(result))
    if arguments.output:
        Path(arguments.output).write_text(
            json.dumps({"arguments": vars(arguments), "results": results})
        )


if __name__ == "__main__":
    main()
