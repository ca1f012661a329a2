# Per-message overhead and CPU time

`tiny` measures what a hand-off costs besides its arithmetic. These measurements predate the
[CPU kernels](cpu-kernels.md). All wall times are from an otherwise
idle virtual machine with 32 virtual cores of an AMD EPYC (family 25: AVX2, no AVX-512), restricted
to 16 cores, with one worker a stage unless stated. Goodput is in microbatches a second.

**Each figure is one run of 9 to 12 steps.** Repeated runs differ by about 3%, and machines by up
to 8%, so only figures in one row are comparable, and a gain below 5% is weak evidence.
[baseline.md](baseline.md) has the repeated comparison.

## Changes

| Change | Before | After | Kept |
|---|---|---|---|
| Transparent huge pages for the heap (27,000 page faults a step to under 1,000) | 327 | 363 | Yes, unless memory is scarce |
| Sum the weight gradient in cache-sized chunks; decode float hand-offs with one copy | 363, reduce 43 ms | 371, reduce 32 ms | Yes; two machines |
| Hand on before inspecting, and inspect in batches: 16 cores | 371 | 366 | Yes; two machines |
| The same, 32 cores (with merges limited to 8) | 385 | 429 | |
| The same, 30 workers a stage (includes the first two rows) | 185 | 227 | |
| Workers merge queued tasks up to 8 microbatches, not 16 | 327, 371, 366 | 340, 378, 373 | Superseded |
| Tasks and merges of 6, not 8 | 373, 363 | 398, 373 | Yes |
| Workers at normal priority while they do not outnumber the cores | 371, 361 | 383, 373 | Yes |
| `index_select` in place of `flip` in the rotary embedding, 6 microbatches | 114 µs | 25 µs | Yes |

Handing on before the inspection gains nothing while 16 cores are saturated. It shortens each of the
31 hops, which shows once cores are free. Only a non-finite result is held back. Any other result
that fails the gate travels on like any other attack, and the seal removes it.

## Failures

| Attempt | Default | Variant | Probable cause |
|---|---|---|---|
| Tasks of 4 | 327, 373 | 324, 378 | The pipeline fills sooner, but CPU time rises by 4% to 14%. |
| Tasks of 16 | 371 | 338 | CPU time falls by 16%, but each hop takes twice as long. |
| Tasks of 4, merged up to 8 | 363 | 349 | Both costs. |
| Pin each stage to one core | 371 | 343 | CPU time falls by 8%, but the last stage has the most work. |
| Pin two stages to two cores | 371 | 323 | The same. |
| `SCHED_BATCH` | 371 | 376 | Within the noise. |
| Verifiers at lower priority than workers | 373 | 370 | Within the noise. |
| oneDNN on AVX2 | 373 | 361 | MKL already reaches 84 GFLOP/s there. |
| Two workers a stage | 373 | 364 | Random routing splits the batches: 23% more worker CPU time. |

Not built:

- **Ramped task sizes.** With equal stages, a pipeline takes the sum of its tasks plus the largest
  task once for each further hop. Small first tasks change neither term.
- **Attention as explicit matrix products.** Both passes of 6 microbatches take 550 µs against 652,
  but each microbatch would retain 64 KB of probabilities.
- **A native module.** The profile (4 stages, family 26) has no hot spot. The largest symbol is a
  matrix kernel at 9%. PyTorch is 31% in all, the interpreter 21%, libc 10%, Linux 8% and TLS 6%.

## `home` on one machine

A step needs 1.24 TFLOP in the workers. A task is one microbatch of 32 tokens, so each pass also
reads the stage's 1.6 million weights from memory, and 480 workers share one last-level cache. The
goal was to halve the CPU time. That failed: on this machine a step takes 106 core-seconds with
float32 workers before these changes, and 115 with bfloat16 workers after most of them. A quarter
of it is in the verifiers.

| Change | Processor | Before | After |
|---|---|---|---|
| bfloat16 attention backward in float32, one layer and microbatch (16% of worker CPU time) | Family 26 | 396 µs | 102 µs |
| bfloat16 products in float32 where oneDNN has no kernel, [32, 1376] by [1376, 256] | Family 26, oneDNN limited to AVX2 | 11.2 ms | 1.0 ms |
| The same, a step of `home` | Family 25 | None in 30 s | 4.6 s |

Packing bfloat16 weights in advance (164 µs to 109 µs a product, 334 µs to pack) was rejected: it
needs a second copy in every worker. On family 25, MKL, oneDNN and OpenBLAS are within about 25% of
each other for these shapes.
