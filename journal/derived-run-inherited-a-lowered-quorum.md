# A derived run inherited a lowered quorum

Found by an independent model tester of the operator's tools.

**Symptom.** A local run with one worker a stage was launched with four, and interrupted while it loaded. `init --from-run` then wrote `min_live_workers = 1`, and that deployment committed 20 steps without audits.

**Cause.** The launch forgot that the value was [derived](local-lowers-the-quorum.md) before the ledger had its own settings.

**Fix.** `launcher/settings.json` also keeps the revision and the derived value that the ledger had at the launch. There is no cost.

**Test.** `tests/deployment/test_lowered_quorum.py`.
