# An honest run of a wide, shallow model never committed step 0

A model tester found it with ordinary settings: a hidden size of 512 in two stages of one layer stayed `diverged`. A first stage without layers did the same.

**Cause.** At step 0, theory supplies the baseline. It expected the last stage's input gradient to have a slope of 1, and the losses a correlation of 1 − 1/stages, as if the last stage added little to its input.
Both are really about the input's norm over the final residual stream's. A layer's random update grows with the hidden size, while the embedding stays at 0.02, so that ratio can be far below 1.
The report blamed the long sequence and the small `intermediate_size`. Neither is needed: 64 tokens gave the same slope.

**Fix.** The initial weights have a known distribution, so the update has an upper bound, which attention reaches if all its values are equal. With the input's measured norm, that bounds the ratio from below.
The expected slope is the cohort's median, clipped to the range from that bound to 1. The expected correlation is the bound.

| Hidden size; intermediate size; tokens; layers by stage | Bound | Slope | Correlation | Before |
|---|--:|--:|--:|---|
| 64; 176; 64; 1, 1, 1 | 0.89 | 0.98 | 0.97 | Not run |
| 256; 688; 64; 0, 1 | 0.25 | 0.55 | 0.67 | Committed |
| 256; 688; 64; 1, 7 | 0.31 | 0.41 | 0.49 | Refused |
| 512; 176; 64; 1, 1 | 0.37 | 0.43 | 0.59 | Refused |
| 512; 1,408; 256; 0, 1 | 0.12 | 0.24 | 0.10 | Refused |
| 512; 8,192; 64; 1, 1 | 0.53 | 0.65 | 0.66 | Not run |
| 1,024; 2,816; 128; 0, 1 | 0.06 | 0.09 | 0.09 | Not run |
| 1,024; 2,816; 128; 1, 4 | 0.28 | 0.34 | 0.49 | Not run |

All 17 shapes that I tried now commit their first attempt, in the harness with two microbatches. I did not try stages of 7B at 4,096 tokens, or checkpoints, which have no baseline at step 0.

**Options.** Widening the thresholds for such shapes would also have widened the upper limit, which stops a doubled gradient. Lowering the expected correlation below 0.3 turns the whole rule for losses off,
so that center becomes NaN instead, and the mean loss is still checked.

**Cost.** At step 0, a last stage of only attackers can choose any slope from the bound to 1, within the old thresholds. If the bound is below about 0.5, the slope no longer flags its noise, which is also so in later steps of such a model.
The upload checksum and the audits still apply.

**Tests.** `tests/detection/test_untrained_last_stage.py`.

**Left.** A model tester tried about 15 more shapes. With a hidden size of 4,096, a first stage without layers, byte tokens and 4 microbatches, one seed had its first attempt refused, and the second committed.
If the last stage dominates the stream, the alignments no longer approximate the labels' logits, and the expected normalizer is off by up to 1.2. With 16 microbatches, no attempt was refused.
