# One unreadable backup hid the evictions in all later ones

Found by a model tester, from a public report about another tool and archived S3 objects.

**Symptom.** With an old backup in an archive class, `restore` carried over 0 of 1 evictions, and warned only of the old backup.

**Cause.** One error ended the loop over the neighbours. Reading the code showed more of the kind: a local neighbour with a damaged manifest,
and any directory that could not be listed, were skipped without a word, and every other unreadable source gave only a warning.

**Fix.** Each source is read by itself, and any that cannot be read stops the restore before it writes a ledger. `--allow-outdated` then uses what can be read.
An unreadable manifest that was written before the backup's own time cannot have later bans, and is skipped, so a lifecycle rule needs no option. That compares the store's clock with the operator's.

**Cost.** A restore beside a damaged ledger, with etcd down, or with a key that cannot list the parent needs the option.

**Tests.** `test_only_a_later_archived_backup_stops_a_restore`, `test_unreadable_later_backup_stops_the_restore` and `test_directory_that_cannot_be_listed_stops_the_restore`.
