# `local` forked a deployment

Found by a model tester of the operator's tools.

**Symptom.** With the verifiers' `nodes/` copied into `my-run`, `stagewise local --run-dir my-run` trained a fork and replaced the addresses in `run.toml`. The fork's receipt then stopped the real run.

**Cause.** `read_existing_config` tested for `bundles/` only in a directory without a ledger.

**Fix.** It first refuses the directory of `init`, and a node's bundle. No cost.

**Test.** `test_local_refuses_the_directories_of_a_deployment` in `tests/deployment/test_operator_copies.py`.
