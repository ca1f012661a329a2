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

The comparison misses a setting that acts only beyond 4,096 tokens or after the second layer.
