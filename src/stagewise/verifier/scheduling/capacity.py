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
from stagewise.protocol.rate import compute_mean_uplink, limit_uplink
from stagewise.protocol.worker import BACKWARD_PASS_COUNT
from stagewise.verifier.scheduling.budget import BUDGET_BITS, MAX_BUDGET_RATIO
from stagewise.verifier.scheduling.routing import (
    choose_gradient_codec,
    compute_capacity,
    compute_delay_factor,
    limit_capacities,
)
from stagewise.verifier.scheduling.timing import MAX_BYTES_PER_SECOND, LinkTiming, TypicalOverheads

TIME_SAMPLE_COUNT = 4
# Overheads below this multiple of the stage's median are scheduling noise.
OVERHEAD_TOLERANCE = 3.0
# Shorter transfers count as equal: the worker's computation takes as long.
MIN_BUSY_SECONDS = 0.003
MAX_STAGE_RATIO = 1.5
"""To the typical uplink. A faster stage sends no more bits: all its estimates can be too high."""
POOLED_FRACTION = 0.8
"""The part of an audited upload's size that follows the stage's uplinks, and not its claimant's."""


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
        max_size = max(upload_sizes.values()) * sum(layer_sizes) / layout.parameter_count
        self._budget_size = min(BUDGET_BITS / 8 * sum(layer_sizes), max_size)
        self._pooled_fraction = POOLED_FRACTION * config.verification.audit_fraction
        self.upload_budget_seconds = 0.0
        """For a worker with the typical uplink and the mean share."""
        self._result_seconds = 0.0
        """The time that the results of that worker take."""
        self._mean_share_size = 1.0
        self._mean_uplink = self._reference_uplink = MAX_BYTES_PER_SECOND
        self.depth = 1
        """The number of open attempts, with the next one."""
        self.typical_uplink: float | None = None
        """See `Plan`."""
        self.lead_times: deque[float] = deque(maxlen=TIME_SAMPLE_COUNT)
        """Recent times from sending the weight deltas to the first hand-off of the next step."""

    def set_upload_budget(self, selected: Collection[LinkTiming], free_seconds: float) -> None:
        """Keep the uplinks of every stage busy for the same time in each step.

        The typical one sends the mean share and an upload of `BUDGET_BITS`. A slow stage thus
        sends fewer bits instead of setting the pace, and a fast one sends more.
        """
        uplinks = [link.uplink for link in selected]
        self._mean_uplink = compute_mean_uplink(uplinks, self.typical_uplink or 0.0)
        uplink = self.typical_uplink or self._mean_uplink
        seconds = max(self._budget_size / uplink, self._min_upload_size / self._mean_uplink)
        self._mean_share_size = self._microbatch_count / len(selected)
        self._result_seconds = self._compute_result_size(self._mean_share_size) / uplink
        self.upload_budget_seconds = max(seconds, free_seconds)
        self._reference_uplink = min(max(uplink, self._mean_uplink), MAX_STAGE_RATIO * uplink)

    def choose_gradient_codec(self, link: LinkTiming, share_size: int, is_shared: bool) -> str:
        """Return the codec that fills the time which the results have left.

        If `is_shared`, auditors send parts of the upload. Equal bits then give the least noise.
        """
        seconds = self.upload_budget_seconds + self._result_seconds
        uplink = limit_uplink(link.uplink, self._reference_uplink)
        size = seconds * uplink - self._compute_result_size(share_size)
        pooled_size = seconds * self._mean_uplink - self._compute_result_size(self._mean_share_size)
        pooled_size *= math.sqrt(share_size / self._mean_share_size)
        size += is_shared * self._pooled_fraction * (pooled_size - size)
        max_size = MAX_BUDGET_RATIO * self.upload_budget_seconds * self._reference_uplink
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
