"""How often the public test finds an honest result gross, and which attacks it finds.

    python benchmarks/detection/gross_results.py honest --steps 300
    python benchmarks/detection/gross_results.py attacks --steps 20

`honest` has the disturbances of `clean_run.py`. In `attacks`, one worker attacks after `--steps`,
and is honest from its first strike on, so that only a gross result can evict it.
"""

import collections
import itertools
import time
from collections.abc import Callable
from typing import Any
from unittest import mock

from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.detection.gross.uploads import UploadTest
from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.matrix import run_forked_cases
from stagewise.testing.harness.options import configure_process, create_parser, create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario, add_disturbances

ATTACKS = ("zeros", "constant,value=1", "constant", "noise", "stale", "scale,factor=2", "scale")


def count_honest_results(harness: Harness, step_count: int) -> None:
    counts = collections.defaultdict[str, list[float]](lambda: [0, 0, 0])

    def observe(method: Callable[..., Any]) -> Callable[..., Any]:
        def count_results(test: Any, operands: Any, *arguments: Any) -> Any:
            start_time, layout = time.process_time(), test._codecs.layout
            found = method(test, operands, *arguments)
            kind, counted = "Upload", (1, found)
            if isinstance(test, HandOffTest):
                kind = "Output" if operands.output_gradients is None else "Input gradient"
                counted = len(operands.inputs), len(found)
            stage = "first" if layout.is_first else "last" if layout.is_last else "middle"
            row = counts[f"{kind}, {stage} stage"]
            for index, value in enumerate((*counted, time.process_time() - start_time)):
                row[index] += value
            return found

        return count_results

    with (
        mock.patch.object(UploadTest, "is_gross", observe(UploadTest.is_gross)),
        mock.patch.object(
            HandOffTest, "find_gross_results", observe(HandOffTest.find_gross_results)
        ),
    ):
        harness.run_steps(step_count)
    print("| Result | Tested | Gross | CPU µs for each |\n|---|--:|--:|--:|")
    for name, (count, gross_count, seconds) in sorted(counts.items()):
        print(f"| {name} | {count} | {gross_count} | {1e6 * seconds / count:.0f} |")
    print("Evicted:", sum(bool(record.evidence) for record in harness.get_worker_records()))


def run_attacks(harness: Harness, step_count: int, process_count: int) -> None:
    harness.run_steps(step_count)
    last = harness.config.model.stage_count - 1
    targets = [("activation", 0), ("activation", 1), ("loss", last)]
    targets += [("input_gradient", 1), ("input_gradient", last)]
    targets += [("weight_gradient", stage) for stage in (0, 1, last)]
    cases = [
        Case(f"{target}, stage {stage}: {attack}", (f"{attack},{keys}",), 8)
        for (target, stage), attack in itertools.product(targets, ATTACKS)
        for keys in [f"target={target},stage={stage},reviewer=honest,max_strike_count=1"]
    ]
    results = {item.case.name: item for item in run_forked_cases(harness, cases, process_count)}
    print(f"| Attempts to evict | {' | '.join(ATTACKS)} |\n|---|{'--:|' * len(ATTACKS)}")
    for target, stage in targets:
        row = [results[f"{target}, stage {stage}: {attack}"] for attack in ATTACKS]
        cells = [str(max(item.attempts_to_evict, default="stays")) for item in row]
        print(f"| {target}, stage {stage} | {' | '.join(cells)} |")
    print(
        "Honest workers with a strike:", sum(len(item.false_strikes) for item in results.values())
    )


def main() -> None:
    parser = create_parser(__doc__, "small")
    parser.add_argument("mode", choices=["honest", "attacks"])
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    configure_process()
    scenario = add_disturbances(Scenario()) if options.mode == "honest" else Scenario()
    settings = create_settings(options.shape, options.seed, options.overrides, scenario)
    with Harness(*settings) as harness:
        if options.mode == "honest":
            count_honest_results(harness, options.steps)
        else:
            run_attacks(harness, options.steps, options.processes)


if __name__ == "__main__":
    main()
