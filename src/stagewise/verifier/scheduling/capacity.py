"""Turns the measurements of a stage's links into each worker's share and upload codec.

All inputs come from before the attempt, so no hand-off can influence its own route. The gain of
each term is in journal/scheduler.md and journal/paced-requests.md.
"""

import math
import statistics
from collections import deque
from collections.abc import Collection, Mapping

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.protocol.worker import BACKWARD_PASS_COUNT
from stagewise.verifier.scheduling.budget import BUDGET_CODEC, MAX_UPLINK_RATIO
from stagewise.verifier.scheduling.routing import (
    SELECTION_SLACK,
    choose_gradient_codec,
    compute_capacity,
    compute_delay_factor,
    limit_capacities,
)
from stagewise.verifier.scheduling.timing import LinkTiming, TypicalOverheads

TIME_SAMPLE_COUNT = 4
# Overheads below this multiple of the stage's median are scheduling noise.
OVERHEAD_TOLERANCE = 3.0
# Shorter transfers count as equal: the worker's computation takes as long.
MIN_BUSY_SECONDS = 0.003


class CapacityModel:
    """The timing of one stage within a step."""

    def __init__(
        self,
        config: RunConfig,
        codecs: StageCodecs,
        upload_sizes: Mapping[str, int],
        typical: TypicalOverheads,
    ) -> None:
        self._typical = typical
        self._microbatch_count = config.training.microbatch_count
        self._codecs = codecs
        self._upload_sizes = upload_sizes
        self._min_upload_size = min(upload_sizes.values())
        # The end stages get the same time as the others, although they also have the vocabulary.
        layout = codecs.layout
        layer_sizes = layout.sizes[layout.is_first : len(layout.sizes) - layout.is_last]
        budget_size = upload_sizes.get(BUDGET_CODEC, self._min_upload_size)
        self._budget_size = budget_size * sum(layer_sizes) / layout.parameter_count
        self.upload_budget_seconds = 0.0
        """For a worker with the typical uplink and the mean share."""
        self._result_seconds = 0.0
        """The time that the results of that worker take."""
        self._max_uplink = math.inf
        self.depth = 1
        """The number of open attempts, with the next one."""
        self.typical_uplink: float | None = None
        """See `Plan`."""
        self.lead_times: deque[float] = deque(maxlen=TIME_SAMPLE_COUNT)
        """Recent times from sending the weight deltas to the first hand-off of the next step."""

    def set_upload_budget(self, selected: Collection[LinkTiming], free_seconds: float) -> None:
        """Keep every uplink of the run busy for the same time in each step.

        The typical one sends the mean share and an upload in `BUDGET_CODEC`. A slow stage thus
        sends fewer bits instead of setting the pace, and a fast one sends more.
        """
        median = statistics.median_high(link.uplink for link in selected)
        uplink = self.typical_uplink or median
        seconds = max(self._budget_size / uplink, self._min_upload_size / median)
        share_size = self._microbatch_count / len(selected)
        self._result_seconds = self._compute_result_size(share_size) / uplink
        self.upload_budget_seconds = max(SELECTION_SLACK * seconds, free_seconds)
        self._max_uplink = MAX_UPLINK_RATIO * max(self.typical_uplink or 0.0, median)

    def choose_gradient_codec(self, link: LinkTiming, share_size: int) -> str:
        """Return the codec that fills the time which the share's results have left."""
        seconds = self.upload_budget_seconds + self._result_seconds
        size = seconds * link.uplink - self._compute_result_size(share_size)
        max_size = self.upload_budget_seconds * self._max_uplink
        return choose_gradient_codec(self._upload_sizes, min(size, max_size))

    def compute_upload_delay(self, link: LinkTiming) -> float:
        """Return by how many seconds the worker's smallest upload exceeds the budget."""
        return self._min_upload_size / link.uplink - self.upload_budget_seconds

    def compute_capacities(self, links: Mapping[int, LinkTiming]) -> dict[int, float]:
        """Return the relative share of each worker."""
        overhead = statistics.median_low(
            link.hand_off_seconds - self._compute_transfer_seconds(link) for link in links.values()
        )
        max_overhead = OVERHEAD_TOLERANCE * max(overhead, 0.0)
        delta_size = self._codecs.replica.delta_size
        min_delta_seconds = delta_size / max(link.downlink for link in links.values())
        busy_times = {
            worker_id: self._compute_busy_seconds(link, max_overhead)
            for worker_id, link in links.items()
        }
        capacities = {
            worker_id: compute_capacity(busy_times[worker_id], link.latency_seconds)
            for worker_id, link in links.items()
        }
        pass_seconds = self._estimate_pass_seconds(capacities, busy_times)
        lead_seconds = max(min(self.lead_times, default=math.inf), min_delta_seconds)
        max_delta_delay = self.depth * pass_seconds
        max_upload_delay = self.depth * self.upload_budget_seconds
        return {
            worker_id: capacities[worker_id]
            * compute_delay_factor(delta_size / link.downlink - lead_seconds, max_delta_delay)
            * compute_delay_factor(self.compute_upload_delay(link), max_upload_delay)
            for worker_id, link in links.items()
        }

    def _estimate_pass_seconds(
        self, capacities: Mapping[int, float], busy_times: Mapping[int, float]
    ) -> float:
        """Return for how long the median worker is busy with its share of one pass."""
        shares = limit_capacities(capacities)
        seconds = statistics.median(shares[key] * busy_times[key] for key in shares)
        return self._microbatch_count * seconds / sum(shares.values())

    def _compute_busy_seconds(self, link: LinkTiming, max_overhead: float) -> float:
        """Return how long one hand-off occupies the worker's link, its device or its queue."""
        return max(
            self._compute_transfer_seconds(link),
            link.hand_off_seconds - max_overhead,
            (1 + BACKWARD_PASS_COUNT) / 2 * self._typical.pass_seconds,
            MIN_BUSY_SECONDS,
        )

    def _compute_transfer_seconds(self, link: LinkTiming) -> float:
        size = self._codecs.hand_off_size
        return max(self._typical.compression_ratio * size / link.uplink, size / link.downlink)

    def _compute_result_size(self, share_size: float) -> float:
        size = self._codecs.output_size + self._codecs.input_gradient_size
        return share_size * self._typical.compression_ratio * size
