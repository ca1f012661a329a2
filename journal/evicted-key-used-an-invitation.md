# An evicted key used up a new invitation

A known issue of the change that made an enrolled key use up each invitation that it presents.

**Symptom.** A volunteer who got a new invitation after an eviction, and kept the state directory, was refused again and lost that invitation too.

**Cause.** The verifier redeemed the invitation before it looked at the eviction.

**Fix.** Neither the verifier nor the leader binds an invitation to an evicted key. There is no cost.

**Test.** `test_invitations_are_listed_and_revoked_and_an_eviction_is_explained`.
