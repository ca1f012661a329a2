"""The warnings about missing copies."""

from types import SimpleNamespace

from stagewise.coordinator.copies import list_missing_copies
from stagewise.protocol.trusted import Capacity
from tests.storage.records import create_first_records, create_state, generate_history


def test_holder_of_the_last_commit_does_not_count_before_it_lists_the_stage():
    state = create_state(generate_history(create_first_records(), 3))
    stage_indices = range(len(state.stages))
    state.holders = [placement.holders for placement in state.placements]

    def list_warnings(missing_blobs):
        capacity = Capacity(0, 0, {}, missing_blobs)
        report = SimpleNamespace(capacity=capacity, is_current=True, disk_error=None)
        return list_missing_copies(state, lambda name: report)

    assert list_warnings({index: [] for index in stage_indices}) == []
    warnings = list_warnings({})
    assert warnings and all(text.startswith("no second copy") for text in warnings)
