# A step waited for a slow sender or auditor

The first two cases were known issues. The others showed in traces of `home` with changing links, whose steps took 26.2 s, against 15.1 s on quiet links.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a claimant had failed, a step waited until a much slower auditor had sent the upload | Nothing bounded that transfer | A peer repeats the upload if that takes under half as long | `test_withheld_upload_is_not_fetched_from_a_slow_auditor` |
| An audit waited behind a link sample of 100 s | Only a worker's oldest request had a deadline | Its audits go to peers, and it gets no failure | `test_audit_behind_a_slow_transfer_has_its_own_deadline` |
| One part of an upload took 346 s | Auditors took over only the parts that were not requested yet | Requested parts move too, if another sender takes under half as long | `test_requested_parts_move_from_an_uplink_that_has_become_slow` |
| An auditor with 8 Mbit/s sent a lost claimant's upload alone, for 60 s | The other nine sent their own uploads first, and released their copies meanwhile | The upload of a failed or slowed claimant goes first, and a worker releases last the copy that it is sending | `test_spare_part_precedes_only`, `test_auditor_releases_last` |
| An ordinary auditor had a backlog of 165 microbatches | Every drawn auditor had to answer | [Reviews move](balanced-audits.md) | `test_reviews_move_to_the_downlinks_that_answer_first` |

The first bound on a slow auditor included the time of a whole flow, for the repeated audit. That was too lax, as the fourth case showed: the audit runs beside the upload.

A moved request is cancelled, so its worker misses no deadline and gets no backoff. A worker that withholds audits then costs the time until the next check, and its growing wait keeps it out of the draw.
A moved part that was already requested is sent twice. On quiet links, the test that counts bytes still finds none.

With these changes except the fourth, and with those that move hand-offs, a step with changing links took 17.6 s on 16 machines. I did not measure the two groups apart.

## What remains

A stage of over 32 members, or one with fewer than ten auditors, still waits for each drawn auditor until its deadline. Replacing one would let colluders answer first.
