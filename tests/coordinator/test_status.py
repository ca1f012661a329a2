import pytest

from stagewise.coordinator.status import estimate_max_attempt_seconds
from tests.storage.records import create_commit, create_first_records, create_state


@pytest.mark.parametrize(
    ("step_seconds", "expected_seconds"),
    [([], 0), ([50], 100), ([10, 900, 10], 20)],
    ids=["first step", "second step", "after an outage"],
)
def test_attempt_is_overdue_after_twice_the_median_step_time(step_seconds, expected_seconds):
    state = create_state(create_first_records())
    for seconds in step_seconds:
        state.apply(create_commit(state, phase_seconds={"flow": 1.0, "prepare": seconds - 1.0}))
    assert estimate_max_attempt_seconds(state.recent_steps) == expected_seconds
