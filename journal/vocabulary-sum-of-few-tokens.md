# An honest strike with one token a step

Found by `clean_stress.py extreme/3209`.

## Symptom

An honest last-stage worker with PyTorch's kernels got a strike for a weight gradient that was 3.7e-4 from a quorum's. The
perturbed weights showed a far smaller uncertainty.

## Cause

My first guess was that one perturbation says little about a single token. Comparing the disputed tasks with float64 refuted
it: the head's gradient was right to 1e-6, and every tensor before it was wrong by 2e-4, in that implementation only.

The head's backward product sums over the vocabulary. `multiply_matrices` assumed that the CPU's library splits long sums. MKL did
so for 8 and 64 rows, but not for 1, 2 or 3. The label's large term then absorbed thousands of tiny ones, all in the same
direction. A perturbation of the weights does not model such a bias.

## Fix

Products with fewer than 8 rows are sums of parts of 1,024 terms. On the captured tasks the product's error falls from 1e-4 to 1e-5.

The agreement of a GPU with a CPU is not measured here.

## Test

`test_large_term_does_not_absorb_those_of_a_whole_vocabulary`.

## Cost

Such a product takes one call for each 1,024 terms. It was not measured.
