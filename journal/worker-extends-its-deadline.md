# A worker could extend its own deadline

Independent model testers of hostile workers and of the volunteer's client found it. One worker of 30 stopped all
commits for as long as it chose, up to 360 s in their runs, while `status` said `training`.

## Causes

- The deadline was recomputed on every tick from the worker's current link estimates. They had no lower bound unless the
  worker had admitted work, and the downlink had none at all. Slow keepalive frames lowered them.
- A link that was busy with a shadow share had no deadline for its admitted tasks, and its delays were erased afterwards.
- An `old_weights` error raised the limit for an unresponsive worker from 10 to 120 s.
- Found by reading: an error reply added no delay, and a reconnection emptied the bucket of delays.

## Fix

A request stores the estimates when it is made. While a step can wait for the worker, they have a lower bound:
half of those for which it was selected, and an eighth of the stage's median or 1 Mbit/s, whichever is lower.
Every request of a worker with admitted work or an unanswered audit has a deadline, and its delay counts, also after an error or
a reconnection. The 120 s apply only to the disconnection.

## Rejected

- **Only the median as the bound.** It would replace a slow worker without which the stage has no quorum. The reference is
  therefore the slowest worker that the quorum needs, if that is slower than the median. Such a worker could stall its stage by absence anyway.
- **No absolute rate.** A majority in data centres would then exclude every home link.
- **Computing the whole deadline at the request.** The part for computation is a median over all peers, which is too
  costly for each hand-off. The worker cannot change it while its request is pending, and can at most double it before.

## Cost

An honest link under the bound is late if a step waits for it. A selected worker's shadow share has deadlines.

`tests/verifier/test_deadlines.py` has the tests.
