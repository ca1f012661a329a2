# `init` on an older copy dropped an accepted verifier

Found by a model tester, on separate processes.

**Symptom.** One operator replaced verifier-1 with verifier-2, and another rotated the credentials on an older copy and ran `init`. A restore into its bundle left the run with one verifier.

**Cause.** `init` cut `members.json` to the length of the run file, to withdraw pending verifiers. Since [a rotation stores the ledger's members](rotation-omitted-an-added-verifier.md), that list can be the longer one.
The rest, `[verifier-0, removed]`, still counted as confirmed.

**Fix.** The list is cut only if the command shortens the provisioned run file, which it first checks against the ledger.
`init` also adopts the members of a longer confirmed list, so it completes the bundle of the added verifier.

**Cost.** A few more reads of small files. Not timed.

**Tests.** `test_init_keeps_a_verifier_that_another_copy_has_added` and `test_provisioning_an_outdated_run_file_keeps_the_confirmed_members` in `tests/deployment/test_accepted_members.py`.
