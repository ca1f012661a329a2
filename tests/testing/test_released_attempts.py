"""The hand-offs of a large stage's attempt take gigabytes, and cannot wait for a collection."""

import gc

from stagewise.verifier.work_items import WorkItem
from tests.testing.harness_runs import create_harness


def count_work_items():
    return sum(type(item) is WorkItem for item in gc.get_objects())


def test_ended_attempts_are_released_without_the_cyclic_collector():
    with create_harness("training.microbatch_count=16") as harness:
        harness.run_steps(2)
        gc.collect()
        gc.disable()
        try:
            harness.run_steps(6)
            uncollected_count = count_work_items()
        finally:
            gc.enable()
        gc.collect()
        assert count_work_items() == uncollected_count
