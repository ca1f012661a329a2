# `local` overwrote a prepared run file

Found by an independent model tester of the operator's tools.

**Symptom.** A new run directory had a `run.toml` with its own data. The run trained on the default corpus, and the file's values were gone.

**Cause.** The launcher read the file only beside a ledger.

**Fix.** The file is the base of the new run, as for `init`. It has no cost.

**Test.** `test_local_uses_a_prepared_run_file`.

**The first fix was incomplete.** An independent model tester interrupted the first launch, after which the directory had credentials. And a checkpoint
that `--set` added did not get its lower default learning rate, which only `init` applied. `load_config` applies it.
That also lowered the rate of `init --from-run`, as the next tester showed, which therefore names its rate.
