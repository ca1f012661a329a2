"""Uploads that are summed before `Reduce` has its verdicts. Ordinary seeds have too few values."""

import pytest

from stagewise.testing.simulator.simulation import run_seed
from stagewise.verifier.attempt import running_sum

pytestmark = pytest.mark.usefixtures("single_thread")


@pytest.fixture(autouse=True)
def sum_every_upload_at_once(monkeypatch):
    monkeypatch.setattr(running_sum, "MIN_BATCH_VALUE_COUNT", 1)


@pytest.mark.parametrize("seed", range(8))
def test_guarantees_hold_under_faults(seed):
    assert run_seed(seed).counts["Commit"] >= 2
