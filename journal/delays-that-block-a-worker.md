# Delays that block a worker's later replies

A worker answers in order, so a slow request of any kind delays everything behind it. Selection, the draw and the deadlines each counted only some kinds.
The first two cases were known issues, and model testers found the next two on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One worker of 20 delayed each part of its upload by 60 ms, and left 63% of the goodput | Its hand-offs took 122 ms behind those parts, and its peers' 22 ms. The selection did not read that slowness | The slowness of parts, claims and deltas counts in the selection, once for each open attempt | `delays_each_part`, `not_selected_while_it_delays` |
| Two attackers on a stage's fastest uplinks left 72% | Link samples and digests on the slowest uplinks ended each step, and slower contributors replaced those in backoff | An auditor beyond the quorum and the majority is omitted if its sample or its digests would lengthen the step. A worker in a long backoff counts like an absent one for `scheduling.participation` | `hostile_tenth_of_the_run_in_one_stage`, `during_its_link_sample` |
| A slow worker on probation stopped all commits for 61 s | Audits waited behind the parts of its payload test. Only the oldest part was compared with the timeout | All pending parts count, for the timeout, the draw and spare parts | `behind_a_slow_transfer[100]` |
| One worker of ten halved the goodput by acknowledging each delta late | The delay became its own slowness, which the draw did not read | It counts like a slow audit | `if_it_delays_each_delta` |

## What each change gains

Virtual time, one seed. Goodput of `hostile_tenth_of_the_run_in_one_stage`, whose 15 steps vary by about 5% with any change of the order of events:

| | Clean | Withheld uploads | Ratio |
|---|--:|--:|--:|
| Before | 79.4 | 57.5 | 72% |
| Link samples in the draw | 78.0 | 61.6 | 79% |
| And backoff counts like absence | | 64.0 | |
| Link samples and digests in the draw | 82.8 | 65.9 | 80% |
| All three | 82.8 | 69.6 | 84% |
| The same for long backoffs only, with other fixes of that day | 84.0 | 71.1 | 85% |

The attackers' absence left 62.3 before. No schedule restores the capacity that they own, so links that are still more unequal can cost over a fifth.

With delayed parts, a step took 0.125 s after the change of the selection and the link samples, against 0.128 s without the attack.

On real processes, one run each of the testers' scripts: the worker on probation left a longest interval of 2.5 s, and late deltas left 115% of the goodput without them, on busy cores.

**The test of delayed parts counted wrongly.** It timed 24 calls that each wait for a commit, and several steps can commit at once: one run had 31 steps, and its reference 27.
It now divides by the committed steps. By the counts of uploads, the old code leaves about 68% with that measure.

## Wrong guess

The delay seemed to matter for the upload's own time. Adding it once to the share left the attacker among the fastest. Its cost is in the hand-offs of the other open attempts.

## Other requests

In stages of 4 and 6 with one uplink of 8 kbit/s or one downlink of 100 kbit/s, and a draw that preferred the slowest uplink, a peer withheld `Forward`, `Backward`, `Upload`, `Audit` or `WeightsDelta`.
No step took over 0.4 s, which is the step plus one deadline.

## What remains

- A stage of 4 needs two of three peers for its majority, so the draw cannot omit one that delays its deltas. It is replaced only by its deadline.
  A delay that grew to 0.35 s left 67% of the goodput in virtual time, and a stage of 10 lost almost none. `deltas_in_a_stage_of_four` is expected to fail.
- Three fast workers among nine are no quorum, because they could be the hostile third. Each step then waits for slow ones, as it must.
- The omitted auditors are honest at times. A stage of under 20 then has fewer than 11 voters for those results, but never fewer than its quorum and its majority.
