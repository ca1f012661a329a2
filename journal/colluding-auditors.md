# Colluding auditors committed forgeries, and got honest workers struck

The attack matrix found the forgeries. Independent model testers of the audits pointed out the strikes, and that framing can empty the draw.

## Symptom and cause

Both auditors of a claim colluded in up to 0.5% of the tries of 3 colluders among 30 workers, and in 10% with 8. They could try
for the whole run. Such a hand-off also counted as a [confirmed operand](blame-on-unconfirmed-operands.md), and became a source of shadow
shares. And honest workers that are absent, in backoff or busy with a shadow share are not drawn: with 10 candidates, 8 colluders had 47%.

## Fix

- **Blame needs a quorum on every operand**, and so does a shadow source. A quorum includes an honest worker, so no draw gets one struck.
- **Four routine auditors.** Up to four colluders can commit nothing, and neither can a third of a stage of up to 14.
- **More if the draw has few candidates**, so that a hostile third has at most 2% in a uniform draw. Ten candidates of 30 are all drawn.
- **One more for each strike that the worker ever had.** The chances of its tries thus have a small sum, however long the run is.

Calculated for 30 live workers. The ranges go from a uniform draw to the [largest weights](steered-audit-draw.md).

| Colluders | A first try | All tries of all of them, as expected successes |
|--:|--:|--:|
| 3 or 4 | 0 | 0 |
| 5 | 0.004% to 0.02% | 0.02% to 0.09% |
| 8 | 0.15% to 0.6% | 1.3% to 6% |
| 10 | 0.5% to 2.2% | 7% to 31% |
| 48 of 480, in random stages | | 0.4% to 1.9% |

## Cost

The volunteers compute about five times as much as without audits, against three times. In the harness, which counts only links,
a clean run of 3 × 30 workers and 256 microbatches fell from a goodput of 252 and 233 to 166 and 137, over 20 steps on two seeds. That includes
[the audits of whole shares](one-forged-block.md). In stages of over 14 workers, an attempt with a dispute also waits for a quorum on its operands.

For the `7b` preset, `stagewise init` estimates that a verifier sends 25.8 GB in a step, against 8.3.

## What remains

Any set of auditors that is no quorum with the claimant can be all hostile. A quorum for every claim makes each worker repeat a third of
the stage's microbatches, so no stage would be faster than three of its machines, however many it has.

An auditor sees the hand-offs, so it can confirm them without computing, and a `float32` upload too. That gains attackers nothing, because the claimant
could send it the same values: the figures count every hostile worker as an ally. With another codec, such an auditor is outvoted in its first audit of a share.

## Tests

`test_forgery_is_not_committed_if_the_draw_selects_only_colluders`, `test_operand_that_only_colluders_confirm_penalizes_no_other_stage` and
`test_auditor_count_rises_as_honest_workers_leave_the_draw`. `test_forgery_is_not_committed_if_its_four_auditors_collude` is expected to fail.

## The default is now ten

The residual risk was within the stated assumption, so the default is now [a full quorum](one-honest-voter.md), and that test passes.
