# A verifier in a crash loop could end every step

A model tester suspected it from the code. An attempt takes about a minute at full shape, so one interruption a minute stops the run. There were three ways.

| The verifier | Cause | Fix |
|---|---|---|
| Restarts within `failover_seconds` | It kept its stage for ever, beside an idle standby. | From the third interruption in a row, its stages move at once. |
| Restarts later, and the run has no standby | Its stage returned after 6 s each time. | The second return waits for 6 step times, and each further one twice as long, up to 100. |
| Reboots, or gets a new network namespace | Each new location began an epoch, even of a standby. | If an epoch has recently recorded its move, the leader treats it as unreachable while attempts are open and the ledger can lose another machine, for up to 10 minutes. |

Ten commits as a holder clear the count. What most verifiers share does not count, because that is a fault of the leader's link.

**Cost.** A verifier that reboots twice can return up to 10 minutes later. The leader keeps each verifier's last move across epochs, because two that rebooted in turn began an epoch each time.
With three verifiers they still do, because the ledger needs one of them.

**A review** found no way to lose a record, because an ignored reply counts toward no confirmation or lease. It found a blocked election: the ignored verifier counts as failed, although it may have recovered.
If the machine of the leader and of another of three verifiers fails in those 10 minutes, no standby leads until that verifier starts. Without the postponement, a standby leads.
We first kept that as an expected failure, which was [the wrong choice](postponed-reboot-stalled-the-ledger.md).

**Tests.** `keeps_restarting_within_the_timeout`, `keeps_rebooting`, `reboot_in_turn` and `return_later_after_each_failure`, all in virtual time.

**A related lead, by reading only.** A replaced owner that wakes up gets no hand-off of a live attempt. An attempt opens only after every owner has reported the last `Assignment`, and its senders wait for that record too.
An old process under the same name lacks the new epoch and refuses probes, so its neighbours drop their connections (`lasting_refusal_of_probes`).
