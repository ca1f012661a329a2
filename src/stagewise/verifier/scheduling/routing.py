"""Decides how much admitted work each selected worker gets, and in what order. Pure.

The relative evidence of the detector assumes that a worker's tasks are drawn at random,
independent of their content and of the upstream route. `Router` therefore fixes a secret order of
workers in advance, and never picks "the next free worker". It is skipped only while a worker's
link has slowed down: see `attempt/rerouting.py`.
"""

import heapq
import random
import statistics
from collections.abc import Container, Mapping

# No worker's expected share exceeds this multiple of the median share, however fast its link is.
# It bounds the goodput that the run loses with its fastest workers: journal/share-limit.md.
MAX_SHARE_RATIO = 1.75
# Nor is it less than this multiple, so that the worker's speed is measured again.
MIN_SHARE_RATIO = 0.1
# A slow worker adds its latency to a path as well as limiting throughput, so shares grow faster
# than speed. See journal/scheduler.md.
HOP_TIME_EXPONENT = 0.5
MIN_DELAY_FACTOR = 0.02


class Router:
    """An endless random sequence of workers, each in proportion to its capacity.

    The `k`-th task of a worker has the virtual time `(k + u) / capacity`, with `u` uniform and
    drawn anew each time. Tasks are spread evenly, which keeps queues short, but with no period
    that an upstream attacker could aim at. The sequence begins with `required_ids`, in any order.
    """

    def __init__(
        self,
        capacities: Mapping[int, float],
        generator: random.Random,
        required_ids: Container[int] = (),
    ) -> None:
        self._capacities = limit_capacities(capacities)
        self._generator = generator
        self._schedule: list[tuple[float, int, int]] = []
        for worker_id in self._capacities:
            if worker_id in required_ids:
                heapq.heappush(self._schedule, (-generator.random(), worker_id, 0))
            else:
                self._schedule_task(worker_id, 0)

    def draw_worker(self) -> int | None:
        """Return the worker of the next task, or None if all workers were removed."""
        while self._schedule:
            _, worker_id, task_index = heapq.heappop(self._schedule)
            if worker_id in self._capacities:
                self._schedule_task(worker_id, task_index + 1)
                return worker_id
        return None

    def predict_share_size(self, worker_id: int, task_count: int) -> int:
        capacity = self._capacities.get(worker_id)
        return round(task_count * capacity / sum(self._capacities.values())) if capacity else 0

    def is_share_complete(self, worker_id: int, task_count: int) -> bool:
        """Return whether the first `task_count` draws almost surely select the worker no more."""
        end_time = (task_count + len(self._capacities) / 4) / sum(self._capacities.values())
        return all(time > end_time for time, other, _ in self._schedule if other == worker_id)

    def remove_worker(self, worker_id: int) -> None:
        self._capacities.pop(worker_id, None)

    def _schedule_task(self, worker_id: int, task_index: int) -> None:
        virtual_time = (task_index + self._generator.random()) / self._capacities[worker_id]
        heapq.heappush(self._schedule, (virtual_time, worker_id, task_index))


def limit_capacities(capacities: Mapping[int, float]) -> dict[int, float]:
    """Return each capacity relative to the median, and within the limits of a share."""
    median = statistics.median_low(capacities.values())
    return {
        worker_id: min(max(capacity / median, MIN_SHARE_RATIO), MAX_SHARE_RATIO)
        for worker_id, capacity in capacities.items()
    }


def compute_capacity(busy_seconds: float, latency_seconds: float) -> float:
    """Return a worker's relative share, from the times that one microbatch takes on it.

    `busy_seconds` delays the worker's next microbatch too, and `latency_seconds` mostly does not.
    """
    return (busy_seconds + latency_seconds) ** -HOP_TIME_EXPONENT / busy_seconds


def compute_delay_factor(delay_seconds: float, max_delay_seconds: float) -> float:
    """Return the multiplier of a worker's capacity, if it starts or ends later than its peers."""
    return min(max(1 - delay_seconds / max_delay_seconds, MIN_DELAY_FACTOR), 1.0)


def choose_gradient_codec(sizes: Mapping[str, int], target_size: float) -> str:
    """Return the codec in `sizes` whose size is nearest to `target_size`."""
    return min(sizes, key=lambda name: abs(sizes[name] - target_size))
