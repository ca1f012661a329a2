# `local` lowered the quorum for good

Found by an independent model tester of the operator's tools.

**Symptom.** A trial with one worker a stage was resumed with four. With three suspended, the fourth committed 207 steps without audits.

**Cause.** The launcher wrote its derived `verification.min_live_workers` into the run file, where it looked like the operator's choice.

**Fix.** `launcher/settings.json` keeps both values. Each launch, and `init --from-run`, starts from the operator's. A launch lowers it only if its
workers would otherwise hold no honest quorum, and prints that. A run of 0.4.0 with one worker and the value 1 is taken as derived.

Deriving the value from the previous launch's worker count fails at the second small launch, because the absent workers are still members. The file
keeps the largest count. There is no cost.

**Test.** `test_repeated_local_keeps_a_configure_and_restores_the_quorum` in `tests/deployment/test_outdated_settings.py`.
