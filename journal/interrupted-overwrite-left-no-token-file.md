# An interrupted `prepare-data --overwrite` left no token file

A model tester suspected it from the code. A SIGTERM or SIGINT at the moment when the old `.bin` vanished left no `.bin` in 6 of 6 runs.

**Cause.** The old file is deleted before three renames, and the signal's clean-up deleted the staged one.

**Fix.** The move is idempotent, and a `finally` block completes it. All 6 runs then left the three files. Blocking the signals would not suffice, because a tokenizer's thread can receive them.
After SIGKILL or a power loss in that interval, the new `.bin` is still in the `.prepare-*` directory.

**Test.** `signal_during_an_overwrite` in `tests/data/test_preparation.py`.
