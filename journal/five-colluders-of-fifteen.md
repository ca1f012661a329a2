# Five colluders among 15 workers committed a forgery

The case `15-5` of `test_forgery_is_not_committed_if_the_draw_selects_only_colluders` failed after a change of timing. On the earlier code it failed in 3 of 5 seeds.

**Cause.** Four auditors and the claimant are one fewer than that stage's quorum. This is the open [collusion of all auditors](colluding-auditors.md).

**Fix.** A claim gets a quorum of auditors if that needs only one more. Stages of up to 17 workers thus always have one.

**Cost.** Stages of 15 to 17 workers compute six times the unaudited work, in place of five.
