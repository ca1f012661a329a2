# The held-out loss during a run

## Problem

`stagewise evaluate` downloads the model and runs it on the operator's machine, which is too costly to
repeat every few steps. Verifiers run no forward pass, so workers must supply the loss, and may lie.

## Options

| Option | Result |
|---|---|
| A separate pass that the coordinator relays from stage to stage | Not built. The coordinator would carry activations, and workers release a weight version while the pass is still on its way. |
| Only reserve workers | Not built. They have the slowest links, the forward seal would wait for them, and a small stage has none. |
| Ordinary microbatches that the coordinator does not admit | Not built. It wastes their backward passes, and invalidates every early upload. |
| **Forward-only microbatches in a step** | Chosen. They share the step's weights, routing and statistical checks. The last stage does not turn them around. |

Every group of them is audited, beside the uploads. A sample counts only if all stages confirmed it.
They enter no gradient and no baseline. A stage skips those that exceed its workers' memory limits.

## Measurement

One run of the `home` preset with hidden size 64, 4 layers, 4 stages of 4 workers, one step in flight,
and 32 held-out samples beside 256 microbatches in every 10th step:

| Steps | Count | Median | Maximum |
|---|---|---|---|
| With held-out samples | 12 | 2.67 s | 2.96 s |
| Without | 108 | 2.70 s | 4.81 s |

| Step | Workers (bfloat16, compressed weights and hand-offs) | `evaluate --samples 32` |
|---|---|---|
| 40 | 3.0715 | 3.0625 |
| 80 | 2.4123 | 2.4106 |
| 120 | 2.1192 | 2.1233 |

## Dropped samples

The samples repeat, so a worker can recognize them. The first version averaged the confirmed ones, and a
worker could lower that mean by corrupting the hard ones.

| Option | Result |
|---|---|
| Repeat a failed sample on another worker | Not built. Its audit ends after the later stages have used it. |
| Require all planned samples | Rejected. A stage that is short of memory would never report a loss. |
| **Require all samples up to the first that no worker had memory for** | Chosen. The result is that of `evaluate --samples N`. |

## What remains

A worker can delay a measurement, which costs it a strike or a backoff. A failed one is
[repeated](suppressed-held-out-loss.md).
