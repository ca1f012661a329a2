# The first leader recorded an incomplete copy of the data

Found by an independent model tester of the operator's tools.

**Symptom.** A coordinator with 1 of 4 token files trained on that one, and refused the complete data at its next start.

**Cause.** `init` checked the data and discarded the result, so the first leader defined the fingerprint.

**Fix.** Each coordinator's bundle has the token count that `init` found. It applies until the node's ledger has that revision, and only to the same
`[data]`. A key in the run file was rejected, because a manual edit of `[data]` would leave it wrong. This also catches a nanoGPT file that the copy truncated.

**Cost.** For a later revision, the file must be copied together with `run.toml`, or nothing is compared.

**Test.** `tests/deployment/test_expected_data.py`.
