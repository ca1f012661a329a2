# A busy verifier dropped its relays

A model tester ran 128 workers a stage. Twice, without a fault, a verifier disconnected its relays, which refused the open attempts. The second time no step committed for 134 s.

**Cause.** After about 5 s without a finished ledger request, the verifier assumed that it might have been replaced, and disconnected the relays so that they would look for the owner.
A saturated downlink or event loop delays those requests too, while the leader's polls succeed and the stage stays.

**Fix.** The verifier sends `CheckOwner`. A relay then asks the other verifiers while it serves, as it does during a silence, and leaves only for another owner.
That cannot show a successor with the same name. So the verifier still disconnects them after 8 × `failover_seconds` in which it got no poll either.

**Rejected.** The mirror could count an unfinished append as contact. That would not help a heartbeat that waits in a saturated link, and a hung disk would hide the verifier's replacement from its workers for 30 s.

**Cost.** A successor with the same name gets the relays of a running predecessor after about 18 s instead of 5 s.

| Real processes, 2 × 12 workers and 8 relays; the coordinator is frozen for 7 s | Outages | Refused attempts | Commits until all relays are usable |
|---|--:|--:|---|
| Before | 4 | 12 | 0, 1, 1, 0 |
| After | 2 | 0 | 0, 1 |

The run with 128 workers a stage was not repeated.

**Tests.** `misses_the_ledger_heartbeats`, `has_not_learned_of_its_replacement` and `outage_of_the_leader`, in the simulator.
