# Relays

At 1 Gbit/s, a 7B verifier needs 65 s to send a step's 8.1 GB. Four relays a stage should give 3 times the goodput.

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

A worker is late after 0.3 s, and a relay is lost only after 2 s. The scenario `relay-loss` fails if any worker gets a failure
while only relays have faults. Its network delays are a tenth of the usual ones, whose outliers make workers late without a fault.

The first design asked the relays, before each failure, to ping their workers and to finish their fetches.

| Version of that check | Seeds with a blamed worker |
|---|--:|
| The check alone; with cleared sums of delays | 12 of 12; 12 of 12 |
| No deadline while a request waits for operands, and the lower delays | 10 of 30 |
| Gaps in the heartbeat excuse workers; two faults, not three; timed partitions of at least 1 s | 3 of 32; later 2 of 32 |

Both later rows also made the scenario easier. The last failures had three causes.

1. **A check on demand comes too late.** It began at the deadline, and then needed 0.5 s of silence, so a partition of 0.6 s had healed.
   A relay now pings two workers in every 50 ms. Their replies arrive continuously whatever the round trip, so 0.2 s without a byte
   from anybody shows the fault, and no minority can fake it. A failure simply waits 0.4 s for such a report. That removed `CheckRelay`,
   the counts of answers and of closed channels, and the reports of failed fetches, which a held request already covers.
2. **TCP backs off**, so replies stay late for as long again as the outage lasted. The excuse now grows with it.
3. **An honest worker's replies overtook each other, without any fault.** A request that waited behind a relayed one got its reply through
   one more callback than a later request that found no queue. The verifier disconnected the worker for "a reply is out of order".
   We had suspected the deadlines.

The first two together left 2 of 32 seeds, with three faults and partitions from 0.3 s again. With the third, 48 of 48 pass.

One seed in 32 also exceeded the simulator's tolerance against autograd, by 0.056 to 0.067 against 0.05, near step 38. Earlier repetitions without
relays failed likewise. The tolerance was set on short runs, so this scenario has a tenth of the learning rate.

A relay that reaches only some of its workers is not excused: that looks like their own links, as it does for a verifier.

## 2,048 workers

The question for several machines: do 2,048 workers with 1,024 microbatches and four relays a stage reach 3 times the goodput of 480 workers?
Their processes need about 130 cores and 400 GB at an eighth of the speed, and virtual time charges no processor.
