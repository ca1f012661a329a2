# A restore forgot the key of an evicted newcomer

Found by an independent model tester of the tools.

**Symptom.** A worker that joined after the backup and was evicted could enrol again with its key and an unused invitation.

**Cause.** A [carried-over ban](restore-forgets-evictions.md) named only the invitation.

**Fix.** It also names the key. `restore` and `resume` revoke that key, and its worker exits as an evicted one.

**Cost.** 32 bytes in the ledger's state for each such key.

**Test.** `test_key_of_an_evicted_newcomer_stays_banned`.
