"""Selects the first epoch of a restored run. Pure.

Attempt IDs contain the epoch, and new worker IDs start at it. None may repeat one of a lost
history, although nothing may remain that shows which ones it used.
"""

import random

MIN_GAP = 10**6
MAX_GAP = 10**9


def draw_unused_epoch(next_epoch: int, unix_time: float, generator: random.Random) -> int:
    """Return the time in milliseconds, which grows faster than a run uses epochs or worker IDs.

    If the clock is behind that of an earlier restore, a random gap separates the histories.
    """
    if (epoch := round(1000 * unix_time)) >= max(next_epoch, MIN_GAP):
        return epoch
    return next_epoch + generator.randrange(MIN_GAP, MAX_GAP)
