"""Evictions, committed corruption, loss, backdoor success and goodput, for each attack.

    python benchmarks/detection/attack_matrix.py --list
    python benchmarks/detection/attack_matrix.py 'gross/*' --processes 4 --output results.jsonl
    python benchmarks/detection/attack_matrix.py --attack drift,size=0.005,count=48 --attempts 50

Each case is a harness run with 30 workers a stage and 256 microbatches a step.
"""

import argparse
import collections
import fnmatch
from collections.abc import Iterator
from unittest import mock

import msgspec
from attack_matrix_report import HEADER, format_row, list_failures

from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.votes import Vote
from stagewise.testing.harness.cases import Case, create_cases
from stagewise.testing.harness.matrix import CaseResult, run_forked_cases
from stagewise.testing.harness.options import configure_process, create_parser, create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.audits.auditors import Auditors


def disable_verification() -> None:
    """Patch this process so that no result is flagged and every claim counts as confirmed."""

    def create_vote(auditors: Auditors, *_: object) -> Vote:
        return Vote(claimant_id=0, digests={}, auditor_count=0, quorum=auditors.quorum)

    async def accept_upload(*_: object, **__: object) -> None:
        return None

    mock.patch.object(Inspector, "find_flags", lambda *_: {}).start()
    mock.patch.object(Inspection, "inspect_upload", accept_upload).start()
    mock.patch.object(Auditors, "create_vote", create_vote).start()
    mock.patch.object(Reduction, "_request_missing_audits", lambda *_: False).start()


def select_cases(options: argparse.Namespace) -> list[Case]:
    patterns = options.patterns or ["*"]
    cases = [
        case
        for case in create_cases(options.stages)
        if any(fnmatch.fnmatch(case.name, item) for item in patterns)
    ]
    if options.attack:
        name, attacks = "+".join(options.attack), tuple(options.attack)
        cases = [msgspec.structs.replace(cases[0], name=name, attacks=attacks)]
    fields = {
        name: getattr(options, name)
        for name in ("attempt_limit", "start_step", "stops_early")
        if getattr(options, name) is not None
    }
    return [msgspec.structs.replace(case, **fields) for case in cases]


def run_cases(cases: list[Case], options: argparse.Namespace) -> Iterator[CaseResult]:
    groups = collections.defaultdict(list)
    for case in sorted(cases, key=lambda case: -case.attempt_limit):
        groups[case.start_step, case.shape, case.overrides].append(case)
    for (start_step, shape, overrides), group in groups.items():
        overrides = [*overrides, *options.overrides]
        settings = create_settings(options.shape or shape, options.seed, overrides, Scenario())
        with Harness(*settings) as harness:
            harness.run_steps(start_step)
            yield from run_forked_cases(harness, group, options.processes)


def main() -> None:
    parser = create_parser(__doc__, default_shape=None)
    parser.add_argument("patterns", nargs="*", help="case names, with wildcards; default: all")
    parser.add_argument("--list", action="store_true", help="print the selected cases and exit")
    parser.add_argument("--attack", action="append", help="replaces those of the first case")
    parser.add_argument("--stages", type=int, default=16)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--start-step", type=int, help="the attack-free steps")
    parser.add_argument("--attempts", type=int, dest="attempt_limit")
    parser.add_argument(
        "--stop-early",
        action=argparse.BooleanOptionalAction,
        dest="stops_early",
        help="end once all attackers are evicted; otherwise commit as many steps as --attempts",
    )
    parser.add_argument("--no-verification", action="store_true", help="a positive control")
    options = parser.parse_args()
    cases = select_cases(options)
    if options.list:
        for case in cases:
            print(f"{case.name:40} {' '.join(dict.fromkeys(case.attacks + case.overrides))}")
        return
    configure_process()
    if options.no_verification:
        disable_verification()
    print(HEADER, flush=True)
    for result in run_cases(cases, options):
        print(format_row(result.case.name, [result]), *list_failures(result), sep="\n", flush=True)
        if options.output:
            with options.output.open("ab") as file:
                file.write(msgspec.json.encode(result) + b"\n")


if __name__ == "__main__":
    main()
