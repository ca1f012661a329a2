# A read error in a pinned step blocked a restore

**Found by** a model tester, on separate processes.

**Symptom.** With EIO in a blob that only a pinned step needs, `restore --allow-outdated` failed with "Input/output error", and named no file.

**Cause.** `transfer_blobs` took only a missing file or wrong bytes for [a damaged blob](damaged-pin-blocked-a-restore.md).

**Fix.** After EIO it reads the source again. If that fails too, it prints the path and treats the copy as damaged, so it tries the next source. `backup` and `init --keep-workers` use the same function.
The tester's script now restores the last step.

Catching every `OSError` in `restore` would have unpinned intact steps when the destination is full or faulty. Those errors, and missing permissions, still end the command.

**Cost.** One more read of the file after EIO.

**Test.** The end of `test_stopped_local_run_is_pinned_and_a_lost_pin_blocks_no_backup`.
