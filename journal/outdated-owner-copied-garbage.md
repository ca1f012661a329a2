# An owner with an outdated ledger made its backup download garbage

Suspected by an independent model tester of storage.

**Cause.** A verifier with a full disk cannot learn that it has lost its stage. Every 5 s it had its backup download the old blobs, which the backup then deleted.

**Fix.** A receiver with a later ledger refuses to download a blob that is garbage by that ledger.

**Test.** `test_backup_downloads_no_garbage_for_an_owner_with_an_outdated_ledger`.

**Cost.** The receiver compares each requested blob with its ledger. It was not measured.
