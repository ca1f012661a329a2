# `local` overwrote a prepared run file

Found by an independent model tester of the operator's tools.

**Symptom.** A new run directory had a `run.toml` with its own data. The run trained on the default corpus, and the file's values were gone.

**Cause.** The launcher read the file only beside a ledger.

**Fix.** A file in a directory without credentials is the base of the new run, as for `init`. It has no cost.

**Test.** `test_local_uses_a_prepared_run_file`.
