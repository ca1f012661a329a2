# Settings from `init` skip the capacity check (open)

Found by a model that examined the capacity checks.

**Symptom.** A repeated `init` applied 5,000 checkpoints to verifiers with 200 MB of disk space.

**Cause.** A new leader records its run file's settings before it knows the verifiers' capacities.

**Fix.** A draft let the leader wait for the capacities, and keep the ledger's settings if the new ones did not fit. It was not verified, and is not merged.

**Test.** `test_leader_keeps_its_settings_if_those_of_init_exceed_a_disk` is expected to fail.
