# The checks of blobs missed damage and losses

An independent model tester of recovery changed a bit on the device. The periodic check and `audit` passed, and one later
disk loss destroyed the stage. Another deleted a retained step's snapshot, and `audit` passed on every bundle.

**Cause.** The checks read the page cache. On a bundle, `audit` required only the current snapshot and updates.

**Fix.** Every check first drops the file from the cache with `posix_fadvise`, on Linux. `audit` requires every live blob of
each stage that the placement gives to the verifier, so it also fails while a new backup is being filled.

**Tests.** `test_scrub_finds_damage_that_the_page_cache_hides` and `tests/deployment/test_second_copies.py`.

**Cost.** Each periodic check reads every blob from the device.
