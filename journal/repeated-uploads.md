# The five committed uploads

The attack matrix of 0.2.0 committed five stale or constant weight gradients. All five were copies of
the sender's first upload, and four were sent in the same step as the original.

| Case, seed | Share | Why it passed |
|---|--:|---|
| `step_0/two_workers`, 2 (two uploads) | 188, 205 | A second round for almost the same microbatches. The change had a standard error of 0.17 and 0.26, and the allowance for rounded hand-offs removed all of it |
| `hard/two_workers`, 2 | 205 | The retry of a refused attempt, with mostly the same samples |
| `step_0/restarts`, 1 | 10 | At step 0 all shares are alike: 2.9 standard errors of the 4.5 needed. The restart had erased the earlier share, and the need for a shadow share |
| `step_0/restarts`, 1 | 10 | The same worker two steps later. It survived because its rejections were no violations |

So the copy differed from the true gradient by less than the codec's noise, and the fresh rotation of
each request hid that it was a copy.

| Option | Verdict |
|---|---|
| More bits when the shares are alike | Not built. That is every share of the first steps, and one microbatch in 200 is below the allowance for bfloat16 anyway |
| Store more earlier shares for the regression | Not built. 4 KB for each, no power for large shares, and useless across steps above hidden size 64 |
| Compare two uploads with independent noise | Not built. At 10,000 parameters the standard error of the squared distance is 1.6%, and the difference is about 1.5% |
| One codec seed for each worker, for ever | Not built. The errors of similar gradients would not average out |
| **One seed for each worker and step** | Built. A copy decodes to the same values, and only one upload of a step is committed |
| **[Products](gradient-products.md) after a refuted upload** | Built. The sender is evicted in the attempt of its first refutation, so a restart cannot give it another try |

A rejection changes the seed. Otherwise unlucky noise would reject an honest worker in every retry.

| Detector | Committed in `*/two_workers` and `*/restarts`, 8 seeds | Slowest eviction |
|---|--:|--:|
| 0.2.0 (3 seeds) | 5 | 8 |
| With the seed for each step | 0 | 6 |
| Also with [less evidence](honest-uploads-beyond-the-noise-model.md) for errors that are not gross | 1 | 8 |
| Also with products after a refuted upload | 0 | 5 |
| Also with one event for the products of a share | 0 | 7 |

A worker that adds a little noise to its copy is not found this way. Its error is then bounded only by
the regressions, as before. So is a copy in a later step: in `clean_stress.py attacked/102002`, a stage's
only worker sends the gradient of step 0 in step 1, and it is committed.
