# The slowest workers get no admitted work (open)

`slowest_uplink` and `slowest_device` are expected to fail. This is why we found no schedule that passes them and keeps P9.

1. A result belongs to the attempt that requested it, and attempts end in order. If one microbatch takes a worker the time T, then admitting it stops all commits for T, less the usual attempt.
2. A worker chooses its own T, and sends the same messages as an honest worker of that speed.
3. So whatever T the verifier accepts, one worker can stall the run for that long. Whatever T it refuses, an honest worker of that speed gets no admitted work.

A peer's repetition does not help: the step then commits the peer's bytes, and the slow worker has only passed a probe.

The tests show the conflict directly. In the same attempt, `slowest_uplink` expects a worker to be selected whose share takes 10.5 s,
and `test_periodic_selection_counts_every_reply_of_a_share` expects one to be omitted whose share takes 2.6 s.

## Options

| Option | Why not |
|---|---|
| The limit grows fourfold in every fourth period, without end | By calculation, 50,000 steps reach 512 times the median. One worker could then stop the 7B run for over an hour, and an honest one would gain three microbatches. Slower ones still get none. [A limit of 128](slow-workers-got-no-work.md) was tried. |
| Auditors send the whole upload of a slow uplink | By calculation, that moves the limit for 7B uplinks from 32 to several hundred times the median. One emulated home uplink in 17,000 would gain, and no device. Not built. |

A worker whose only slow resource is its uplink can still audit, because the draw needs only its digests.

**A model reviewer** agreed for workers of unbounded slowness, but not that no schedule can pass both tests. P9 bounds lasting goodput, so a waiting budget that all slow workers share could admit slower ones. The ratio of 32 is a choice. Nobody has tried that.
