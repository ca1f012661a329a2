# Completing a lost worker's share

In virtual time, with 3 stages of 16 workers and 96 microbatches, three link seeds took 12.7, 9.6 and 7.9 s a step before this change.

| Disturbance | Step, s |
|---|--:|
| One restart in each step | 13.6, 11.9, 10.3 |
| A tenth withholds its uploads' bytes, with the backoff fixed at 4 | 14.8, 10.3, 9.4 |
| The same for backward results | 13.0, 9.8, 9.3 |
| Pauses of 6 s, once in 100 steps for each worker | 13.1, 12.7, 8.7 |

Most of the loss was after the flow: up to three peers each sent a further upload, with new audits. Racing a late hand-off against its duplicate
would shorten only the flow, so it was not built. Instead, auditors keep their latest uploads, and unclaimed work joins the uploads that start anyway.
One auditor sends all bytes. Parts from several would be faster, but a wrong digest could then blame nobody.

Tests show that the further uploads are gone. **The gain in time is unmeasured.**
