# A second data revision forgot what only the ledger knew

Found by an independent model tester of the operator's tools, on real processes. [An earlier fix](revision-without-verifiers-forgot-trained-data.md) had caused it.

**Symptom.** An upgraded deployment started once, and then changed its corpus. With stopped nodes, `init` accepted a second revision that held out the first corpus, and the coordinator exited.
After a restore of a 0.4.0 backup, the ledger had lost that history too, so `evaluate` reported trained text as held out.

**Cause.** `data-version.json` takes its history only from its own previous content. A directory of 0.4.0 has none.
The withdrawal of a pending revision lost the history in the same way, in any run.

**Fix.** When `init` checks a change of revision against the ledger, and that file is not of the ledger's revision, it adds the ledger's data and history to `trained-data.json`.
Every later `init` checks that file, with or without a ledger.

The recorded data itself is exempt from this check. The ledger accepted it against another sample of passages, so data near the limit could otherwise fail a plain `init`.

**Rejected.** Merging the history into `data-version.json` would not cover the restore, because a ledger that answers takes precedence over that file.

**Cost.** One more entry in `trained-data.json` in these cases.

**Tests.** `test_init_keeps_the_history_that_only_the_ledger_has` and `test_accepted_data_is_not_checked_against_its_own_history`.
