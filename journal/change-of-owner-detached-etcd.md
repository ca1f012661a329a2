# `chown -R` detached a local run from etcd

An untried lead of release 0.6.0, which a model tester reproduced.

**Symptom.** A local run with etcd committed 60 steps. After `chown -R`, `nodes/` was replaced with its copy from step 5. The next launch trained from step 5 and exited with 0.

**Cause.** The directory was [identified](copy-of-a-local-run-controlled-the-original.md) by its path and by the ctime of a symbolic link, so it counted as a copy and got new keys. A rename had the same effect.
So had a kill between the replacement of the link and that of `launch-path`, in any launch.

**Fix.** The identity has the link's birth time, which only `statx` reports, and the device. The same inode on the same device is the same directory at any path.
A launch creates a link with a new name, stores the identity, and then deletes the earlier link.

| Rejected | Why |
|---|---|
| The link's inode number and mtime | After `rm -r run; cp -a saved run`, both can be equal. |
| The last ledger position, stored beside `nodes/` | A killed launcher stores none. |
| No path, and no device | A snapshot of the file system has the same inodes and times. |

**Limit.** Without birth times the ctime still applies. A move to another file system is a copy. **Cost.** One system call for each read of the ID.

**An etcd name that does not resolve** made etcd no witness, also if that member was only stopped, as in a container. A coordinator now keeps each name's last addresses.
A name that has never resolved still disqualifies etcd: its member may be on a verifier's machine, so using the others' addresses could turn a stall into a loss.

**Tests.** The first three in `tests/deployment/test_copied_local_runs.py`, and `stops_resolving` in `test_location.py`.
