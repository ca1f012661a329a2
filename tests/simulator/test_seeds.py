"""Seeds of the simulator. Replay a failure with `python benchmarks/simulate.py --replay SEED`."""

import os
import subprocess
import sys

import pytest

from stagewise.testing.simulator.simulation import run_seed

pytestmark = pytest.mark.usefixtures("single_thread")


@pytest.mark.parametrize("seed", range(250))
def test_guarantees_hold_under_faults(seed):
    assert run_seed(seed).counts["Commit"] >= 2


def test_seed_replays_exactly_in_another_process():
    program = (
        "from stagewise.testing.simulator.simulation import run_seed\n"
        "print(*(run_seed(seed).trace_hash for seed in (3, 2, 1)))"
    )
    environment = os.environ | {"PYTHONHASHSEED": "random", "OMP_NUM_THREADS": "1"}
    result = subprocess.run(
        [sys.executable, "-c", program], env=environment, capture_output=True, text=True, check=True
    )
    assert result.stdout.split()[::-1] == [run_seed(seed).trace_hash for seed in (1, 2, 3)]
