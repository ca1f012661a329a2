"""Attempts to eviction for weight-gradient attackers behind very slow uplinks.

    python benchmarks/detection/slow_attackers.py --uplinks 2 1 0.5 0.25

The cluster is `home` with one stage for each uplink, which is in Mbit/s at real scale. In that
stage, each attack and one honest worker get the uplink. All other links are drawn as usual.
"""

import argparse
import math
import tempfile
from pathlib import Path

from msgspec.structs import replace

from stagewise.deployment.configuration.run_file import load_config
from stagewise.launcher.attackers import read_attack_plan
from stagewise.launcher.cluster import LocalCluster
from stagewise.launcher.summary import create_summary
from stagewise.launcher.topology import MEGABIT

ATTACKS = ("scale,factor=2", "noise", "constant")


class SlowCluster(LocalCluster):
    uplinks_mbit: list[float]

    def _prepare_run(self, stack) -> None:
        super()._prepare_run(stack)
        attacks = read_attack_plan(self.run_directory).attacks
        for stage_index, uplink_mbit in enumerate(self.uplinks_mbit):
            names = self.list_nodes("worker", stage_index)
            honest_name = next(name for name in names if name not in attacks)
            rate = uplink_mbit * MEGABIT * self.config.local.rate_scale
            for name in attacks.keys() & names | {honest_name}:
                link = replace(self.nodes[name].link, uplink_bits_per_second=rate)
                self.nodes[name] = replace(self.nodes[name], link=link)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--uplinks", type=float, nargs="+", default=[2, 1, 0.5, 0.25])
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    arguments = parser.parse_args()
    stage_count = len(arguments.uplinks)
    overrides = [
        f"model.stage_count={stage_count}",
        f"model.layer_count={2 * stage_count}",
        f"training.step_count={arguments.steps}",
        "training.microbatch_count=64",
        "local.workers_per_stage=10",
    ]
    config = load_config(preset="home", overrides=overrides + arguments.overrides)
    attacks = [
        f"{attack},target=weight_gradient,stage={stage_index}"
        for stage_index in range(stage_count)
        for attack in ATTACKS
    ]
    with tempfile.TemporaryDirectory() as directory:
        cluster = SlowCluster(Path(directory), config, attacks)
        cluster.uplinks_mbit = arguments.uplinks
        with cluster:
            cluster.wait_until_finished(math.inf)
        summary = create_summary(cluster.run_directory)
    print(f"{sum(summary.step_seconds[1:]) / (arguments.steps - 1):.2f} s a step")
    for worker in sorted(summary.workers, key=lambda worker: worker.stage_index):
        if worker.attack or worker.evicted_step is not None:
            print(
                f"{arguments.uplinks[worker.stage_index]} Mbit/s {worker.attack or 'HONEST'}:"
                f" first attack in step {worker.first_attack_step},"
                f" attempts to eviction {worker.attempts_to_evict}"
            )


if __name__ == "__main__":
    main()
