# The kernel cache, and a review of the kernels

## Faults of numba's cache

| Situation | With `cache=True` | Now |
|---|---|---|
| `git pull` changes a function or constant that a kernel in another file uses | The old machine code runs, without a warning | Recompiled |
| A file is truncated, as it can be after a power loss (numba does not sync) | `UnpicklingError` at every start | Recompiled |
| A write fails at a kernel's first call | The call raises | Runs without the cache |
| Two processes save different signatures at once | Both can take the same file number in the index | One file for each signature |

`tests/test_jit.py` reproduces the first three. The last was found by reading numba's source, and
was not reproduced. The first is the most serious, because `make` installs in editable mode.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Keep each kernel's callees in its own file | This was the stated rule. Most kernel modules broke it, to share the vector type and the matrix product. |
| Append a hash of the sources to each kernel's `__qualname__` | Uses no private interface, but fixes only the first fault, and old files accumulate. |
| A file lock around numba's compiler lock | Also serializes loading, and a paused process would block every other start. |
| **Replace the index with one checksummed file for each signature and CPU** | Chosen. The checksum is keyed by the sources of all modules that import numba or `jit`. |

It costs a recompilation of all kernels after a change to any of them. It also sets two private
attributes of numba, `_cache` and `_cache_file`, and reads `_impl`. The tests pass on numba 0.61.0 and 0.68.1.

We looked again for a public interface. `NUMBA_CACHE_LOCATOR_CLASSES` lets a class supply the source stamp,
which fixes the first fault only, and applies to every library in the process. Without a cache, a worker
starts in 38 s instead of 5. So `pyproject.toml` allows only numba 0.61 to 0.68, and a test fails if the
attributes stop selecting our store.

## Other faults

- On numba 0.61.0, the declared minimum, no verifier could start: `vector[None]` is not typed as
  contiguous there. `fold_tokens` now uses `reshape`.
- Decompression bounded its output but not its input. zlib reads empty dynamic blocks at 11 MB/s,
  a reply may be as large as an upload, and a padded stream was accepted. A compressed hand-off may
  now exceed the uncompressed size by at most an eighth plus 64 bytes.

## What held

Each random case drew a model with 1 to 256 tokens, a head size of 2 to 134, grouped-query attention,
and odd vocabulary and intermediate sizes. It compared both precisions with the reference under
autograd, then passed corrupted hand-offs and unaligned, corrupted uploads through the detector.

| Target | Cases | Exceptions or mismatches | Largest float32 error |
|---|--:|--:|--:|
| AVX-512 with bfloat16 | 187 | 0 | 9e-7 |
| The same, with every index checked | 585 | 0 | 1.1e-6 |
| arm64 (Neoverse N1 under QEMU, PyTorch 2.10) | 19 | 0 | 6e-7 |

`NUMBA_BOUNDSCHECK=1` does not cover intrinsics, so the second row used a copy of `vectors.py` that
traps on any lane outside the array. The tile of `integer_matmul.py` was only read.

Update logs written with AVX-512, with subnormal gradients, replayed bit-exactly with AVX2, with SSE2
and on arm64. Hand-offs encoded and decompressed to the same bytes, uploads decoded to the same
values, and the stored run of 0.1.0 passed its audit on all three.

To test the AVX2 code on a newer CPU:

```sh
NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx,+avx2,+fma ATEN_CPU_CAPABILITY=avx2 make test
```

## Start-up

Single runs on 2 cores of a busy AMD EPYC, without the installation:

| | Empty cache | Full cache |
|---|--:|--:|
| The commands of `make demo` | 163 s | 118 s |
| Their first committed step | 61 s | 18 s |
| `stagewise worker` on `tiny`, until it trains | 38 s | 5 s |

Three processes that shared an empty cache each took 38 to 40 s, and a fourth then loaded every
kernel from it.
