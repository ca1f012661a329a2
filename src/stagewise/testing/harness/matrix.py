"""Runs attack cases against a detector and summarizes them.

Cases with the same settings share their attack-free steps: the harness runs those once, and each
case continues in a forked copy.
"""

import argparse
import collections
import fnmatch
import itertools
import multiprocessing
import statistics
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from stagewise.testing.attack import parse_attack_spec
from stagewise.testing.harness.cases import CASES, Case
from stagewise.testing.harness.options import configure_process, create_parser, create_settings
from stagewise.testing.harness.report import WorkerRecord
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.harness.stage import DetectorFactory

TRAILING_ATTEMPT_COUNT = 3
"""A case continues this long after its last eviction, to expose blame that arrives late."""

_inherited_harness: Harness
"""Set in each forked child."""


class CaseResult(msgspec.Struct):
    """The outcome of one case. Counts cover the attempts after the attack-free steps."""

    case: Case
    attackers: list[WorkerRecord]
    false_evictions: list[WorkerRecord]
    attempt_count: int
    step_count: int
    validation_loss: float
    peak_honest_evidence: float

    @property
    def attempts_to_evict(self) -> list[int]:
        counts = (record.attempts_to_evict for record in self.attackers)
        return [count for count in counts if count is not None]

    def format_row(self) -> str:
        counts = self.attempts_to_evict
        delays = f"{min(counts)}/{statistics.median(counts):g}/{max(counts)}" if counts else "-"
        checks = collections.Counter(r.evidence.check for r in self.attackers if r.evidence)
        return (
            f"{self.case.name:36} evicted {len(counts):2}/{len(self.attackers):<2}"
            f" attempts min/median/max {delays:11} honest evicted {len(self.false_evictions)}"
            f" (peak {self.peak_honest_evidence:.2f}) corrupt committed"
            f" {sum(record.corrupted_microbatch_count for record in self.attackers)} hand-offs"
            f" {sum(record.corrupted_upload_count for record in self.attackers)} uploads,"
            f" steps {self.step_count}/{self.attempt_count} loss {self.validation_loss:.4f}"
            f" {dict(checks.most_common(3))}"
        )

    def format_details(self) -> list[str]:
        """Describe the false evictions and the stages of the attackers that remain."""
        lines = [f"    FALSE EVICTION {record}" for record in self.false_evictions[:5]]
        stages = [record.stage_index for record in self.attackers if not record.evidence]
        if 0 < len(stages) < len(self.attackers):
            lines.append(f"    remaining in stages {dict(collections.Counter(stages))}")
        return lines


def run_case(harness: Harness, case: Case, should_stop_early: bool = True) -> CaseResult:
    """Start the attacks of `case` now, and run until all attackers are evicted or time is up."""
    totals = harness.totals
    first_step, first_attempt = totals.step_count, totals.attempt_count
    totals.peak_evidence.clear()
    specs = [parse_attack_spec(f"{attack},start_step={first_step}") for attack in case.attacks]
    harness.add_attacks(specs)
    trailing_count = 0
    while trailing_count <= TRAILING_ATTEMPT_COUNT:
        harness.run_attempt()
        records = harness.get_worker_records()
        attackers = [record for record in records if record.attack]
        if should_stop_early:
            trailing_count += all(record.evidence for record in attackers)
            if totals.attempt_count - first_attempt >= case.attempt_limit:
                break
        elif (
            totals.step_count - first_step >= case.attempt_limit
            or totals.attempt_count - first_attempt >= 3 * case.attempt_limit
        ):
            break
    return CaseResult(
        case,
        attackers,
        [record for record in records if record.is_false_eviction],
        totals.attempt_count - first_attempt,
        totals.step_count - first_step,
        harness.compute_validation_loss(),
        max(totals.peak_evidence.values(), default=0.0),
    )


def _inherit_harness(harness: Harness) -> None:
    global _inherited_harness
    _inherited_harness = harness


def _run_inherited_case(job: tuple[Case, bool]) -> CaseResult:
    return run_case(_inherited_harness, *job)


def run_forked_cases(
    harness: Harness, cases: Sequence[Case], process_count: int = 1, should_stop_early: bool = True
) -> Iterator[CaseResult]:
    """Run each case on its own copy of `harness`, and yield the results as they finish."""
    context = multiprocessing.get_context("fork")
    with context.Pool(process_count, _inherit_harness, (harness,), maxtasksperchild=1) as pool:
        jobs = [(case, should_stop_early) for case in cases]
        yield from pool.imap_unordered(_run_inherited_case, jobs)


def run_cases(
    cases: Sequence[Case], arguments: argparse.Namespace, create_detector: DetectorFactory
) -> Iterator[CaseResult]:
    def get_prefix(case: Case) -> tuple[bool, tuple[str, ...]]:
        return case.starts_at_zero, case.overrides

    cases = sorted(cases, key=lambda case: -case.attempt_limit)
    for (starts_at_zero, overrides), group in itertools.groupby(
        sorted(cases, key=get_prefix), get_prefix
    ):
        settings = create_settings(
            arguments.shape, arguments.seed, [*overrides, *arguments.overrides], Scenario()
        )
        harness = Harness(*settings, create_detector)
        harness.run_steps(0 if starts_at_zero else arguments.start_step)
        yield from run_forked_cases(harness, list(group), arguments.processes, not arguments.full)


def create_matrix_parser(description: str | None) -> argparse.ArgumentParser:
    parser = create_parser(description, "small")
    parser.add_argument("patterns", nargs="*", help="case names, with wildcards; default: all")
    parser.add_argument("--list", action="store_true", help="print the selected cases and exit")
    parser.add_argument(
        "--attack", action="append", help="run one case of these specifications instead"
    )
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    parser.add_argument("--start-step", type=int, default=40, help="the attack-free steps")
    parser.add_argument("--attempts", type=int, help="replaces the attempt limit of each case")
    parser.add_argument(
        "--full",
        action="store_true",
        help="commit as many steps as the attempt limit, so that losses are comparable",
    )
    return parser


def run_matrix(arguments: argparse.Namespace, create_detector: DetectorFactory) -> None:
    """Run the cases that the command line selects, and print one row for each."""
    configure_process()
    patterns = arguments.patterns or ["*"]
    cases = [case for case in CASES if any(fnmatch.fnmatch(case.name, p) for p in patterns)]
    cases = cases[arguments.shard[0] :: arguments.shard[1]]
    if arguments.attack:
        cases = [Case("+".join(arguments.attack), tuple(arguments.attack))]
    if arguments.attempts:
        cases = [msgspec.structs.replace(case, attempt_limit=arguments.attempts) for case in cases]
    if arguments.list:
        print(
            *(f"{case.name:36} {' '.join(case.attacks + case.overrides)}" for case in cases),
            sep="\n",
        )
        return
    results = []
    for result in run_cases(cases, arguments, create_detector):
        print(result.format_row(), *result.format_details(), sep="\n", flush=True)
        results.append(result)
        if arguments.output:
            report = {"arguments": vars(arguments), "results": results}
            Path(arguments.output).write_bytes(msgspec.json.encode(report))
