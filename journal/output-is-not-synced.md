# Commands reported success before their output was durable

Found by an independent model tester of recovery, with power losses on ext4 images.

**Symptom.** Seven seconds after `export`, a power loss left all its files damaged. `backup` and `restore` left empty lists of
invitations, and `prepare-data` no token file.

**Cause.** Each command staged its output in its own way, and `shutil.copytree` and safetensors sync nothing.

**Fix.** `files.rename_tree` syncs a staged tree, renames it and syncs the parent. Parents are created durably, also for a worker's
state directory.

The first version opened each file for writing to sync it, and a second tester found that a write-protected backup then did not restore.

**Cost.** The commands wait for the disk.

**Test.** `tests/deployment/test_durable_output.py` records every `fsync`, and requires one for each file and each directory entry.
