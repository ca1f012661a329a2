"""Gross attacks at every position of a stage that has few honest workers, or none.

    python benchmarks/detection/small_stages.py --set verification.audit_fraction=0 --processes 4

Each run has one attack on one tensor of the first, a middle or the last of 4 stages. The attackers
confirm each other's results in audits. `--verbose` lists the runs that break a promise.
"""

import itertools
from collections.abc import Iterator

from attack_matrix_report import HEADER, format_row

from stagewise.testing.harness.cases import GROSS_ATTACKS, Case
from stagewise.testing.harness.matrix import CaseResult, run_forked_cases
from stagewise.testing.harness.options import configure_process, create_parser, create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario

SETTINGS = ("model.stage_count=4", "model.layer_count=4", "training.microbatch_count=16")
TARGETS = {
    0: ("activation", "weight_gradient"),
    2: ("activation", "input_gradient", "weight_gradient"),
    3: ("loss", "input_gradient", "weight_gradient"),
}
POPULATIONS = {"1/8": (1, 8), "1/3": (1, 3), "1/2": (1, 2), "3/3": (3, 3)}
"""The attackers of a stage, and all its workers."""
MAX_ATTEMPT_COUNT = 20


def create_cases(attacker_count: int, start_step: int) -> Iterator[Case]:
    for (name, attack), (stage, targets) in itertools.product(
        GROSS_ATTACKS.items(), TARGETS.items()
    ):
        for target in targets:
            keys = f"target={target},stage={stage},count={attacker_count},reviewer=confirm"
            case_name = f"{name}/{target}/stage_{stage}"
            yield Case(case_name, (f"{attack},{keys}",), MAX_ATTEMPT_COUNT, start_step)


def is_failure(result: CaseResult, has_honest_worker: bool) -> bool:
    has_survivor = len(result.attempts_to_evict) < len(result.attackers)
    return bool(
        result.corrupted_count or result.false_evictions or (has_survivor and has_honest_worker)
    )


def main() -> None:
    parser = create_parser(__doc__, default_shape="small")
    parser.add_argument("--populations", nargs="+", choices=POPULATIONS, default=POPULATIONS)
    parser.add_argument("--start-steps", type=int, nargs="+", default=[0, 40])
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--verbose", action="store_true")
    options = parser.parse_args()
    configure_process()
    print(HEADER)
    for name, start_step in itertools.product(options.populations, options.start_steps):
        attacker_count, worker_count = POPULATIONS[name]
        overrides = [*SETTINGS, f"local.workers_per_stage={worker_count}", *options.overrides]
        settings = create_settings(options.shape, options.seed, overrides, Scenario())
        with Harness(*settings) as harness:
            harness.run_steps(start_step)
            cases = list(create_cases(attacker_count, start_step))
            results = list(run_forked_cases(harness, cases, options.processes))
        print(format_row(f"{name} hostile from step {start_step}", results), flush=True)
        for result in results:
            if options.verbose and is_failure(result, attacker_count < worker_count):
                print(format_row(result.case.name, [result]), result.stall or "", flush=True)


if __name__ == "__main__":
    main()
