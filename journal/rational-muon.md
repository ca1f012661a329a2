# Muon with one rational function

## Problem

Muon took 19 of the 27 s of a [7B middle stage's step on four cores](real-size-with-hash-audits.md). Its int16 kernel was near the
processor's peak, so only less arithmetic or narrower integers could help. The loss was not allowed to rise.

## Design

The unit is one symmetric product of width 4,096, as in [the earlier entry](muon.md). Any method that multiplies a matrix by a
function of its Gram matrix costs a stage 72 units for those two products. Two polynomials paid that twice, and 229 in all.

An inverse costs only one unit, and has the gain of a polynomial of degree 200. The direction is therefore
`(a * inv(G + c) + quadratic(G)) @ X`, for 100 units. There is also no iteration whose domain a rounding error could leave, which
had ruled out bfloat16. So the Gram matrix, its square and the last product can be int8, at twice the rate.

| Part | Precision | Why |
|---|---|---|
| Gram matrix | int8 | It is the exact Gram matrix of the rounded operand, so it stays positive semidefinite. |
| Inverse Cholesky factor `T` | float32 | By calculation, int16 errors in a Schur complement come near `c`. |
| `T.T @ T` | int16 | |
| Square, last product | int8 | All errors together are at most 5.5% of the direction. The log's 4 bits add 11%. |

A dominant column would take all int8 levels of its rows, so each 256 terms are first rotated by a Hadamard transform, which
cancels in the product. Gram matrices below 2,048 rows, and processors without AVX-512 VNNI, use int16.

LAPACK through PyTorch took 1.44 s for one inverse, which would have cost most of the gain. A recursion on our own products takes 0.33 s for `T`.
It skips segments of zeros, so it needs no triangular kernels.

## Speed

CPU time on one virtual Zen 5 core, best of three, for a product of width 4,096, with packing:

| Kernel | G operations a second |
|---|--:|
| PyTorch float32; `_int_mm` | 79; 616 |
| The earlier int16 kernel, one run | 318 |
| float32; int16; int8 | 190; 367; 682 |

One square matrix took 1.0 s, with its last product still in int16. The polynomials' 12 units take 2.6 s at the earlier kernel's rate.

## Loss

A throwaway PyTorch model: hidden size 128, 4 layers, 1,000 steps, four steps in flight, and Gaussian noise for one-bit uploads.
The effect at width 4,096 is unmeasured.

| Orthogonalization | Seeds 0 to 3 | Mean |
|---|---|--:|
| Two polynomials | 1.2890, 1.2984, 1.2962, 1.2938 | 1.2944 |
| The same with its input scaled by 0.999, as a control | 1.2866, 1.3019, 1.3012, 1.2916 | 1.2953 |
| Rational, with the polynomials' bounds: [0.65, 1.2] from 0.0037 | 1.3000, 1.3022, 1.3022, 1.2987 | 1.3008 |
| That with int8's errors, emulated as noise | 1.2991, 1.3039, 1.3033, 1.2995 | 1.3015 |
| **Rational, [0.715, 1.32] from 0.0055** | 1.2927, 1.3000, 1.2970, 1.2900 | 1.2949 |
| A quartic in place of the quadratic, for one more product | 1.2903, 1.3029, 1.2980, 1.2934 | 1.2962 |
| The first rational function times 1.15 | 1.2881, 1.3011, 1.3017 | |
| Rational, [0.78, 1.21] from 0.008 | 1.2947, 1.3013, 1.2984 | |
| A weaker inverse and a stronger quadratic | 1.2956, 1.2998, 1.3016 | |
| A quartic, [0.82, 1.2] from 0.005 | 1.2955, 1.2994, 1.3010 | |
| Rational without the square | 1.3065 | |
| Four blocks of rows, each by itself | 1.3248 | |
| The function of the Gram matrix reused for four steps | 1.3311 | |
| Dion's power iteration at a quarter of the rank, without error feedback or tuning | 1.4020 | |

**Wrong guess:** equal bounds do not give an equal loss. The polynomials oscillate quickly around 1, while the rational function has
one wide minimum, from 0.03 to 0.25. That cost 0.5%. The chosen function raises the minimum, and gives up a fifth of the gain for the smallest singular values.
It was selected among several on these same seeds, so a cost of about 0.2% cannot be excluded. The committed coefficients are 0.3% below the tested ones.

## Not built

- **A warm start** from the last step's function needs five products of the large matrix for six, and so gains little.
- **Five Newton-Schulz iterations in bfloat16** are 432 units at the rate of int16.
- **A GPU.** Muon should now take about 1 s on 16 cores, and 3.2 GB would have to cross the bus. A GPU's result would also
  [need a check](muon-used-an-untested-gpu.md) in every step.
