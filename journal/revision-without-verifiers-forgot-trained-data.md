# A revision without verifiers forgot the trained data

Found by an independent model tester of the upgrade's fixes, on real processes.

**Symptom.** With stopped nodes, a plain `init` and then revision 1 replaced the corpus. Revision 2 returned to it with a larger `validation_fraction`, and `evaluate` reported trained text as held out.

**Cause.** The plain `init` wrote `data-version.json`, against which revision 1 was checked. That path did not write `trained-data.json`, and the ledger never learns the replaced passages.

**First fix, replaced.** Such a revision stored the replaced data as trained. But without verifiers, `init` cannot know that the files of the plain `init` are those on which the run has trained,
so a token file that was rewritten before it still passed.

**Fix.** A plain `init` of a started run does not create `data-version.json`. So the first revision needs the ledger, as the upgrade steps say.

**Cost.** That revision needs running verifiers. So does the first one after the operator's directory has lost that file.

**Tests.** `test_plain_init_does_not_replace_the_ledger_for_a_first_revision` and `test_tokens_rewritten_before_a_plain_init_are_not_held_out`.
