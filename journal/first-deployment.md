# What a first deployment runs into

## Problem

The deployment guide had been followed only on one machine. It was then followed twice on four, with
SmolLM2-135M, and once more on loopback with deliberate mistakes.

## Findings

| Finding | Change | Rejected |
|---|---|---|
| The first `init` took 24 s, to compile kernels that only supplied payload sizes. Later ones took 3.3 s. | Sizes are estimated from the codec's bits, and a test holds them within 6%: 0.8 s. | Sizes in a module without kernels: it would split each codec in two for one table. |
| The coordinator imported the verifier, and with it PyTorch and the kernels. It compiled them at its first start. | The verifier is imported when one starts. A restart leads the run after about 1 s. | |
| `contributions` needed a login on a verifier, and the service user's files. | It downloads the ledger: 5.3 s for 50,000 steps, against 1.7 s from disk. | A request to the coordinator: its event loop would scan the ledger. |
| The services' user can write neither to the installation nor to a home directory, so kernels would be compiled at every start. | The units have a `CacheDirectory`. | |
| A checkpoint got the learning rate of a tiny random model, 60 times too high, unless the user read a comment. | The default follows `model.checkpoint`. | A warning. |
| A verifier without the checkpoint died with a nested traceback. | The command prints the cause. | |
| Debian maps the host's own name to 127.0.1.1, so a node would listen where nobody reaches it. Found by reading. | It listens on all interfaces in that case. | Always listening on all interfaces: a bundle started on the wrong machine would then run as a second copy. |
| A worker printed a line every 2 s while the run was down, alternating between verifiers. | A repeated line waits 60 s. | |
| A GPU worker checked only the GPU's memory, but holds 12 bytes a parameter in system memory. | It checks both. | |

Each worker checks the free memory only when it starts. Sixteen that started together on one
machine all passed, and the kernel killed one at step 3. That cost one refused attempt.

## Without a GPU

No GPU was available. Fake tensors on the `meta` device check that the accelerator path mixes no
devices, and its attention is compared with autograd on the CPU. Fake `cuda` tensors need a CUDA
build. Neither test says anything about a GPU's rounding.
