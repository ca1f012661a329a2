# The scan of an upload

## Problem

Thirty uploads of a real stage took 7 to 8 s to check, sum, optimize and store, against a target of
5 s. On `home`, verification cost 11% of the goodput, against 5%, mostly in the Reduce phase.

## Real size

The benchmark had 405M parameters, which is a middle stage of Llama 2 7B. It now has the target's
440M, about a sixteenth of 7B, through a wider MLP.

### Roofline

Thirty uploads are 13.2G values. On 16 vCPUs of an idle Zen 3 machine, C loops reached 655 to 840G
int16 multiply-adds a second (80G on one), and 78 to 94 GB/s of memory traffic.

| Limit | For each value | Seconds |
|---|--:|--:|
| The inverse rotation in int16 | 128 multiply-adds | 2.0 to 2.6 |
| The same in int8 | | 1.0 to 1.3 |
| Memory: read the weight and the code, read and write the sum | 12.25 bytes | 1.7 to 2.1 |

The old tiles of 1M values were 4 MB on each of 16 threads, more than the L3 cache, and three loops
read each again. Smaller tiles had been slower, because each cost two calls from Python.

### Each change

`taskset -c 0-15 python benchmarks/real_size/wire.py weights`, three alternating runs on that machine. The
second row is the third's code with `MAX_BYTE_PRODUCT_BITS = 0`, one step in each run.

| Version | Check and sum | CPU seconds | Total |
|---|--:|--:|--:|
| 0.2.0 | 5.7 to 7.2 s | 79 to 94 | 7.4 to 7.9 s, and 10 to 13 s in the first run |
| One kernel decodes and checks a row at a time | 4.2 to 4.3 s | 61 to 63 | 5.6 to 5.7 s |
| An int8 rotation for codes of 1 and 2 bits | 3.4 to 3.7 s | 47 to 51 | 4.8 to 5.0 s |

The second row includes three smaller changes, which were not timed apart:

- A task in a transposed tensor takes all rows of 16 probes. Before, it took consecutive rows, and
  added to a private 5.6 MB projection that it then transposed and merged under a lock.
- The variance of the projection is computed from the blocks' energies, not for each value.
- Floating-point payloads go through the same kernel, so it has one signature.

A later comparison, nine steps each, added two changes. Hashing the update log on all cores took the
median store from 0.77 to 0.53 s. The projections had come from the pool of reused arrays, where a miss
frees all spare arrays; without that, the optimizer's median after the first step went from 0.62 to
0.48 s. The median total went from 5.0 to 4.6 s.

On one Zen 5 core with AVX2 code, the fused kernel alone gained 6%. Its gain is in the traffic that
the threads share.

The int8 matrix adds an error of 1%: the measured error of `int2` goes from 0.3669 to 0.3671. That is
too much for `int8` uploads, and 4-bit products can overflow int16, so both keep the int16 matrix.

| Not built | Why |
|---|---|
| A fast Hartley transform across blocks | Three rounds are estimated to cost as much as the int8 product, and only a block of a power of two would use it. |
| Tables of the sums of two rows of the rotation | Estimated equal to the int8 product, and they do not fit in the L1 cache. |
| Several uploads for each tile of the weights and the sum | It would remove most of the memory traffic, but only for uploads that arrive together. |
| Prefetching the weights and the sum during the rotation | On one loaded core, a value takes 2.0 ns from memory and 1.1 ns from the cache. This is the next option. |

## `home`

Four stages of 30 workers ran on four 8-core Zen 5 machines with seed 102, with timestamps around each
upload, dispute and check. Means of 31 steps at the first stage, in milliseconds from the start of
Reduce, for 0.2.0:

| | Last upload arrives | Disputes end | Report | Megabytes uploaded | Rounds |
|---|--:|--:|--:|--:|--:|
| Checks off | 474 | | 483 | 3.63 | 1 |
| Checks on | 475 | 32 | 596 | 3.63 | 1 |

The checks cost next to no link time. At the other stages the last upload moved by -27 to +25 ms, the
disputes ended before it on average, and no upload was clipped, which would repeat the sum. Shadow
uploads run with the checks off too, so this comparison does not include their bytes.

The tables were already computed during the flow, and each upload was already checked on arrival. The
120 ms came from the interpreter lock. A check took 12 ms alone, 25 to 60 ms beside one or two others,
and 100 ms beside three, so concurrent checks had a lower throughput than one. A check released the
lock an estimated 250 times, half of them in the loop over the 18 tensors. Every upload is sized to
end at the same deadline, so about ten arrive in the last 100 ms, and in half of the steps a queue
formed.

One kernel call now scans all tensors up to 4M values, and another computes their variances. The sum's
lock then admits one scan at a time, while other checks compute their statistics. One run of 80 steps
drew the number of concurrent checks for each step. Milliseconds from the last upload to the report,
as means of 16 to 21 steps:

| Checks | Stage 0 | Stage 1 | Stage 2 | Last stage |
|---|--:|--:|--:|--:|
| 0.2.0, three threads (31 steps) | 121 | 117 | 49 | 69 |
| On the event loop | 21 | 21 | 18 | 58 |
| One thread | 43 | 78 | 33 | 81 |
| Two threads | 25 | 42 | 20 | 47 |
| **Three threads** | 34 | 49 | 23 | 45 |
| Checks off | 9 | 10 | 6 | 9 |

The rows after the first also have the fused kernel and the int8 rotation. Checks on the event loop
delay the reception of the last upload by up to 40 ms, which cancels their gain. Two threads are
within the noise of three, which a real stage needs. The verdicts take 6 ms of what remains, and 18 ms
at the last stage.

## Block signs

The signs that the codec applies to each block were the same for every upload. When a few inner
channels dominate a gradient, the error of a quiet column is then one fixed pattern over the rows. Adam
accumulates that pattern in the weights, and the scale residual of every honest worker grows beyond
its noise model. `benchmarks/detection/clean_stress.py usual/32` evicted an honest worker at step 41 for this
reason. The seed now selects a window of a table of twice the length, which costs no copy.
