"""The size of the uploads. The scheduler and the roofline share it, without loading a codec."""

# Smaller uploads shorten the step, but their noise raises the loss: journal/loss-gap.md.
BUDGET_CODEC = "int1.25"
# More bits gain almost nothing, and a new link's estimate can be far too high: journal/scaling.md.
MAX_UPLINK_RATIO = 2
