"""A sample of the fault matrix. `benchmarks/faults/matrix.py` runs all of it."""

import pytest

from tests.etcd import requires_etcd
from tests.promises.faults import Scenario, run_scenario


@pytest.mark.parametrize(
    "scenario",
    [
        Scenario("sqlite", "verifier", "erase", ["prepare", "commit"]),
        Scenario("sqlite", "verifier", "block_inbound", ["reduce"]),
        Scenario("sqlite", "leader", "erase", ["commit"]),
        pytest.param(Scenario("etcd", "leader", "pause", ["commit"]), marks=requires_etcd),
    ],
    ids=str,
)
def test_fault_loses_nothing_and_evicts_only_attackers(tmp_path, scenario):
    run_scenario(tmp_path, scenario)
