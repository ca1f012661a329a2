# The first start after an upgrade could hold out trained text

Suspected by an independent model tester, and reproduced on the stored run of 0.4.0.

**Symptom.** `local` and `init` accepted a data revision that raised `validation_fraction` from 0.02 to 0.5 over the same files.
`init --from-run` accepted that too if one of the earlier run's sources had been deleted.

**Cause.** The ledger of 0.4.0 has one hash of the data, so the checks of a revision had nothing to compare.

**Fix.** They compare with the sources of the previous settings that are still readable. If a local run's file was edited, `origin.json` has those settings.

An independent model tester of the tools then moved the corpus and added a source. The earlier sources are therefore also searched among the new paths, by their token counts and the ledger's hash
(`test_moved_data_of_a_released_run_is_found_beside_a_new_source`). The search is bounded, and can miss a reordering of many sources.

The replaced data goes into `trained-data.json`, because the ledger never learns its passages (`test_second_revision_after_an_upgrade_is_checked_against_the_released_data`).

The next tester found three gaps, in which the earlier data cannot be identified. Each is refused:

| Case | Remedy | Test |
|---|---|---|
| `init` reaches no verifier. | Start them. | `test_revision_of_a_released_deployment_needs_its_ledger` |
| A token file was rewritten in place, and so was compared with itself. | Give new text another path. | `test_first_revision_after_an_upgrade_does_not_hold_out_a_rewritten_file` |
| A local run's file was edited, and `origin.json` has another revision than the ledger. | Use `--set`. | `test_edited_revision_of_a_released_run_is_not_compared_with_another_revision` |

**Cost.** Such a command reads the earlier files, and the new ones, up to three more times. The refusals also meet harmless revisions, until the run has started once with its data.

**Limits.** A run file that is edited on the coordinator's machine, without `init`, is not checked in this one start.

**Open.** Files that have both moved and changed look like new data, because the one hash matches neither. Refusing all new data after the old files are gone would refuse correct runs.
`test_moved_and_changed_data_of_a_released_run_is_not_held_out` is expected to fail.
Text that was rewritten in place has [its own fix](upgrade-took-rewrites-for-reader-fixes.md).

**Tests.** `test_first_start_after_an_upgrade_cannot_hold_out_more`, `test_init_after_an_upgrade_cannot_hold_out_more` and `test_remaining_source_of_a_released_run_cannot_hold_out_more`.
