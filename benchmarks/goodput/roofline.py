"""Compute the time between commits that the links and the workers' devices of `home` allow.

    python benchmarks/goodput/roofline.py --set local.verifier_mbit=1000

Prints the terms of `planning.roofline`, in seconds of the 7B run and for the links
that `stagewise local` draws from the seed. `stagewise plan` uses the same model.
"""

import argparse
import json

from mixed_links import draw_mixed_link

from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.planning.roofline import Scenario, compute_roofline
from stagewise.launcher.topology import get_verifier_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], help="overrides a setting of `home`")
    parser.add_argument("--evicted-fraction", type=float, default=0.1)
    parser.add_argument("--mixed-links", action="store_true", help="see mixed_links.py")
    options = parser.parse_args()
    config = load_config(preset="home", overrides=options.set)
    counts = get_verifier_count(config), config.local.relays_per_stage
    scenario = Scenario(*counts, options.evicted_fraction)
    if options.mixed_links:
        scenario = scenario._replace(draw_link=draw_mixed_link)
    roofline = compute_roofline(config, scenario, config.training.seed)
    times = roofline.busy_seconds | {
        "latency": roofline.latency_seconds,
        "predicted_step": roofline.compute_step_seconds(config.training.max_steps_in_flight),
    }
    scale = config.local.delay_scale
    print(json.dumps({name: round(seconds / scale, 1) for name, seconds in times.items()}))


if __name__ == "__main__":
    main()
