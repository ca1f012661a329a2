import pytest

from stagewise.coordinator.degradation import find_worker_shortages
from stagewise.protocol.status import StageStatus


@pytest.mark.parametrize(
    ("live_counts", "eligible_count", "expected"),
    [
        ([4, 3, 4], 4, []),
        ([2, 2, 2], 2, []),
        ([30, 28, 31], 200, []),
        ([4, 2, 4], 4, ["stage 1 has 2 of 4 workers online, and needs 2 to commit"]),
        ([4, 0, 4], 4, ["stage 1 has 0 of 4 workers online, and needs 2 to commit"]),
        ([30, 9, 28], 30, ["stage 1 has 9 of 30 workers online, and the median stage has 28"]),
    ],
)
def test_stage_without_spare_workers_is_reported(live_counts, eligible_count, expected):
    stages = [
        StageStatus(index, "verifier-0", None, None, count, count, None)
        for index, count in enumerate(live_counts)
    ]
    assert list(find_worker_shortages(stages, [eligible_count] * 3, [2] * 3, ())) == expected
