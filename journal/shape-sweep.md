# The statistics on every shape

`benchmarks/detection/shape_sweep.py` runs the checks of an honest run's first steps, without nodes. A distance is a fraction of the baseline rule's threshold, and a noise ratio is a violation from 16 on.

| Cases | Runs | Largest distance | Largest noise ratio |
|---|--:|--:|--:|
| `random/*`: hidden sizes 32 to 8,192, 0 to 4 layers a stage, 16 to 4,096 tokens, three families, 2 to 4 steps | 161 of 400 | 1.18, in [one run](losses-of-a-dominant-last-stage.md); otherwise no violation | No violation |
| `large/7b/*`: 512 and 4,096 tokens | 3 | 0.43 | 0.95 |
| `large/llama_3_8b/*`: 512 and 4,096 tokens | 3 | 0.45 | 0.96 |
| `checkpoint/*`: SmolLM2-135M-Instruct in 2 to 30 stages, 64 to 1,024 tokens, 4 steps | 5 | 0.44 | 2.51 |

The random cases and the checkpoints ran before the fixes of the losses and of [the checksum's noise](checksum-under-unequal-gains.md).
A large case has random weights, one microbatch and only step 0. Its last stage gets the output of the second, so the 13 stages between them are not measured. Pretrained weights of that size were not available.

A first version held all three large stages, and took over 22 GB for 7B at 4,096 tokens. It now holds one at a time, in up to 19 GB.
