# `evaluate` reported 256 samples for a held-out split of 3

Found by an independent model tester of the operator's tools. The command printed the requested count, and the sampler repeats a small split.
It now prints the number of distinct windows. The repetitions stay in the mean, because they keep the weights of a mixture. There is no cost.

**Test.** `test_evaluate_counts_no_sample_twice` in `tests/deployment/test_trained_data.py`.
