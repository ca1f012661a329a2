# Inspection and hand-off kernels

## Problem

A verifier needed 2.6 to 3.2 s for a step's 512 hand-offs at real size, against a target of 2 s. The
projections were under half of the profile; the rest was passes over decoded 8 MiB tensors. At
64 x 64, one inspection took 0.1 to 0.3 ms for about 25 us of arithmetic, in some 60 NumPy calls.

All figures are from a shared Zen 5 VM with a load average of 14 to 50. The same kernel varies by up
to 1.8 times there, depending on the other processes. Microbenchmarks are minima.

## The matrix product

Microseconds, float32, one core:

| Shape | OpenBLAS | MKL | oneDNN | oneDNN, packed | Register tiles in numba |
|---|--:|--:|--:|--:|--:|
| 64 x 64 x 64 | 11.9 | 10.8 | 25.8 | 19.8 | 3.5 |
| 64 x 128 x 64 | 12.8 | 15.7 | 26.5 | 18.3 | 6.2 |
| 32 x 256 x 64 | 16.0 | 16.8 | 26.9 | 23.7 | 6.2 |
| 512 x 4,096 x 64 | 3,698 | 4,037 | 1,555 | 1,491 | 1,477 |

The plan was numba loops between library products. The table ended that: a tile in LLVM vector code
is 2 to 3 times faster on small shapes and level on the large one, so one product serves all sizes,
inside kernels that hold no interpreter lock. `np.dot` in numba would have needed SciPy.

The executor got such tiles at the same time, and the inspection now uses those. It does not use
`multiply_into`, which copies the right operand in every call: 107 against 86 us for 32 tokens of
width 4,096.

## Each change

| Change | Measured | Before | After |
|---|---|--:|--:|
| Features and checksum sums in kernels, on the new product | One activation at 64 x 64, batches of 8 | 0.096 ms | 0.036 ms |
| | The same, singly | 0.27 ms | 0.065 ms |
| | One activation at 32 x 256, singly | 0.33 ms | 0.077 ms |
| | 512 results at real size on 4 cores, bfloat16 | 2.8 to 3.0 s | 1.6 to 1.8 s |
| Decoding tile by tile, with a count sketch as the probes | The same, int8 | 1.9 s | 1.0 to 1.7 s |
| The count sketch on explicit vectors, with tiles of 16K values in place of 4K | One int8 tensor | 0.45 ms | 0.31 ms |
| Larger tiles alone | The mean update of one pair | 0.55 ms | 0.39 ms |
| Decoding without joining the payloads | One int8 tensor | 0.39 ms | 0.13 ms |
| The int8 encoder as a kernel, with bisection in place of `argpartition` | One tensor | 6.4 ms | 2.3 ms |
| Bit masks for the outlier candidates, and one loop for each phase of quantization | One tensor | 2.3 ms | 0.6 ms |

Tile-wise decoding and the count sketch landed together, and were not timed apart. The count sketch
replaces a product of 1.5 ms for each tensor. These rows have 64 probes; real size now has 128.

- **Three passes, not one.** The projection, the count sketch and the mean update each decode the
  payload again, at 0.13 ms a pass. The mean update cannot join the first pass, because a token's
  weight depends on the mean energy of all tokens. Joining the other two would tie the checksum's
  code to the features' for 5%.
- **Outliers must be ordered** for a tile to find its own by bisection. The encoder writes them so. A
  payload with unordered, duplicate or out-of-range indices is sorted first, and decodes as before.
- **The first encoder kernel** spent half of its time in a scalar search for outliers. It also called
  a function for each block. The divisions, which I had suspected, are unchanged.
- **Not built: integer products.** The projection is a matrix of bytes times a 64 x 64 factor, so int8
  levels could be multiplied exactly with VNNI. `torch._int_mm` takes 0.41 ms for 64 columns, against
  1.5 ms, but cannot apply a scale to each block. It would be a second, x86-only path, for an
  estimated 40% of the check and 10% of the chain.

## Equivalence

