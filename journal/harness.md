# The closed-loop harness

**Problem.** The false-eviction promise needs runs of 10,000 steps on 480 workers, and the attack
matrix has over 100 cases. A 500-process cluster for each is too slow to iterate on a detector.

**Decision.** `testing/harness` runs the production executor, codecs, optimizer, router, reliability records
and detector without a network or a clock. Only the step loop is its own, because the nodes' loop
is written around deadlines and messages. Two tests hold it to the product: with verification off
its weights match single-process training to 2e-5, also when shares are redone, and it gives a
real cluster's losses and evictions.

## Speed

Seconds for one step of 16 × 30 workers and 256 microbatches on the `micro` shape, on a machine
that was shared with other jobs, so differences under about 15% are noise.

| Change | Verification | Seconds |
|---|---|---|
| Honest workers of one precision share an executor | off | 1.18 |
| Adjacent executor keys for each share; one codec call for all uploads of one codec | off | 1.03 to 1.15 |
| glibc's `MALLOC_MMAP_THRESHOLD_` and `MALLOC_TRIM_THRESHOLD_` raised | off | 0.82 |
| `gc.freeze()` and a collection threshold of 100,000 (4 stages) | on | 0.28 to 0.24 |
| First detector, batched int8 hand-off codec, 1 process | hand-offs only | 1.07 |
| The same in 4 processes, observation and seals trailing the arithmetic | hand-offs only | 0.79 |

- The first profile had 40% of the time in per-microbatch Python: slicing saved tensors and the
  int8 codec's row loop. Arithmetic was about a quarter.
- Wrong guess: that processes would divide the time by their number. The flow is a chain of 32
  hops, so only observation, seals and uploads overlap it.
- Not tried: splitting a hop into chunks, which multiplies the detector's cost for each call, and
  pipelining steps on stale weights, which would no longer be the product's training.
- With the complete detector, a step takes 0.55 to 0.73 s in 8 processes on an otherwise idle 8-core
  virtual machine, at 30% utilization, and 0.25 to 0.5 s with 96 microbatches.
- The matrix gains most from forking: the cases share one attack-free prefix.

## Faults of the harness that looked like faults of the detector

- A detector restart discarded the pending shadow shares and kept the workers' backoff. A verifier
  loses both. With a restart in every attempt, suspected workers got no work at all, and 6 of 12
  attackers were never evicted.
- Every shadow share was delayed by up to two attempts. That is right only for slow workers, and it
  stretched weight-gradient evictions to 10 attempts.
- The first comparison with the cluster differed by 6% in validation loss, and the next by 0.8%.
  The loss of that 3-stage model oscillates at the default learning rate, so the test uses 1e-3.
