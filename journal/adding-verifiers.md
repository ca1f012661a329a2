# Adding verifiers

The ledger's quorum was a majority of the run file's verifiers, so their number was fixed.

| Option | Result |
|---|---|
| Standbys that do not vote | Not built. A run of two verifiers and a standby would still stall when one fails. |
| A record that the old majority confirms | Not built. From 3 to 4, a record on two of the old three is missed by a new quorum in which one of those lost its disk. |
| The `Epoch` names the verifiers, and both majorities confirm it | Chosen. |

An epoch has one membership, so the leader's health monitor and placement need no updates. The cost is
one election and the open attempts. A candidate needs the quorum of its last confirmed `Epoch` and of
each later one in its log, and checks again after it has copied the best log. A verifier is proposed
only after it has answered, because a silent member counts as a failed one.
