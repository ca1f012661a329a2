"""Summarize the output of `clean_stress.py`. The exit status is 1 after a false eviction.

python benchmarks/clean_stress_report.py results.jsonl [--details evicted stalled]
"""

import argparse
import collections
import json
import sys
from pathlib import Path
from typing import Any

Result = dict[str, Any]

OUTCOMES = ("error", "evicted", "stalled", "near eviction", "flagged", "clean")
MIN_STALL_ATTEMPTS = 10
NEAR_EVICTION_RATIO = 0.75
MAX_FLAG_RATE = 0.002
SHOWN_SETTINGS = {
    "model.stage_count": "stages",
    "scenario.workers_per_stage": "workers",
    "training.microbatch_count": "microbatches",
    "model.hidden_size": "hidden",
    "model.sequence_length": "tokens",
    "model.vocabulary_size": "vocabulary",
    "optimizer.learning_rate": "rate",
    "scenario.spike_interval": "spikes",
    "scenario.bfloat16_fraction": "bfloat16",
    "compression.hand_off": "hand-off",
    "compression.weight_gradient": "gradient",
}


def classify_result(result: Result) -> str:
    """Return the first of `OUTCOMES` that applies. An attacker may stall a stage or cause flags."""
    if "error" in result:
        return "error"
    has_attacker = bool(result["attackers"])
    conditions = {
        "evicted": result["evictions"],
        "stalled": result["max_consecutive_refusals"] >= MIN_STALL_ATTEMPTS and not has_attacker,
        "near eviction": max(result["peak_evidence"].values(), default=0) >= NEAR_EVICTION_RATIO,
        "flagged": result["flag_rate"] > MAX_FLAG_RATE and not has_attacker,
    }
    return next((outcome for outcome, applies in conditions.items() if applies), "clean")


def describe_result(result: Result) -> str:
    case = result["case"]
    settings = dict(override.split("=") for override in case["overrides"])
    shown = " ".join(f"{name}={settings[key]}" for key, name in SHOWN_SETTINGS.items())
    lines = [f"{case['name']} {shown} {' '.join(case['corpora'] + case['attacks'])}"]
    if "error" in result:
        return "\n    ".join(lines + result["error"].splitlines()[-4:])
    peak = max(result["peak_evidence"].items(), key=lambda item: item[1], default=("-", 0))
    lines.append(
        f"steps {result['step_count']}/{result['attempt_count']} flags {result['flag_rate']:.2%}"
        f" peak {peak[0]} {peak[1]:.2f} losses {[f'{loss:.2g}' for loss in result['last_losses']]}"
        f" {dict(list(result['flags'].items())[:2])} {dict(list(result['causes'].items())[:2])}"
    )
    for record in result["evictions"][:1]:
        lines.append(
            f"{len(result['evictions'])} evicted, stage {record['stage_index']}:"
            " {check}, steps {first_step}-{last_step}: {detail}".format(**record["evidence"])
        )
    return "\n    ".join(lines)


def print_totals(profile: str, results: list[Result]) -> None:
    outcomes = collections.Counter(map(classify_result, results))
    finished = [result for result in results if "error" not in result]
    flag_count = sum(sum(result["flags"].values()) for result in finished)
    microbatch_count = sum(result["microbatch_count"] for result in finished)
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
    parser.add_argument("--details", nargs="*", choices=OUTCOMES, default=OUTCOMES[:3])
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
    sys.exit(any(result.get("evictions") for result in results))


if __name__ == "__main__":
    main()
