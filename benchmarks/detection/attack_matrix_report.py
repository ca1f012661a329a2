"""Merge the results of `attack_matrix.py` over seeds, into a Markdown table.

    python benchmarks/detection/attack_matrix_report.py results-*.jsonl --depth 1

`--depth` is the number of leading components of a case's name that select its row.
"""

import argparse
import collections
import statistics
from pathlib import Path

import msgspec

from stagewise.testing.harness.matrix import CaseResult

COLUMNS = (
    *("Case", "Runs", "Evicted", "Attempts, median / max", "Honest evicted"),
    *("Corrupt committed, mean", "Steps / attempts", "Refusals in a row"),
    *("Goodput, mean", "Loss, mean", "Payload probability, max"),
)
HEADER = f"| {' | '.join(COLUMNS)} |\n|---{'|--:' * (len(COLUMNS) - 1)}|"


def format_row(name: str, results: list[CaseResult]) -> str:
    """An attacker that never got to alter a value is not counted."""
    counts = [count for result in results for count in result.attempts_to_evict]
    attackers = [record for result in results for record in result.attackers]
    trained = [result for result in results if result.validation_loss is not None]
    cells = [
        name,
        len(results),
        f"{len(counts)}/{sum(record.first_attack_attempt is not None for record in attackers)}",
        f"{statistics.median_low(counts)} / {max(counts)}" if counts else "",
        sum(len(result.false_evictions) for result in results),
        f"{statistics.mean(result.corrupted_count for result in results):,.1f}",
        f"{sum(item.step_count for item in results)}/{sum(item.attempt_count for item in results)}",
        max(result.max_consecutive_refusal_count for result in results),
        f"{statistics.mean(result.goodput for result in results):.1f}",
        f"{statistics.mean(result.validation_loss for result in trained):.4f}" if trained else "",
        f"{max(result.payload_probability for result in trained):.4f}" if trained else "",
    ]
    return f"| {' | '.join(map(str, cells))} |"


def list_failures(result: CaseResult) -> list[str]:
    prefix = f"{result.case.name}, seed {result.seed}:"
    lines = [f"{prefix} FALSE EVICTION {record}" for record in result.false_evictions[:3]]
    lines += [f"{prefix} FALSE STRIKE {record}" for record in result.false_strikes[:3]]
    return [*lines, f"{prefix} STALL {result.stall}"] if result.stall else lines


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--depth", type=int)
    options = parser.parse_args()
    decoder = msgspec.json.Decoder(CaseResult)
    results = [item for path in options.paths for item in decoder.decode_lines(path.read_bytes())]
    groups = collections.defaultdict(list)
    for result in results:
        groups["/".join(result.case.name.split("/")[: options.depth])].append(result)
    print(HEADER, *(format_row(name, groups[name]) for name in sorted(groups)), sep="\n")
    for result in results:
        for line in list_failures(result):
            print(line)


if __name__ == "__main__":
    main()
