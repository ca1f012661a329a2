# A coordinator with an old or empty log never found the added verifiers

Found by an independent model tester of histories, on real processes.

**Symptom.** A run began on one machine, and gained verifiers on two more. The first returned with a disk from before that, and 131 reported
commits and an eviction were lost although the other two kept running. With empty directories, or after a restore on an added verifier, `status` said that no node had a ledger.

**Cause.** An addition changes no running node's run file, and verifiers contacted no coordinator. The old log's members were a quorum by themselves.

**Fix.** An added or moved verifier without a leader announces its members and position to the coordinators. An election copies the logs of announced verifiers,
and of further ones in its run file, and a leader steps down for an announced record that it lacks. A silent verifier with a new host counts as another machine.
Detection by the operator's commands alone was rejected, because the run would train on until one is run.

**What remains.** If the added verifiers are unreachable, the old disk is exactly a restart of the earlier run. It leads until one of them, or a worker with a receipt, connects.

**Cost.** Verifiers must reach the coordinators' port. A run on one machine elects no leader in its coordinator's first second.

**Tests.** `test_moved_verifier_blocks_the_old_disks_of_its_first_machine`, `test_old_or_empty_disks_from_before_an_addition_find_the_added_verifier` and `test_disk_from_a_single_machine_run_is_no_quorum_with_a_later_run_file`.
