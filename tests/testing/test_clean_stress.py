"""Cases of benchmarks/clean_stress.py in which release 0.2.0 evicted an honest worker."""

import json
import subprocess
import sys
from pathlib import Path

BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
STEP_COUNT = 110
CASES = {
    "usual/26": "weights that align with the gradient codec's noise",
    "extreme/24": "equal token losses on a sample of one repeated token",
    "extreme/1014": "a middle stage whose update vanishes",
}


def test_no_honest_worker_is_evicted(tmp_path):
    command = [sys.executable, BENCHMARKS / "clean_stress.py", *CASES, f"--steps={STEP_COUNT}"]
    path = tmp_path / "results.jsonl"
    path.write_bytes(subprocess.check_output([*command, "--seconds=inf", "--processes=2"]))
    results = list(map(json.loads, path.read_text().splitlines()))

    assert len(results) == len(CASES)
    for result in results:
        cause = CASES[result["case"]["name"]]
        assert result.get("evictions") == [], f"{cause}: {result}"
        assert result["step_count"] == STEP_COUNT, cause
    report = subprocess.check_output([sys.executable, BENCHMARKS / "clean_stress_report.py", path])
    assert b"usual: 1 cases, 110 steps" in report
