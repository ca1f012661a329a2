"""Uploads whose parts come from auditors, under the usual faults."""

import pytest

from stagewise.testing.simulator.upload_scenario import SharedUploadSimulation

pytestmark = pytest.mark.usefixtures("single_thread")


@pytest.mark.parametrize("seed", [0, 1])
def test_guarantees_hold_while_auditors_send_parts_of_uploads(seed):
    counts = SharedUploadSimulation(seed).run().counts
    assert counts["Commit"] >= 2 and counts["auditor_parts"] > 0
