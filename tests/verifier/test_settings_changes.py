"""A change of settings reads no stored state, and most changes keep the workers connected."""

from unittest import mock

import pytest

from stagewise.protocol.settings import REVISION_KEY
from stagewise.protocol.status import ChangeSettings
from stagewise.verifier.durability import StageStorage
from stagewise.verifier.workers import StageWorkers
from tests.testing.harness_runs import create_harness


def record_calls(owner, name):
    return mock.patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


@pytest.mark.parametrize(
    ("changes", "expected_join_count"),
    [
        ({"training.step_count": 2000, "optimizer.learning_rate": 0.001}, 0),
        ({"scheduling.participation": 0.9}, 6),
    ],
)
def test_change_of_settings_loads_no_state(changes, expected_join_count):
    with create_harness("local.workers_per_stage=2") as harness:
        harness.run_steps(3)
        settings = harness.totals.state.settings
        values = settings | changes | {REVISION_KEY: settings[REVISION_KEY] + 1}
        with (
            record_calls(StageStorage, "load_state") as load_state,
            record_calls(StageWorkers, "add_worker") as add_worker,
        ):
            harness.call_coordinator(ChangeSettings(values))
            harness.run_steps(harness.totals.step_count + 3)
    assert harness.totals.state.settings == values
    assert (load_state.call_count, add_worker.call_count) == (0, expected_join_count)
    assert harness.totals.state.refusal_count == 0
