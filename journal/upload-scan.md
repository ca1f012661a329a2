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

`taskset -c 0-15 python benchmarks/wire.py weights`, three alternating runs on that machine. The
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

