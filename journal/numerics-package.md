# Where the shared numeric code lives

The kernels of the model, the codecs, the optimizer and the detector were written at the same time.
Their common parts ended up in `model/`, the lowest package that all of them could import. A reader
of the gradient codec then found its SIMD intrinsics under the Llama model.

| Option | Result |
|---|---|
| Leave them in `model/` | The layer test passes, but `model/` has two jobs. |
| All kernels in one package | Rejected: a kernel knows the payload or the feature that it computes, and would be read apart from it. |
| **Only the shared building blocks in `numerics/`** | Six modules that know nothing of the model or the protocol's messages. |

## What looks written twice, and stays

| Code | Why |
|---|---|
| Three matrix products | They share no arithmetic: float32 tiles, an int16 product that must be exact on every CPU, and PyTorch for large matrices. The detector's `linear_algebra.py` only drives the float32 tile. |
| `linear_algebra.py` beside `float_matmul.py` | Its kernels have signatures. In one module, every worker would compile or load them at import. |
| `TorchOperations` and `CpuOperations` | One is for accelerators and large models, the other for [small ones](cpu-kernels.md). The executor states the layer once. |
| Two sums of squares, and two roundings to bfloat16 | The sums have different `fastmath` flags, and the optimizer's rounding is scalar. A merge could change results in the last bit. |

The move changed no result. Three harness runs with attackers gave the same losses, worker records
and weights, and 12 simulator seeds gave the same hash of all messages.
