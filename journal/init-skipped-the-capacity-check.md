# Settings from a run file skipped the capacity check

Found by an independent model tester.

**Symptom.** A repeated `init` and a restart applied `storage.checkpoint_count = 5000` on disks of 200 MB, which `configure` refuses.

**Cause.** A new leader recorded its file's settings before any verifier had reported its capacity.

**Fix.** If a stage's footprint grows, the leader first waits for those reports, and applies the check of `configure`. After a shortage it keeps the ledger's settings,
`status` gives the cause, and `local` exits with it. A check in `init` was rejected, because the nodes may be stopped.

**Cost.** Such a leader waits for up to 10 s. As with `configure`, a verifier that has not reported to this leader is not checked.

**Tests.** `tests/deployment/test_settings_capacity.py`.
