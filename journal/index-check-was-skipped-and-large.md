# The check of an index was skipped after an upgrade, and needed much memory

A model tester found both in [the check of damaged token files](damaged-token-file-was-trained-on.md).

| Symptom | Cause | Fix | Test in `tests/data/test_chat_samples.py` |
|---|---|---|---|
| `init` accepted a damaged index of 5 MB that release 0.6.0 had opened | The check is inside the cached function, whose key was unchanged | Another key, so each index is read once more | `release_0_6_0_has_cached` |
| `init` took 381 MB for 20 million documents | Temporary arrays for the whole index | Chunks. It takes 52 MB | `checked_in_little_memory` |
