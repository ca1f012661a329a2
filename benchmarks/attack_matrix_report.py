"""The table and the plot of docs/threat-model.md, from the `--output` files of the matrix.

    python benchmarks/attack_matrix_report.py --ours ours-*.json --baseline baseline-*.json \
        --merge 'gross/*/activation' --plot docs/images/attempts-to-evict.svg

Results of the same case, from different seeds, are pooled.
"""

import argparse
import fnmatch
import math
import statistics
from collections.abc import Sequence
from pathlib import Path

import matplotlib.pyplot as plt
import msgspec

from stagewise.testing.harness.cases import CASES, HAND_OFF_TARGETS, QUIET_ATTEMPT_LIMIT
from stagewise.testing.harness.matrix import CaseResult

Results = dict[str, list[CaseResult]]
TABLE_HEADER = """\
| Case | Baseline: evicted | attempts | honest evicted | Ours: evicted | attempts | honest evicted \
| corrupt committed |
|---|--:|--:|--:|--:|--:|--:|--:|"""


class MatrixFile(msgspec.Struct):
    results: list[CaseResult]


def read_results(paths: Sequence[Path], merge_patterns: Sequence[str]) -> Results:
    """Group the results by case name, or by the first of `merge_patterns` that matches it."""
    results = [
        result
        for path in paths
        for result in msgspec.json.decode(path.read_bytes(), type=MatrixFile).results
    ]
    order = {case.name: index for index, case in enumerate(CASES)}
    groups: Results = {}
    for result in sorted(results, key=lambda result: order.get(result.case.name, len(order))):
        name = result.case.name
        key = next((pattern for pattern in merge_patterns if fnmatch.fnmatch(name, pattern)), name)
        groups.setdefault(key, []).append(result)
    return groups


def get_delays(results: list[CaseResult]) -> list[float]:
    """Return each attacker's attempts to eviction, which are infinite if it remained."""
    attackers = [record for result in results for record in result.attackers]
    return [record.attempts_to_evict or math.inf for record in attackers]


def format_cells(results: list[CaseResult]) -> list[str]:
    if not results:
        return ["not run", "", ""]
    delays = get_delays(results)
    finite = [delay for delay in delays if math.isfinite(delay)]
    return [
        f"{len(finite)}/{len(delays)}",
        f"{statistics.median_high(finite)} / {max(finite)}" if finite else "",
        str(sum(len(result.false_evictions) for result in results)),
    ]


def format_table(ours: Results, baseline: Results) -> str:
    lines = [TABLE_HEADER]
    for name, results in ours.items():
        corrupt_count = sum(
            record.corrupted_microbatch_count + record.corrupted_upload_count
            for result in results
            for record in result.attackers
        )
        cells = [*format_cells(baseline.get(name, [])), *format_cells(results)]
        corrupt_text = f"{math.ceil(corrupt_count / len(results)):,}"
        lines.append(f"| `{name}` | {' | '.join(cells)} | {corrupt_text} |")
    return "\n".join(lines)


def draw_series(axes: plt.Axes, groups: Results, target: str, label: str) -> None:
    """Draw the median over attackers, and shade from the fastest to the slowest eviction."""
    prefix, ceiling = f"size/drift/{target}/", 1.5 * QUIET_ATTEMPT_LIMIT
    delays = {
        100 * float(name.removeprefix(prefix)): [min(d, ceiling) for d in get_delays(results)]
        for name, results in groups.items()
        if name.startswith(prefix)
    }
    sizes, values = list(delays), delays.values()
    axes.plot(sizes, list(map(statistics.median_high, values)), marker="o", label=label)
    axes.fill_between(sizes, list(map(min, values)), list(map(max, values)), alpha=0.15)
    axes.set(xscale="log", yscale="log", xlabel="Drift, in % of the tensor's RMS")
    axes.set_xticks(sizes, [f"{size:g}" for size in sizes])
    axes.set_yticks(
        [1, 2, 5, 10, 20, 50, ceiling], ["1", "2", "5", "10", "20", "50", "not evicted"]
    )
    axes.minorticks_off()
    axes.grid(visible=True, alpha=0.3)


def save_plot(ours: Results, baseline: Results, path: Path) -> None:
    plt.rcParams["svg.fonttype"] = "none"
    figure, panels = plt.subplots(1, 2, figsize=(9, 3.6), sharey=True, layout="constrained")
    for axes, target in zip(panels, HAND_OFF_TARGETS, strict=True):
        draw_series(axes, ours, target, "stagewise")
        draw_series(axes, baseline, target, "baseline")
        axes.set_title(f"{target.replace('_', ' ').capitalize()}s")
    panels[0].set_ylabel("Attempts to eviction")
    panels[0].legend(loc="lower left")
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--ours", type=Path, nargs="+", required=True)
    parser.add_argument("--baseline", type=Path, nargs="*", default=[])
    parser.add_argument("--merge", nargs="*", default=[], help="patterns to pool into one row")
    parser.add_argument("--plot", type=Path)
    arguments = parser.parse_args()
    groups = [
        read_results(paths, arguments.merge) for paths in (arguments.ours, arguments.baseline)
    ]
    print(format_table(*groups))
    if arguments.plot:
        save_plot(*groups, arguments.plot)


if __name__ == "__main__":
    main()
