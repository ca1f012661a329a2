# A new key outdated every run file's history

`training.settings_history` holds hashes of all shared settings. Adding `optimizer.decay_start_step` and `decay_shape` changed the
hash of the ledger's settings, so after an upgrade, `configure` would have called a current run file older than the run.

Omitting new keys from the hash while they have their default handles additions, but not removals. Instead, each item ends with a
hash of the key names, and a run file's other items are ignored. Until the next `init`, the revision alone then orders the file and the ledger, as
in release 0.4.0. So a change that 0.5.0 ignored for its outdated base is no longer recognized as such: remove it before the upgrade.

Test: `test_configure_accepts_the_history_of_an_earlier_release_and_shows_the_rate`.
