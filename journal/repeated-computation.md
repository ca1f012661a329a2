# A worker with a strike computes each result twice

## Problem

Five strikes were needed because an honest device may fail once in 100 steps. Three strikes that last
10,000 attempts evict far more attackers, but P5 then allows a worker with a strike to send a wrong
result for only one fault in 2,200. Release 0.5.0 suspended the worker instead,
because a fault that lasts through two computations gives two equal results.

## Design

1. The first computation is the ordinary one, from saved tensors and the partial sum.
2. A self-test follows: one microbatch of a small stage of the same kind, through the same preparation, back end,
   decoder and encoders. Its digests were computed directly after the conformance tests.
3. The second computation is an audit of the worker's own operands, which it stores as payloads. It uses a second
   prepared copy of the weights. The replica is hashed after that copy is made, and the copy's checksum is compared after each use.
4. Any difference is a task error, and discards the prepared weights. The worker exits only if one type of request
   fails like that in 25 attempts, with no success between.
5. The second strike selects the reference back end and the CPU's codecs, until the process ends.

## Measurements

`python -m benchmarks.faults.device_faults` injects one fault into an engine that serves three overlapping shares and
audits. Time is counted in hook calls, so a fault starts and ends inside a request. It lasts from one call to two steps,
log-uniformly, and in half of the trials it can precede the notice. A fault has an effect if the worker reports an error
or sends a wrong reply after the notice, and is missed in the second case.

| Fault | With an effect | Missed |
|---|--:|--:|
| Each of the six `DEVICE_FAULTS` | 1,200 | 0 |
| One bit of any array of the engine | 1,200 | 0 |
| The same error on the same data, for 1% of all results | 200 | 32 |
| For 10%; 50%; 100% | 200 each | 66; 17; 0 |

No miss in 7,200 bounds the rate by 1 in 2,400, at 95% confidence.

A fault that is a function of the data defeats any repetition: the device then computes another function, and the
self-test sees only its own data. If the fused kernels cause it, the second strike ends it. If it also alters the
reference back end, and is missed three times within the strikes' lifetime, it evicts.

CPU seconds for one microbatch of one 7B layer (202 million parameters, 512 tokens, `int1`), on one shared EPYC core, in one run:

| | Forward | Backward | Upload | Audit |
|---|--:|--:|--:|--:|
| No strike | 0.59 | 0.64 | 0.95 | 2.7 |
| One strike | 1.26 | 1.92 | 2.96 | 4.5 |

The self-test takes 2 ms, the checksum 32 ms, and the second copy with its hash under 1 s for each replica. No GPU was timed.

## Rejected, and wrong guesses

- **Hash the weights between the two computations.** At 7B that copies 1.6 GB to the host and hashes it, about 0.4 s for each
  of 60 requests a step. Hashing once for each second copy covers the same memory.
- **Two copies need no checksum.** We expected a flipped bit to be in only one of them. But `bit_flip,reviewer=attack` flips the same bit
  twice, once in a share and once in an audit, and 21 of 1,500 such faults were missed. The checksum removed them.
- **One copy, whose checksum is compared with a fresh preparation's.** It would halve the memory, but no back end promises to initialize its padding.
- **A second executor that follows every request.** An upload would need no repeated passes, but each open attempt would hold two partial sums.
- **Digests of the self-test in the source.** They would repeat the conformance tests, for each pair of codecs.
- **Repeat the refuted result on the reference back end after the first strike.** The worker no longer has its operands, and the notice does not name it.
  The second strike gives the same knowledge without any state. It also survives a restart: a worker can return to the fused kernels only with at most one strike.
- **The reference back end for each second computation.** It would find wrong kernels at once, but one transient fault would then slow a worker
  severalfold for 10,000 attempts.
- **Recompute after a difference.** The stored operands may be what changed, and two further computations would agree on them.
