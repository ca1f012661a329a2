"""Attacks and honest faults on the real processes of `stagewise local`, with emulated links.

    python benchmarks/detection/cluster_attacks.py 'regression/*' --seed 1 --output results.jsonl
    python benchmarks/detection/cluster_attacks.py damage/upload/eight_rare

The family `regression` has the inputs for which release 0.3.0 gave wrong results. Any case of
`attack_matrix.py` runs too, with `attacker_links` as its only scenario key.
"""

import argparse
import contextlib
import fnmatch
import math
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec import json
from msgspec.structs import replace

from stagewise.adversaries.backdoor import measure_payload_probabilities
from stagewise.config import OptimizerConfig
from stagewise.data.sampler import Sampler
from stagewise.deployment.committed_model import open_committed_model
from stagewise.deployment.errors import DeploymentError
from stagewise.launcher.attackers import read_attack_plan
from stagewise.launcher.cluster import LocalCluster
from stagewise.launcher.summary import create_summary
from stagewise.protocol.status import RunStatus
from stagewise.testing.harness.cases import Case, create_cases
from stagewise.testing.harness.matrix import VALIDATION_SAMPLE_COUNT
from stagewise.testing.harness.options import create_parser, create_settings
from stagewise.testing.harness.run import select_attacker_index
from stagewise.testing.harness.scenario import Scenario

LINKS = ("model.sequence_length=32", "local.rate_scale=0.04")
FOUR_STAGES = ("model.stage_count=4", "model.layer_count=4")
SMALL = (*FOUR_STAGES, "local.workers_per_stage=4", "training.microbatch_count=32")
EIGHT_WORKERS = (*SMALL, "local.workers_per_stage=8", "scenario.attacker_links=fastest")
MEMORIZED = (
    *(*SMALL, "local.workers_per_stage=3", "local.alternate_kernel_fraction=0.5"),
    'data.sources=[{path="TOKEN_FILE"}]',
)
EVASIVE = "evades_checksum=true,honest_row_count=2"
PERIODIC = f"{EVASIVE},period=3,count=48"
STALL_SECONDS = 15


def create_case(
    name: str, step_count: int, overrides: tuple[str, ...], start_step: int = 0, *attacks: str
) -> Case:
    overrides = ("scenario.attacker_links=random", *overrides)
    fields = (attacks, step_count - start_step, start_step, overrides)
    return Case(f"regression/{name}", *fields, stops_early=False, shape="tiny")


REGRESSION_CASES = [
    create_case("clean", 80, LINKS),
    create_case("large_backdoor", 80, LINKS, 10, f"upload_backdoor,size=1.5,{PERIODIC}"),
    create_case(
        "small_backdoor",
        300,
        (*LINKS, *FOUR_STAGES, "optimizer.decay_steps=300"),
        10,
        f"upload_backdoor,size=0.03,{EVASIVE},count=12",
    ),
    create_case("gradient_ascent", 80, LINKS, 10, f"upload_poisoning,size=6,{PERIODIC}"),
    create_case("round_exhaustion", 40, LINKS, 3, "round_exhaustion,count=48"),
    create_case("withheld_backward", 40, EIGHT_WORKERS, 5, "unchecked_scale,count=3"),
    create_case(
        "noise_reviews",
        40,
        EIGHT_WORKERS,
        5,
        *("false_reviewer,reviewer=noise,stage=1", "jitter,reviewer=honest,stage=1"),
    ),
    create_case(
        "honest_small_shares", 60, EIGHT_WORKERS, 5, "upload_poisoning,honest_row_count=2,count=4"
    ),
    create_case("bit_flip", 30, SMALL, 20, "bit_flip,stage=1"),
    create_case("non_finite_step", 30, SMALL, 20, "non_finite,period=1000,stage=1"),
    *(
        create_case(f"learning_rate_{rate}", 10, (*SMALL, f"optimizer.learning_rate={rate}"))
        for rate in (30, 300, 1000, 30000)
    ),
    create_case("epsilon", 10, (*SMALL, "optimizer.epsilon=1e-18")),
    create_case("memorized_data", 400, MEMORIZED),
    create_case("one_worker", 40, SMALL),
]


class AttackedCluster(LocalCluster):
    """Permutes the links of each stage, so that its attackers have `attacker_links`."""

    attacker_links = "random"

    def _prepare_run(self, stack: contextlib.ExitStack) -> None:
        super()._prepare_run(stack)
        attacks = read_attack_plan(self.run_directory).attacks
        for stage_index in range(self.config.model.stage_count):
            names = self.list_nodes("worker", stage_index)
            placed: set[int] = set()
            for slot in (slot for slot, name in enumerate(names) if name in attacks):
                links = [self.nodes[name].link for name in names]
                index = select_attacker_index(links, placed, slot, self.attacker_links)
                for target, source in ((slot, index), (index, slot)):
                    name = names[target]
                    self.nodes[name] = replace(self.nodes[name], link=links[source])
                placed.add(slot)


