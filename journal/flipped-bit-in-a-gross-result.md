# One flipped bit in a gross or half gross result evicted an honest worker

A [comparison with the true result](gross-results-are-compared-with-true-ones.md) has since replaced the sums, and [withheld uploads](gross-uploads-are-withheld.md) closed the open case.

**Found by** a model tester, on separate processes: on a CSV file of single digits, one flipped exponent bit in a loss evicted in 2 of 2 runs.

**Cause.** A bit can flip between a worker's own test and the socket. The guard against that was statistical: a hand-off had to be gross in its even and in its odd tokens.
But the true result can already be so. The separators' losses alone were below the limits of whole results, and 0.2% of the last stage's honest gradients are gross throughout. Any flipped bit of those evicted.

**Fix.** Before its test, the worker computes two 64-bit sums of the payload's 32-bit words, and sends them along. From them the verifier can locate and undo one changed word.
It does that only for a refuted gross result, and gives an ordinary strike if the restored bytes have the quorum's digest. An attacker gains nothing from false sums: its payload would still have to be the true one in all other words.
The rule on even and odd tokens stays, for larger faults within one token of a usual result.

**Cost.** 16 bytes for each hand-off, and on the worker 0.5 ms for 1.6 MB and 6 µs for 800 bytes (CPU time, one shared core). Audits are unchanged.
The first version let `cumsum` convert the words, and took 5.3 ms.

**Tests.** `bit_that_flips_in` and `although_the_true_result_is_unusual` in `tests/testing/test_gross_results.py`, and `tests/detection/test_word_sums.py`.

## Rejected

| Option | Why |
|---|---|
| Fetch the true bytes from an auditor, and evict only if they differ throughout | It covers faults of any size. But a verifier never gets a refuted hand-off's true bytes, so it needs a new request, a peer with the old weights, and a transfer before each eviction |
| A plain digest of the tested bytes | An attacker would send a wrong one, and get an ordinary strike |
| Try every single bit against the quorum's digest | 13 million hashes of 1.6 MB |
| Adler-32 as the sums | It locates a byte only modulo 65,521, so the search is quadratic in the size |
| Never send a gross result, and let a peer take the microbatch without a test | The only design that also covers the fault below. But each honest gross result would be a failure and a takeover, and a hostile neighbour can cause them. If they were no failures, attackers could decline for free |

## Open: the same error on both back ends

`data_fault,fraction=0.1` evicts in about 1% of all trials (9 of 1,500), or 3% of those with an effect. We took these for gross errors, and they are not. All nine were uploads. In the three that we compared, under 0.3% of the bytes differed from the true upload, which was gross too.
Six of the nine shares also had a wrong hand-off, for which a real verifier would have ended the vote on the upload. The trials' operands are random, and none of 2,572 honest uploads of real runs was gross.

A comparison with the true upload, which auditors keep, would spare these workers. It would put a whole upload on an honest peer's uplink before each eviction for a gross one. The device has the same
error in every repetition, so its three ordinary strikes would follow anyway. It is not built, and `fault_on_both_back_ends` is an expected failure.

By reading, a change of several words in a result that is gross or half gross can still evict. [Changed operands](flipped-bit-in-an-operand.md) no longer do.
