# CPU kernels for small stages

On `tiny`, workers used 4.0 of a step's 7.7 core-seconds. The executor made dozens of PyTorch calls
for each batch, and took 0.65 ms a microbatch where its 23 MFLOP need 0.13 ms. MKL ran at half of the
processor's rate, and attention took [0.11 ms](per-message-overhead.md).

Figures are from a shared virtual machine with a Zen 5 processor unless stated. **Other jobs changed
the speed of a core by up to 30% within a minute**, so kernels were compared by their fastest
repetition, and schedules by the fraction of the cores that they kept busy.

## Design

| Option | Result |
|---|---|
| Fewer PyTorch calls | Done [earlier](per-message-overhead.md). The calls that remain are the operations. |
| A whole layer as one numba function | Not built: it would repeat the layer's logic beside the GPU's. The Python between the kernels is 16 of 165 µs. |
| Auto-vectorized numba loops | Not built: `exp` stays scalar without Intel's SVML, and a matrix tile does not stay in registers. |
| **An `Operations` interface with a PyTorch and a numba implementation** | The executor states the layer once. The kernels use an explicit 16-lane vector type, which LLVM maps to any processor. |

The kernels take NumPy arrays, which cost less to create than tensors. Large models stay on PyTorch,
which has threads and blocks for the L3 cache. The tests passed with code generated for AVX-512, AVX2
and plain x86-64 (`NUMBA_CPU_NAME`). They have not run on ARM.

The price is about 10 s of compilation for each dtype at the first start, and results that differ
from PyTorch's in the last bit.

Microseconds for one microbatch of a middle stage, before and after the first commit:

| Shape, batch | Forward | Backward | Weight gradient |
|---|--:|--:|--:|
| `tiny`, 6 | 213, 66 | 305, 105 | 135, 63 |
| `tiny`, 1 | 298, 117 | 405, 132 | 137, 93 |
| `home`, 1, float32 | 2,657, 1,211 | 2,639, 1,499 | 2,186, 812 |
| `home`, 1, bfloat16 | 1,875, 1,041 | 2,382, 1,184 | 744, 844 |

GFLOP/s of float32 products:

| Rows, depth, columns | `torch.mm` | oneDNN | Ours |
|---|--:|--:|--:|
| 64, 64, 352 | 77 | 74 | 143 |
| 384, 352, 64 | 83 | 154 | 183 |
| 352, 384, 64, left operand transposed | 81 | 80 | 169 |
| 32, 256, 1,376 | 69 | 115 | 138 |

Compiled for AVX2, ours reach 80, no more than MKL. There the gain is in the other operations.
oneDNN's bfloat16 products were faster than these float32 ones, which is why the bfloat16 weight
gradient got slower at first. Products of bfloat16 pairs followed.

## Later changes

| Change | Before | After |
|---|--:|--:|
| Prefetch saved tensors in the backward pass of SwiGLU and attention; store half vectors without a mask | 226 µs a microbatch | 196 µs |
| Skip the zero half of the triangular whiteners in the inspection, AVX2 | 95 µs | 76 µs |
| Sum a large share's weight gradient while the worker is idle: the Reduce phase | 30 ms | 5 ms |
| The same: busy fraction of 8 cores with 8 stages, mean of three runs | 81% | 84% |
| Batches of 8, not 6: goodput on 16 Zen 3 cores, three runs each | 469, 473, 527 | 455, 489, 547 |

Batches of 4 gave 427 to 456, and of 12, 454 to 489. The difference between 6 and 8 is within the
noise. Four small changes were made from the profile, and their own gains were not measurable: the
heap is kept between steps (zeroing pages was 3.6% of the samples), the uplink estimate is cached (1%
at 30 workers a stage), float hand-offs are encoded with fewer PyTorch calls, and the coordinator
scans routes only if one has an evicted worker (1% of a step).

The early weight gradient is a prefix of the same sum in the same chunks, so one worker a stage
still gives the same bits. It is used only if the upload names every microbatch in it.

## Failures

| Attempt | Result |
|---|---|
| Start the early weight gradient only when three quarters of the share are done, so that it uses idle cores | 83% busy, against 84% without the condition. |
| A garbage collection threshold of 20,000 | Two pairs of runs showed 20% more goodput. Timing the collector showed that it takes 0.7% of a verifier. The gain was noise. |
| Inspection batches of 4 or 24, not 12 | 4 costs more. 24 could not be told from the noise. |
| 30 workers a stage: the verifier waits 3 or 8 ms for more hand-offs | CPU time falls by 21% to 38%, but with a core for each stage goodput goes from 333 to 333 and 294. It may pay on fewer cores. |
| 30 workers a stage at the verifiers' priority | 340 and 379 against 328 and 339. Left as it is: the priority keeps verifiers answering on an overloaded machine. |

A wrong guess was that prefetches cannot change results. They changed which products LLVM fused, and
so the last bits of a test fixture's training. That exposed a real gap in the detector, which flagged
an honest minority after a hostile majority had moved the baseline. 0.1.0 has it too, on a fixture
that is trained one step longer.

## Result

Alternating with 0.1.0, medians of three runs. These include the concurrent work on codecs, inspection
and bfloat16 products.

| | 0.1.0 | Now |
|---|--:|--:|
| Executor, `tiny`, batches of 6, µs a microbatch | 497 | 244 |
| Executor, `tiny`, batches of 1 | 796 | 286 |
| Executor, `home`, bfloat16 | 3,271 | 1,814 |
| Workers' core-seconds a step, `home` cut to 3 stages | 7.8 | 5.3 |

On 16 Zen 3 cores `tiny` commits 548 microbatches a second (381 in 0.1.0, on another machine), and 256
with 30 workers a stage (198). That is 3.75, 3.82 and 3.89 times hivemind in the three rounds, so the
target of 4 is missed. With the checks on and off, the pairs were 445 and 655, 529 and 564, and 533 and
631. Their median cost is 16%, but they do not show that it is below 20%: the checks are 22% of the
CPU time.

## What remains

With one worker a stage, TLS and sockets are about a fifth of the CPU time, and the cores are idle
for a fifth of a step, while the pipeline fills and drains and the step is stored.

With 30 workers a stage, random routing leaves about one microbatch in a message, and each message
wakes a process whose caches are cold. The interpreter is then 41% of the samples and the kernels 13%.

## Audits, in float32 only

The bfloat16 kernels are gone, and audits double a worker's arithmetic. These are the workers' CPU
milliseconds for 256 microbatches of a middle `home` stage, in a cluster of 3 stages with 8 workers
each. Each column is one run. The first had a load average of 39 and the others about 23.

| | Before | Prefetch the next panel; visit the weight gradient in row order | Also compute only sampled blocks |
|---|--:|--:|--:|
| Products of forward and backward tasks | 987 | 677 | 662 |
| Weight gradients of claims and audits | 530 | 468 | 165 |
| Whole processes | 5,169 | 4,376 | 4,142 |

Alternating on cold weights, prefetching raised the forward product of 32 rows from 78 to 104 GFLOP/s.
It gained nothing measurable at 544 rows. Bands of 128 rows slowed the weight gradient, from 90 to 72,
so that has its own loop order.