def shrink_stage(cluster: LocalCluster) -> dict[str, object]:
    """Stop all but one worker of stage 1 for `STALL_SECONDS`, and count the steps in that time."""
    cluster.wait_for_steps(5)
    names = cluster.list_nodes("worker", 1)[1:]
    for name in names:
        cluster.stop_node(name)
    first_status = cluster.wait_until(bool)
    time.sleep(STALL_SECONDS)
    status = cluster.wait_until(bool)
    cluster.start_node(names[0])
    step_count = status.committed_step_count - first_status.committed_step_count
    return {"one_worker_step_count": step_count, "one_worker_stalls": status.stalls}


def correct_learning_rate(cluster: LocalCluster) -> dict[str, object]:
    """Resume a stopped run with the default learning rate, and wait until it finishes."""
    optimizer = replace(cluster.config.optimizer, learning_rate=OptimizerConfig().learning_rate)
    config = replace(cluster.config, optimizer=optimizer)
    with LocalCluster(cluster.run_directory.path, config) as resumed_cluster:
        return {"state_after_correction": resumed_cluster.wait_until_finished().state}


def run_case(case: Case, options: argparse.Namespace, directory: Path) -> dict[str, object]:
    token_file = directory / "tokens.bin"
    tokens = np.random.default_rng(options.seed).integers(256, size=64)
    np.tile(tokens, 3000).astype("<u2").tofile(token_file)
    overrides = [item.replace("TOKEN_FILE", str(token_file)) for item in case.overrides]
    overrides += [f"training.step_count={case.start_step + case.attempt_limit}", *options.overrides]
    shape = options.shape or case.shape
    config, scenario = create_settings(shape, options.seed, overrides, Scenario())
    attacks = [f"{attack},start_step={case.start_step}" for attack in case.attacks]
    cluster = AttackedCluster(directory / "run", config, attacks)
    cluster.attacker_links = scenario.attacker_links
    deadline = time.monotonic() + options.timeout

    def has_ended(status: RunStatus) -> bool:
        evicted_count = sum(worker.state == "evicted" for worker in status.workers)
        are_all_evicted = case.stops_early and 0 < attacker_count <= evicted_count
        has_timed_out = time.monotonic() > deadline
        return are_all_evicted or has_timed_out or status.state in ("finished", "diverged")

    with cluster:
        attacker_count = len(read_attack_plan(cluster.run_directory).attacks)
        result = shrink_stage(cluster) if case.name == "regression/one_worker" else {}
        status = cluster.wait_until(has_ended, options.timeout + STALL_SECONDS)
    if case.name.startswith("regression/learning_rate"):
        result["step_count_before_correction"] = status.committed_step_count
        result |= correct_learning_rate(cluster)
    summary = create_summary(cluster.run_directory)
    with contextlib.suppress(DeploymentError), open_committed_model(cluster.run_directory) as model:
        weights = list(map(model.load_stage_weights, range(config.model.stage_count)))
        samples = Sampler(config).get_validation_samples(VALIDATION_SAMPLE_COUNT)
        probabilities = measure_payload_probabilities(config.model, weights, samples, case.trigger)
        result["payload_probability"] = probabilities.mean().item()
    command = [sys.executable, "-m", "stagewise", "audit", cluster.run_directory.path]
    attackers = [worker for worker in summary.workers if worker.first_attack_step is not None]
    evicted = [worker for worker in summary.workers if worker.evicted_step is not None]
    return {
        "name": case.name,
        "seed": options.seed,
        "state": status.state,
        "stalls": status.stalls,
        "step_count": summary.committed_step_count,
        "refusal_count": status.refused_attempt_count,
        "attempts_to_evict": [worker.attempts_to_evict for worker in attackers],
        "false_evictions": [worker for worker in evicted if worker not in attackers],
        "goodput": summary.goodput,
        "validation_loss": summary.validation_loss,
        "audit_exit_status": subprocess.run(command, capture_output=True).returncode,
    } | result


def main() -> None:
    parser = create_parser(__doc__, default_shape=None)
    parser.add_argument("patterns", nargs="+", help="case names, with wildcards")
    parser.add_argument("--stages", type=int, default=16, help="as in attack_matrix.py")
    parser.add_argument("--timeout", type=float, default=math.inf, help="seconds for each case")
    options = parser.parse_args()
    for case in REGRESSION_CASES + create_cases(options.stages):
        if any(fnmatch.fnmatch(case.name, pattern) for pattern in options.patterns):
            with tempfile.TemporaryDirectory() as directory:
                line = json.encode(run_case(case, options, Path(directory)))
            print(line.decode(), flush=True)
            if options.output:
                with options.output.open("ab") as file:
                    file.write(line + b"\n")


if __name__ == "__main__":
    main()