The NumPy code of 0.1.0 and the kernels inspected the same results of real stages: first, middle and
last, at widths 16, 40, 64, 256 and 576, for four attempts. The last attempt had 15 kinds of corrupt
result, among them NaN, infinity, zeros, subnormal values and factors from 1e-25 to 1e25.

- Scalar features differ by at most 1e-5, and retained rows and checksum sums by 1e-6 of their largest
  value, given the same probes. The same rows are non-finite. All flags and violations are equal.
- The projection and the baselines' formulas are unchanged, so a stored detector state keeps its meaning.
- In 4,000 random cases with bounds checks on, arbitrary bytes decode to the same values. Encodings
  decode equally too, except when magnitudes tie for the last outlier: the earlier index now wins.

That tie rule, together with a new executor, changed the training run behind one detector test, and
the test failed. The NumPy features failed on the same tensors. The cause was a real gap: a skipped
stage raised its own novelty, which excused it.

## The chain

The checks were a third of the chain's CPU time, so the chain gained less than they did. After the
kernels, with int8: compiled kernels about 30%, the operating system 17 to 18%, copies and allocation
14 to 17%, AES 13%, the interpreter 9%, digests 3%.

CPU time to send and receive one 2.2 MB frame, as the minimum of 12 samples in each of three runs:

| Receiver | ms |
|---|--:|
| A new `bytes` object for each TLS record, joined and appended to the frame | 3.7, 4.0, 5.2 |
| **Decrypted into a preallocated frame** | 3.4, 3.7, 4.3 |
| The same without zeroing the frame, through NumPy | 3.5, 3.7, 4.0 |
| Preallocated, with OpenSSL 3.6 in place of 3.0 | 2.5, 2.5, 3.0 |

I expected a quarter from removing two copies, and got 8%, which is near the noise. Those copies had
stayed in the cache. Frames of 16 KB did not change. A header can now allocate up to 9 MiB, within the
connection's frame limit, which is 4 KiB before authentication.

A stage makes six such transfers for each microbatch. At 3.4 ms they take 20 of the 33 ms that 30
microbatches a second allow on 16 cores, and the matrix products need 7. The remaining copies are inside
the `ssl` module and the kernel. A record layer of our own on `cryptography`'s newer OpenSSL was
rejected without a measurement, as too much security-critical code for the gain.

## Result

0.1.0 and commit `24e5d6e`, alternately, on an idle Zen 3 machine without AVX-512:

| | 0.1.0 | Kernels |
|---|--:|--:|
| 512 hand-offs on 4 cores, bfloat16 | 2.8 to 3.4 s | 1.6 to 2.4 s |
| The same, int8 | 3.3 s, one run | 1.6 to 2.4 s |
| One activation at 64 x 64: singly, in batches of 8 | 0.39, 0.17 ms | 0.21, 0.08 ms |
| One activation at 32 x 256 | 0.44 ms | 0.22 ms |
| Chain of 16 stages on 16 cores, int8 | 4.4 a second, one run | 8.4 to 9.4 |
| The same, bfloat16 | Not run | 5.3 to 7.7 |

The gains are smaller than on Zen 5, where the libraries had left AVX-512 unused. One int8 chain with
OpenSSL 3.6 gave 7.2 there, which is no gain. A chain of 4 stages on 4 shared Zen 5 cores went from
9.5 to 16.4 with int8 and from 9.2 to 13.4 with bfloat16, in single runs. Half of its stages are end
stages, which move half of the bytes, so it overstates the full chain. That was not run on Zen 5.

At a load average of 53, with other processes on the same cores, the same 512 hand-offs took up to 3.3 s.

The checks' cost in goodput, from three pairs of `step_cost.py` runs on 8 Zen 5 cores at `a550215`:
10%, 20% and 26% on `tiny` with one worker a stage, and 3.7%, 3.7% and 5.1% on 4 stages of `home`.
The workers became faster too, so the fraction on `tiny` did not fall. Beginning and ending an attempt
still take about 5 ms, in the baselines' factorizations and moments.
