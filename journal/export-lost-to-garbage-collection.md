# The export of a running run failed

An independent model tester of the operator's tools exported a healthy run of 16 stages, and got "no intact copy". Another
found that verifiers with the memory that `init` names refuse `export --step N`.

**Cause.** The export held no lease, so a new snapshot made its files garbage while it waited for its turn. A
verifier's refusal had no alternative. The exported weights expired by attempts, so repeated exports filled the disks.

**Fix.** The command leases the step's blobs and the exported weights, and releases them when it ends. Nothing else keeps
the exported weights. If neither holder can rebuild or store them, the command downloads the snapshot and the updates, and
rebuilds the stage itself. That download is up to 20 times larger.

**Tests.** `tests/deployment/test_slow_export.py`.

**Cost.** During an export, the verifiers keep one more step's files.
