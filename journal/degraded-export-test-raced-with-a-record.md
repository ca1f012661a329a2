# The test of a degraded export raced with a record

The fixture of `tests/deployment/test_committed_model.py` failed in one of six runs on busy cores: `export` said that the last committed step was unknown.

**Cause, by reading.** It killed the coordinator and one of three verifiers while steps were committing. If the last record has reached only one of the other two, the two dead nodes may have confirmed it, so the refusal is right.

**Fix.** The fixture pauses the run first. It still exports without those nodes and without `--allow-outdated`, and checks the same hashes. It no longer has a record in flight at the kill.
