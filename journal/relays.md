# Relays

At 1 Gbit/s, a 7B verifier needs 65 s to send a step's 8.1 GB. Four relays a stage should give 3 times the goodput.
**Relays are unfinished, and their goodput is not measured.** The node and the verifier's side exist, but no command starts a relay.
Commit 95e7939a has the commands, two simulator scenarios and the later fixes below.

## Bytes

Calculated for a middle stage with `int8` hand-offs, 16 uploads of one bit and four relays, in GB a step. The verifier sends
1.1 of operands, 4.4 for audits, 1.1 of hand-offs, 0.9 of deltas and 0.6 of stored state.

| Design | A relay sends | The verifier sends; receives | Bound of the gain |
|---|--:|--:|--:|
| No relay | | 8.1; 3.5 | 1 |
| Each worker connects to one relay | 2.65 | 0.7; 1.5 | 3.05 |
| **Each worker keeps its verifier, and also connects to every relay** | 1.65 | 1.5; 1.5 | 4.9 |

In the first design, each operand is copied to two other relays for its auditors, and a lost relay disconnects workers.
In the second, one relay holds a contributor's whole share, and sends it to the auditors itself.
Uploads still go to the verifier: a partial sum in bfloat16 has 810 MB, and the four uploads in it have 210 MB.

An end stage also sends its table to the relays. In `home` that is float32, so its verifier would send 2.6 GB, for a bound of 3.1.

## Mechanism

- A payload is its bytes or a `PayloadReference`. Without relays there are no references.
- A relay dials its stage's owner, so it needs no ledger record, and can join a running stage.
- `ExpectRequest` reserves a relayed request's position in the worker's order, and `SkipRequest` releases it.
- Relays decode and measure results. They return rows only for the baseline's few, since in `home` rows exceed the hand-off.
- If a link to a relay fails, the payload passes through the verifiers. A lost relay ends the attempts that use it.

## Blame

A worker is late after 0.3 s, and a relay is lost only after 2 s. So a failure counts only after the relays have answered a check.
The scenario `relay-loss` fails if any worker is blamed while only relays have faults.

| Version | Seeds with a blamed worker |
|---|--:|
| The check alone; with cleared sums of delays | 12 of 12; 12 of 12 |
| No deadline while a request waits for operands, and a tenth of the scenario's delays | 10 of 30 |
| Gaps in the heartbeat excuse workers; two faults, not three; timed partitions of at least 1 s | 3 of 32 |

Both later rows also made the scenario easier, so they do not give each fix's gain. The delays were lowered because their outliers
made workers late without a fault. Of the last three seeds, 0 has a partition of 0.44 s between a relay and its workers, which looks
like their own delay. Seed 20 blames a worker after a relay's power loss; we suspect a check that outlasts its attempt.
Seed 2 blames one before any fault, and is not diagnosed. All three are failures, not strikes.

The scenario `relays`, with the usual faults and attackers, passed 24 of 24 seeds at the second row's version.
Three long runs exceeded the simulator's tolerance against autograd. Two were repeated without relays, and failed likewise.

## Remaining

1. Fix those seeds, add both scenarios to the tests, and run relays as real processes. Then document and expose the commands.
2. Measure `home` at 1 Gbit/s, then 2,048 workers, and check that small runs are no slower.
3. Check the deadlines and uplink estimates of a worker whose connections share its link, and a relay that is slow but not silent.
4. Send deltas through relays, tables in bfloat16, and compute the checksum's hand-off side on the relay.
5. Rename `OpenRelay` and `coordinator/relay.py`, which are unrelated.
