"""The size of the uploads. The scheduler and the roofline share it, without loading a codec."""

import statistics
from collections.abc import Collection

# The mean of a run's uploads, for each parameter. Fewer bits shorten the step, but their noise
# raises the loss: journal/loss-gap.md and journal/pooled-uplinks.md.
BUDGET_BITS = 2.25
# More bits gain almost nothing, and a new link's estimate can be far too high: journal/scaling.md.
MAX_BUDGET_RATIO = 1.3
# A faster uplink stays partly idle, because a worker holds only the uploads that it has computed.
MAX_UPLINK_RATIO = 3


def limit_uplink(uplink: float, reference: float) -> float:
    return min(uplink, MAX_UPLINK_RATIO * reference)


def compute_mean_uplink(uplinks: Collection[float], min_reference: float = 0.0) -> float:
    """Return the mean of the rates that the uploads can use."""
    reference = max(min_reference, statistics.median_high(uplinks))
    return statistics.fmean(limit_uplink(uplink, reference) for uplink in uplinks)
