"""The hooks of benchmarks/clean_cluster.py still attach to the nodes, and its faults happen."""

import json
import os
import subprocess
import sys
from pathlib import Path

SCRIPT = Path(__file__).parents[2] / "benchmarks" / "clean_cluster.py"


def test_short_run_applies_and_reports_the_disturbances(tmp_path):
    settings = {
        "scenario.spike_interval": 40,
        "scenario.replacement_probability": 0.01,
        "scenario.rare_fraction": 0.1,
    }
    port = 20_000 + os.getpid() % 10_000  # Below the ephemeral range.
    command = [
        *(sys.executable, SCRIPT, f"--run-dir={tmp_path}/run", f"--output-dir={tmp_path}/output"),
        *("--stages=2", "--workers-per-stage=6", "--microbatches=12", "--steps=60"),
        *(f"--port={port}", "--seconds=300"),
        *(f"--set={key}={value}" for key, value in settings.items()),
    ]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    rows = [line.partition(": ") for line in output.splitlines() if not line[0].isdigit()]
    summary = {key: json.loads(value) for key, _, value in rows}

    assert summary["step_count"] == 60
    assert summary["evictions"] == {}
    assert "crashes" not in summary
    assert summary["judged"]["microbatches"] >= 60 * 12
    assert summary["committed_samples"]["rare"] > 0
    assert summary["faults"]["worker replacements"] > 0
    assert summary["faults"]["stage updates with a spike"] >= 2
    assert len(summary["gradient_codecs"]) > 1
    assert len(summary["share_sizes"]) > 1
    assert summary["peak_evidence"]
