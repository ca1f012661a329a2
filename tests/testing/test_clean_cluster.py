"""benchmarks/detection/clean_cluster.py applies its disturbances to real processes."""

import json
import subprocess
import sys
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).parents[2]
COMMAND = [sys.executable, "-m", "benchmarks.detection.clean_cluster"]


def test_short_run_applies_and_reports_the_disturbances(tmp_path):
    settings = {
        "model.stage_count": 2,
        "model.layer_count": 2,
        "local.workers_per_stage": 6,
        "training.microbatch_count": 12,
        "scenario.spike_interval": 40,
        "scenario.replacement_probability": 0.01,
        "scenario.rare_fraction": 0.1,
    }
    command = [*COMMAND, f"--run-dir={tmp_path}", "--steps=60", "--seconds=300"]
    command += [f"--set={key}={value}" for key, value in settings.items()]
    summary = json.loads(subprocess.check_output(command, cwd=REPOSITORY_ROOT).splitlines()[-1])

    assert summary["step_count"] == 60
    assert summary["evictions"] == {}
    assert summary["logged_counts"]["has a strike"] == 0
    assert summary["committed_by_kind"]["rare"] > 0
    assert summary["fault_counts"]["replace_worker"] > 0
    assert not any(name.startswith("unexpected exit") for name in summary["fault_counts"])
