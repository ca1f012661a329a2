# `init --from-run` held out trained text

Found by an independent model tester of the operator's tools.

**Symptom.** With another `model.sequence_length`, `evaluate` gave 4.95 on random text, where the loss on unseen text was 7.42.

**Cause.** Text holds out ranges of one sample's length, so another length selected other ranges. A larger `validation_fraction` was accepted too.

**Fix.** `init --from-run` stores the earlier length as `data.split_length`, unless all data is new. It then applies the checks of a data revision to the held-out part.
Ranges of a fixed length were rejected: they would be too long for small corpora, or shorter than a sample.

**Cost.** If samples become longer, a held-out one joins several ranges, which raises its loss, and a training sample skips the ranges within it.

**Tests.** `test_run_with_another_sequence_length_holds_out_no_trained_text` and `test_run_from_trained_weights_cannot_hold_out_more`.

**The first fix covered only the first `init`**, as an independent model tester showed. The length is stored even if it is unchanged, and `trained-data.json` keeps the earlier run's data.
The check also compared passages of different lengths, and had nothing to compare for a run of 0.4.0. It uses the earlier run's length and, if necessary, its files.
The next tester moved those files, and derived a third run from the second. `init` also looks at the new paths, and keeps the data of all earlier runs.

**Two more gaps**, found by an independent model tester. If the files of a 0.4.0 run had changed, `init` skipped the check, and 95% of the held-out part was trained text.
It refuses to hold out such files, even if their new end is harmless (`test_changed_data_of_a_released_run_is_not_held_out`). Files that have both moved and changed [cannot be recognized](upgrade-held-out-trained-text.md).
A coordinator's bundle lacked `trained-data.json`, and has it now (`test_coordinator_bundle_has_the_data_of_earlier_runs`).
A backup has it too (`test_backup_and_restore_keep_the_data_of_earlier_runs`).

**Three routes around that file**, found by an independent model tester of the tools, each held out 95% trained text. A verifier's bundle lacked it (`test_verifier_bundle_has_the_data_of_earlier_runs`).
`local` did not read it in a restored copy (`test_local_revision_is_checked_against_the_data_of_earlier_runs`). The documented replacement of a lost run directory did not copy it.
