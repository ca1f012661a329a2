# A hung peer stopped repairs, snapshots and loads

Independent model testers of storage and recovery hung one verifier's disk, or stopped its process. The owner then
never wrote a snapshot or filled the new backup, `status` showed nothing, and the next disk loss destroyed the retained steps. A load
from the hung disk never ended.

**Cause.** Keepalives held the connections open, and no transfer had a timeout. Repairs and snapshots shared one loop,
which a new placement did not interrupt.

**Fix.** A transfer has no bound on its duration, so the timeouts measure progress.

- A chunk request fails after 30 s without data on its connection, and the next source is tried. Only as many bytes count as can be
  ahead of it, so other transfers cannot hide a hung read. A timeout for whole chunks was written first, but would fail slow links.
- The sender of a long request polls the receiver's count of chunks, and gives up after 90 s without a change.
- Repairs and snapshots are separate tasks, and a new placement cancels their transfers.
- Each verifier lists its disk every second and reports the live blobs that it lacks. `status` warns of each incomplete copy, and
  names a step whose file neither holder has.

**Tests.** `test_source_that_hangs_during_a_download_is_replaced`, `test_hung_backup_times_out_and_a_slow_one_does_not` and
`tests/deployment/test_second_copies.py`.

**Cost.** Each verifier lists its disk every second, and a long transfer is polled. A source that is silent for 30 s is abandoned, even if it would have answered. It was not measured.
