# Reading a checkpoint's settings

## Problem

The import parsed `config.json` with its own defaults. Three accepted checkpoints computed another
function than in `transformers`: Mistral without `sliding_window` (the default is 4,096),
`is_causal: false`, and a top-level `original_max_position_embeddings`. The export dropped the window,
the default `bos_token_id`, and the special tokens that GPT-2's tokenizer takes from its `model_type`.

## Options

| Option | Result |
|---|---|
| Add the three keys to our parser | Rejected: it would miss the next one. |
| `AutoConfig` alone | Not enough. With the top-level rotary key, a test model's loss was still 4.735 against 4.650, because only the model's constructor applies that key. And `AutoConfig` accepts any unknown key. |
| Refuse every unknown key | Rejected: published checkpoints have harmless ones, such as `transformers.js_config`. |
| Compare the full models | Rejected: `init` would download and run all the weights. |
| **`AutoConfig`, then compare a reduced model** | Chosen. Two layers and two heads with random weights run in both implementations. It refuses `is_causal: false` even when no list names the key. |

`init` with SmolLM2-135M and 4,096 tokens takes 10.6 s, and importing `transformers` alone takes 5.9 s.
`transformers` became a required dependency, because a checkpoint directory needed no extra before.

The export keeps `tokenizer.json` as it is, because the data was encoded with that file. Only the
special tokens come from `AutoTokenizer`.

## What remains

The comparison misses a setting that acts only beyond 4,096 tokens. It has [since covered all layers](verifiers-read-different-checkpoints.md) for 256 tokens.

## The default learning rate under Muon

The rate of 5e-5 for a checkpoint was chosen for AdamW. With Muon, the example of docs/models.md ended at a
validation loss of 3.14, where AdamW had reached 2.90. `benchmarks/training/dense_reference.py` on that
example, one run of 40 steps each, from 3.49:

| Peak rate | 5e-5 | 2e-4 | 5e-4 |
|---|---|---|---|
| Validation loss | 3.133 | 2.843 | 2.811 |

We chose 2e-4, which has nine tenths of the gain. So short a run favours high rates, and we measured neither
a long run nor the loss on the checkpoint's original data.

## A run with attackers

SmolLM2-135M in 4 stages of 4 workers, 40 steps of 16 microbatches of 64 tokens, on Debian's `python3.11-doc`
(2.9 million tokens), with a `noise` and a `scale` attacker. One run on 4 shared AMD EPYC cores took 19 minutes and
17 GB of disk, and lowered the validation loss from 3.49 to 2.89. It evicted both attackers within 5 attempts, and
none of the 14 honest workers.
