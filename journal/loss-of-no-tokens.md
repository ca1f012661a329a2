# A mean over no tokens was reported as a loss of 0

A model tester trained on long prompts with short replies. Four of eight steps, the held-out loss and `evaluate` gave 0.0 for a model whose loss is 6.25.
The divisor is at least one token, which is right for the gradient, and was also used for the loss.

- A step without a counted token has the loss `None`, in the ledger, the events and `summary.json`. Charts and metrics omit it. NaN would have kept the type, but JSON has no NaN, and it reads as divergence.
- The held-out loss uses only samples with a counted token. Returning no measurement would not suffice: the coordinator repeats a failed one in every step, with the same samples.
  A source without such a sample is omitted, with the cause.
- `evaluate --data` refuses samples without a counted token.

**Cost.** The ledger's format version is 3, because release 0.6.0 cannot decode the null. Stored zeros stay. A stored run whose held-out samples included empty ones
measures on other samples after the upgrade. The sampler reads each held-out sample of a chat source once when it opens.

The tests are `test_step_without_a_counted_token_has_no_loss` and those on held-out samples in `tests/data/test_chat_samples.py`.
