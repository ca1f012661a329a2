# Narrow stage boundaries

## Problem

The 7B run trains about 12,000 tokens a second. Agora reports 170,000 or more without verification, with a model that is narrow at its stage boundaries.
At 1/16 of the hidden size, a 4 MB hand-off would hold 8,192 tokens in place of 512. The published costs in quality range from 0.05 to 0.4 nats.

We set the rule beforehand: build it if a design reaches the plain model's loss at least 1.5 times sooner, in emulated time with four auditors.

## Decision

**It is not built.** On the emulated 15 TFLOP/s devices, the best design reached the loss 1.3 times sooner. Narrow hand-offs raise the token rate only 1.7 times,
because the devices then become the limit, and the model needs 1.3 times the tokens.
That compares with a plain step of 10.7 s. [Shared uploads](shared-uploads.md) have since shortened it to 9.4 s, which leaves a gain of 1.1.

On 45 TFLOP/s devices it would pass, at a projected 1.8 to 3.7 times sooner. Reconsider it for such devices, or for fewer auditors.

## Method

`benchmarks/training/narrow_model.py` describes the designs. The model has 16 stages of one layer, hidden size 128, 4.3 million parameters and 64-token sequences.
A run has 400 steps of 4,096 tokens, and takes 7 to 9 minutes on one core. Training is synchronous, with Muon, bfloat16 products and no codec.

The text has 23 million tokens of a 4,096-token vocabulary: Debian's `dict-gcide`, and NLTK's `gutenberg`, `movie_reviews`, `reuters`, `abc`, `state_union`, `inaugural`,
`webtext` and English `europarl_raw`. The loss is that of 131,072 held-out tokens from the same documents.

```
python -m benchmarks.training.narrow_corpus tokens.npz FILE_OR_DIRECTORY...
python -m benchmarks.training.narrow_boundaries tokens.npz design=plain design=slice,ratio=4,embedding_rate_factor=3
python -m benchmarks.training.narrow_step_time virtual --ratio 4 --sequences 4
```

The published designs are simplified, so these numbers do not refute their papers:

- `subspace` has a fixed subspace, without the paper's updates of it.
- `resbm` follows the paper's text. We chose the coders' inner width and activation.
- `mapl` follows its authors' entry in the Protocol NanoGPT contest, without its three scalars for each boundary. Both sides share a projection's gradient without delay.
- `slice` is our simplification of `mapl`. In both, the stages' embeddings have a quarter of the hidden size, and add 50% to this model's parameters.

## Loss

A second seed changed the plain model's loss by 0.002, and that of `slice` at 4 times narrower by 0.002. Every other figure is one run.

**At equal tokens.** The plain model's loss is **3.923**. It is 4.096 after a schedule of 280 steps, and 4.273 after one of 200.
In parentheses is the token efficiency: the fraction of the tokens with which the plain model reaches the same loss, interpolated between those runs.

| Design | 4 times narrower | 8 times | 16 times | Stages that see tokens |
|---|--:|--:|--:|---|
| `slice` | 4.038 (0.79) | 4.084 (0.72) | 4.132 (0.65) | All |
| `mapl` | 4.048 (0.77) | 4.081 (0.72) | 4.129 (0.66) | All |
| `resbm` | 4.177 (0.60) | 4.382 | 4.466 | The first and the last |
| `subspace` | 4.295 | 4.417 | 4.592 | All |

At hidden size 256, with the same tokens and an untuned rate of 0.007, the plain model reached 3.806, and `slice` at 8 times narrower 3.937. So the gap fell from 0.16 to 0.13.

**At equal traffic**, the plain model gets 400 steps of 1/4, 1/8 or 1/16 of the tokens, at a rate that falls with their square root.
Its losses are 4.557, 4.970 and 5.394, which every design beats.

**At equal time**, with the step times below. A narrow step has four times the tokens of a plain one, as it would in the 7B run.

| Run | Steps | Tokens a step | Time | Loss |
|---|--:|--:|--:|--:|
| `slice`, 4 times narrower, 25.8 s a step | 400 | 4,096 | 1 | 4.038 |
| Plain, 10.7 s a step | 965 | 1,024 | 1 | 4.144 |
| Plain | 1,447 | 1,024 | 1.5 | 3.975 |

The plain model needs about 1,245 steps for 4.038, which is **1.29 times** as long. Its rate of 0.005 was not tuned for this batch, which favours the narrow model.

### Tuning

The factors multiply the learning rate. `slice` is 8 times narrower.

