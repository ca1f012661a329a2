# Commands on a copy of a local run acted on the original

Found by an independent model tester of operations, for a restored directory. `cp -r` had the same flaw.

The copy has the original's addresses and credentials, so `export` on it wrote the original's weights, and `rollback` deleted
the original's steps.

A command on the directory of a local run dials only while a node holds its lock in that directory's `nodes/`. Probing the
launcher's own lock was rejected, because a probe at the wrong moment would make a starting launcher fail. A node retries its
lock for 3 s instead.

An independent model tester of the tools then showed that a plain copy still wrote to the original's etcd keys, from which the original adopted the
copy's rollback. A launch stores the directory's path, and draws a copy ID if that has changed. The first fix derived the ID from the path, so a run that was
moved to a deleted copy's path adopted that copy's rollback. A moved run therefore refills etcd under
new keys, and starts a new run in Weights & Biases. A saved copy that replaced its original adopted etcd's later ledger and deleted its own weights, so the
launch stores the directory's inode too. A copy with the same path and inode number, or one made before the first launch of 0.5.0, is not recognized.
Deriving every local run's keys from its path was rejected, because the keys are documented.

Test: `test_commands_on_a_copy_of_a_local_run_do_not_reach_the_original`.
