# One rerouted hand-off cost 760 audits

A run with 128 workers a stage showed it. Some stages made up to 34,199 audit requests in an attempt, where 10,240 were expected, and a step took 27.6 s.

## Cause

A task that a peer has repeated can still get a late reply. The digests on the repetition must then suffice for a strike, so a majority of the stage audits it.
That count applied to the peer's whole share and its upload. It mattered little while only late workers' tasks were repeated, and while a majority was 14.
Since single hand-offs move off slowed links, each one made 58 workers audit another share of 16 microbatches. The load then made more links look slow.

Over 144 attempts of single stages, the extra audits and the repeated hand-offs had a correlation of 0.95. The slope was 763 audits for each, and 48 × 16 is 768.
My first guesses were outlier flags and a shortage of candidates. The counts of forward passes ruled them out.

## Fix

Only the results of the repeated microbatch get a majority, which by calculation costs 48 audits. A late reply is compared with those alone.
`test_only_the_repeated_microbatch_of_a_share_is_audited_by_a_majority` shows it. The run with 128 workers a stage was not repeated for this entry.