| Learning rate | Embedding's factor | Stage embeddings' factor | Plain | `slice` |
|--:|--:|--:|--:|--:|
| 0.005 | 3 | 3 | 4.013 | 4.125 |
| 0.01 | 3 | 3 | 3.981 | **4.084** |
| 0.02 | 3 | 3 | 4.059 | 4.094 |
| 0.01 | 10 | 3 | **3.923** | 4.089 |
| 0.01 | 10 | 10 | | 4.101 |
| 0.01 | 30 | 1 | 3.944 | 4.155 |

`mapl` uses the best setting of `slice`. With an embedding's factor of 10 and three times the rate for its projections, it reached 4.089.
`resbm` and `subspace` were not tuned. Their embedding's factor was 3 at 8 times narrower, and otherwise 10.

## Step time

These are predictions for the 7B run with 27 workers a stage and four auditors, on one draw of links. No narrow model ran on real processes.
The virtual runs use the production scheduler. Both predictors omit the boundaries' parameters, and assume that narrow results compress as well as wide ones.

| Narrower | Sequences in a microbatch | 15 TFLOP/s: roofline, s | Virtual, s | Tokens/s | 45 TFLOP/s: roofline, s | Virtual, s | Tokens/s |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 1 | 10.6 | 10.7 | 12,400 | 10.4 | | 12,600 |
| 1 | 4 | 25.3 | 39.7 | 20,700 | 23.6 | | 22,200 |
| 4 | 1 | 7.9 | | 16,600 | 7.8 | | 16,800 |
| 4 | 4 | 24.1 | 25.8 | 21,800 | 10.6 | 10.5 | 49,500 |
| 8 | 8 | 46.8 | | 22,400 | 16.2 | | 64,700 |
| 16 | 16 | 92.4 | | 22,700 | 31.2 | | 67,200 |

The token rates are the roofline's. The virtual run of 25.8 s used `int8` hand-offs, but its last stage's devices were busy for 95% of a step.
So did the one of 39.7 s, which downlinks limited. Its repetition with `int6` was stopped unfinished after 44 minutes.
The 10.7 s are the mean of two runs [before shared uploads](shared-uploads.md).

The token efficiency of `slice`, times the ratio of the roofline's token rates, projects how much sooner it reaches a loss:

| Devices | Against the plain model with | 4 times narrower | 8 times | 16 times |
|---|---|--:|--:|--:|
| 15 TFLOP/s | One sequence | 1.4 | 1.3 | 1.2 |
| 15 TFLOP/s | Four sequences | 0.8 | 0.8 | 0.7 |
| 45 TFLOP/s | One sequence | 3.1 | 3.7 | 3.5 |
| 45 TFLOP/s | Four sequences | 1.8 | 2.1 | 2.0 |

## Wrong guesses

- **We expected computation to allow 31,000 tokens a second.** That holds for a middle stage. The last has the head, a third more arithmetic, and allows 23,400.
  More workers for that stage would raise the limit by up to 30%, and the gain against a plain step of 9.4 s to nearly 1.5. That is untested.
- **We credited narrow hand-offs with the gain of a larger step.** Uploads and weight deltas cost the same for any number of tokens, so the plain model gains from a larger step too.
  The size of that gain is uncertain: with `int8` hand-offs, the roofline gave 31.5 s for four sequences, and the virtual run 39.7 s. `training.microbatch_count` already allows such steps.
- **The first gap was 0.10, and looked like a pass.** The plain model then gained 0.06 from a higher rate of its embedding, and the narrow one nothing.
- **Learned projections gained nothing over a slice of the channels.** A stage can rotate its own basis, so they add little freedom.

## What this cannot say about 7B

- The boundaries had 8 to 32 channels, where 7B would have 256 to 1,024. The gap fell with the width, and the published one at 1B is 0.05, so these costs are probably too high.
  Without any cost, the gain at 15 TFLOP/s would be 1.66 against one sequence. A run at hidden size 384 was prepared, but no GPU was free.
- The runs had 0.4 tokens for each parameter, and the 7B run has 1. Longer training may need more of the boundary, which would widen the gap.
- Four times the batch cost this model no tokens. That says nothing about the critical batch size of 7B at 2 million tokens, with four steps in flight.
- Codecs and stale gradients may harm a narrow boundary more, since it has no redundant channels.

## If it is built

From reading the code; none of this is tested. `slice` fits best:

- It shares no parameter between stages, and the output is still the input plus an update, which the statistical checks and the residual codec need.
- Rotating the channels of the hand-off leaves a stage unchanged, so the upload checksum holds on those channels. It would not cover the others, or the stage's embedding.
- Every stage needs the tokens. The labels lack the first one.
- A zero input no longer stays zero, so the task with known losses loses half of its test. The label's alignment would see only the hand-off's channels.
- The export needs its own model class for `transformers`.
