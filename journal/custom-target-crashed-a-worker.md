# The key `target` crashed the worker of a custom adversary

Found by an independent model tester of the verification.

**Symptom.** With `--attack module:Class,target=...`, the worker crashed at each start, and the run never began.

**Cause.** Only the launcher moved `target` out of the constructor's arguments. The worker parsed the specification's text again.

**Fix.** `AttackingExecutor` calls the same `resolve_target`. It costs nothing.

**Test.** `test_target_of_a_custom_class_survives_the_text_of_its_specification`.
