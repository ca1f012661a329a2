"""Cases of `clean_stress.py` in which an earlier detector evicted an honest worker."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

BENCHMARKS = Path(__file__).parents[2] / "benchmarks" / "detection"


@pytest.mark.parametrize(
    ("arguments", "step_count"),
    [
        pytest.param(["extreme/24"], 70, id="equal_losses_of_one_repeated_token"),
        pytest.param(["extreme/110"], 5, id="uncertain_slope_of_the_baseline"),
    ],
)
def test_no_honest_worker_is_evicted(tmp_path, arguments, step_count):
    command = [sys.executable, BENCHMARKS / "clean_stress.py", *arguments, f"--steps={step_count}"]
    path = tmp_path / "results.jsonl"
    path.write_bytes(subprocess.check_output([*command, "--seconds=inf"]))
    result = json.loads(path.read_text())

    assert result.get("false_evictions") == [], result
    assert result["step_count"] >= step_count  # Overlapped steps can commit at the same instant.
    report = subprocess.check_output([sys.executable, BENCHMARKS / "clean_stress_report.py", path])
    assert f"1 cases, {result['step_count']} steps" in report.decode()
