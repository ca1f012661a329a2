# After a revision in `run.toml`, the next one demanded running verifiers

Found by an independent model tester of the upgrade's fixes. [An earlier fix](revision-without-verifiers-forgot-trained-data.md) had caused it.

**Symptom.** The operator of an upgraded run raised `data.revision` in `run.toml`, and ran `init`. The next revision, with stopped nodes, was refused with "Start the verifiers". After `--set data.revision=1` it was accepted.

**Cause.** `init` creates `data-version.json` of a started run only for a new revision. It took the previous revision from `run.toml`, which already had the edit.

**Fix.** It reads the previous revision from the first coordinator's bundle, as the check of the revision does, before it writes the bundles.

**Cost.** None. A directory without bundles has no record of the previous revision, so its next revision needs the verifiers.

**Test.** `test_second_revision_after_an_upgrade_needs_no_verifiers`.
