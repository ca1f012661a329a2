"""Every script in benchmarks/ starts. Those with a small enough case also run it."""

import json
import multiprocessing
import os
import runpy
import subprocess
import sys
from pathlib import Path

import pytest

import stagewise.testing.harness.run  # noqa: F401  The forked processes inherit its kernels.

ROOT = Path(__file__).parents[1]
SMALL_MODEL = (
    "--set model.hidden_size=64 --set model.intermediate_size=176 --set model.head_count=4 "
    "--set model.vocabulary_size=256 --set model.sequence_length=32"
)
SMALL_RUN = (
    "--set model.stage_count=2 --set model.layer_count=2 --set local.workers_per_stage=2 "
    "--set training.microbatch_count=8 --set monitoring.dashboard=false"
)
SCRIPTS = sorted(
    str(path.relative_to(ROOT))
    for path in (ROOT / "benchmarks").rglob("*.py")
    if '__name__ == "__main__"' in path.read_text() and path.parent.name != "real_size"
)
SMALL_CASES = {
    "detection/clean_run.py": f"--steps 3 --no-disturbances {SMALL_RUN}",
    "detection/statistical_checks.py": f"usual --seeds 0 1 --steps 3 {SMALL_RUN}",
    "faults/device_faults.py": "--fault-count 1 --fault memory",
    "goodput/goodput.py": f"--steps 4 --warmup-steps 1 {SMALL_RUN}",
    "goodput/roofline.py": "--set local.workers_per_stage=4",
    "goodput/step_cost.py": f"--steps 3 --warmup-steps 1 {SMALL_RUN}",
    "goodput/virtual/__main__.py": f"--steps 4 --warmup-steps 1 --trace {SMALL_RUN} {SMALL_MODEL}",
    "kernels/codec_speed.py": "--uploads int1",
    "kernels/exact_digests.py": "--seeds 1",
    "kernels/executor_cpu.py": "--preset tiny --stages middle --batch-sizes 1 --rounds 1",
    "operations/data_preparation.py": "--megabytes 1",
    "operations/ledger.py": "--step-count 100",
    "training/convergence.py": f"--uploads int8:1 --set training.step_count=2 {SMALL_RUN}",
    "training/dense_reference.py": f"--preset tiny --steps 2 {SMALL_RUN}",
}
"""tests/testing/ and tests/protocol/ run four more."""


def run_python(arguments):
    result = subprocess.run(
        [sys.executable, *arguments.split()],
        cwd=ROOT,
        env=os.environ | {"OMP_NUM_THREADS": "1", "PYTHONPATH": os.pathsep.join(sys.path)},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def print_help(path):
    sys.argv, sys.path = [str(path), "--help"], [str(path.parent), *sys.path]
    runpy.run_path(str(path), run_name="__main__")


@pytest.mark.parametrize("script", SCRIPTS)
def test_script_imports_and_prints_its_usage(script, capfd):
    process = multiprocessing.get_context("fork").Process(target=print_help, args=[ROOT / script])
    process.start()
    process.join()
    output = capfd.readouterr()
    assert process.exitcode == 0, output.err
    assert "usage:" in output.out.lower()


@pytest.mark.parametrize("script", SMALL_CASES)
def test_script_reports_a_small_case(script):
    assert any(map(str.isdigit, run_python(f"benchmarks/{script} {SMALL_CASES[script]}")))


@pytest.mark.parametrize("stage", ["first", "middle", "last"])
def test_real_size_benchmark_commits_every_microbatch_with_four_auditors(stage):
    output = run_python(
        f"-m benchmarks.real_size --stage {stage} --steps 6 --warmup-steps 1 --step-seconds 0.3 "
        f"--set training.microbatch_count=60 {SMALL_MODEL}"
    )
    *steps, durations, summary = map(json.loads, output.splitlines())
    assert (summary["min_admitted_count"], summary["refusal_count"]) == (60, 0)
    assert sum(step["audited_count"] for step in steps) >= 6 * 4 * 60
    assert {"forward_check", "upload_checksum", "sum", "optimizer", "store"} <= durations.keys()
