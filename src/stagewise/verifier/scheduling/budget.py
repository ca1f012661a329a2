"""The size of the uploads. The scheduler and the roofline share it, without loading a codec."""

# The mean of a run's uploads, for each parameter. Fewer bits shorten the step, but their noise
# raises the loss: journal/loss-gap.md and journal/pooled-uplinks.md.
BUDGET_BITS = 2.25
# More bits gain almost nothing, and a new link's estimate can be far too high: journal/scaling.md.
MAX_BUDGET_RATIO = 1.3
