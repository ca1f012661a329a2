"""Summarize the output of `clean_stress.py`. The exit status is 1 after a false eviction.

python benchmarks/detection/clean_stress_report.py results.jsonl [--details evicted stalled]
"""

import argparse
import collections
import json
import sys
from pathlib import Path
from typing import Any

Result = dict[str, Any]

OUTCOMES = ("error", "evicted", "struck", "stalled", "diverged", "flagged", "clean")
MAX_FLAG_RATE = 0.002
SHOWN_SETTINGS = {
    "model.stage_count": "stages",
    "local.workers_per_stage": "workers",
    "training.microbatch_count": "microbatches",
    "model.hidden_size": "hidden",
    "model.sequence_length": "tokens",
    "model.vocabulary_size": "vocabulary",
    "optimizer.learning_rate": "rate",
    "scenario.spike_interval": "spikes",
    "local.emulate_links": "links",
    "compression.hand_off": "hand-off",
    "compression.weight_gradient": "gradient",
}


def classify_result(result: Result) -> str:
    """Return one of `OUTCOMES`. An attacker may stall a stage or cause flags."""
    if "error" in result:
        return "error"
    has_attacker = bool(result["attackers"])
    max_flagged_count = MAX_FLAG_RATE * result["planned_count"]
    conditions = {
        "evicted": result["false_evictions"],
        "struck": result["false_strikes"],
        "diverged": "diverged" in (result["stall"] or ""),
        "stalled": result["stall"] and not has_attacker,
        "flagged": result["flagged_count"] > max_flagged_count and not has_attacker,
    }
    return next((outcome for outcome, applies in conditions.items() if applies), "clean")


def describe_result(result: Result) -> str:
    case = result["case"]
    settings = dict(override.split("=") for override in case["overrides"])
    shown = " ".join(f"{name}={settings[key]}" for key, name in SHOWN_SETTINGS.items())
    lines = [f"{case['name']} {shown} {' '.join(case['corpora'] + case['attacks'])}"]
    if "error" in result:
        return "\n    ".join(lines + result["error"].splitlines()[-4:])
    lines.append(
        f"steps {result['step_count']}/{result['attempt_count']}"
        f" flagged {result['flagged_count']}/{result['planned_count']}"
        f" losses {[f'{loss:.2g}' for loss in result['last_losses']]}"
        f" {result['stall'] or ''} {list(result['refusal_causes'])[:1]}"
    )
    for record in result["false_evictions"][:1]:
        lines.append(
            f"{len(result['false_evictions'])} evicted, stage {record['stage_index']}:"
            " {check}, steps {first_step}-{last_step}: {detail}".format(**record["evidence"])
        )
    lines += [record["false_strike"] for record in result["false_strikes"][:1]]
    return "\n    ".join(lines)


def print_totals(profile: str, results: list[Result]) -> None:
    outcomes = collections.Counter(map(classify_result, results))
    finished = [result for result in results if "error" not in result]
    flag_count = sum(result["flagged_count"] for result in finished)
    microbatch_count = sum(result["planned_count"] for result in finished)
    print(
        f"{profile}: {len(results)} cases, {sum(item['step_count'] for item in finished)} steps,"
        f" {flag_count / max(microbatch_count, 1):.3%} flagged,",
        ", ".join(f"{outcome} {outcomes[outcome]}" for outcome in OUTCOMES),
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--details", nargs="*", choices=OUTCOMES, default=OUTCOMES[:4])
    options = parser.parse_args()
    profiles = collections.defaultdict(list)
    for path in options.paths:
        for result in map(json.loads, path.read_text().splitlines()):
            profiles[result["case"]["name"].partition("/")[0]].append(result)
    results = [result for group in profiles.values() for result in group]
    for outcome in options.details:
        for result in results:
            if classify_result(result) == outcome:
                print(f"{outcome}: {describe_result(result)}")
    for profile, group in profiles.items():
        print_totals(profile, group)
    sys.exit(any(result.get("false_evictions") for result in results))


if __name__ == "__main__":
    main()
