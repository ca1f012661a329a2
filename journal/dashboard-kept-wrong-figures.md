# The dashboard kept a replaced leader's status, and mislabelled its charts

Model testers saw these in Chromium at release 0.6.0. The tests are in `tests/dashboard/`, and drive the page in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A leader that was frozen for 35 s showed 0 workers and red stages for good, and logged a false `stall` | The page kept any reply of a leader, also one without a lease, which has no reports | Such a reply shows only as a notice, unless it is the last before the exit. The event log takes a stall without a lease only from the second poll |
| "Standby" while two of three verifiers were frozen and nothing could commit | Any coordinator that did not lead was a standby | `unknown`, unless it knows a leader |
| 1.6427 as the loss of a step whose loss was 1.8671 | The chart discarded the number of steps in a point | The line names the range. Steps after the last whole range, as after a rollback, follow singly |
| The goodput tile said 63, and the chart 129 | Windows of 20 steps and of 4 | Both use 20, since the last resumption |
| After a local run's end, 7 workers stayed online, and a click on one gave a connection error | The last reply was shown as live, and each link loaded the page again | They are offline, and the links change only the view |
| "GPU [hidden] driver, [hidden] on [hidden]" | Any slash or inner dot hid a word of an eviction's reason | Dates, fractions, units, "and/or" and "e.g." stay. `runs/log` and `pc.example.com` are still hidden |

A pattern cannot tell `runs/log` from "either/or", so the latter is still hidden, which is the safe error. None of this costs a step anything.
