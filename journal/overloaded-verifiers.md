# Overloaded verifiers were replaced in a cascade

`home` with 2,048 workers and 204 attackers [committed nothing](relays.md#2048-workers). Its coordinator's log shows that 8 of 16 verifiers
were silent together in the fourth attempt. Their stages moved to the other 8, of which four then fell silent. Three faults combined.

## 1. Audits blocked the event loop

The harness ran 2 stages of 128 workers with 1,024 microbatches, 8 relays and 26 attackers, at the `micro` shape. We timed the callbacks of one verifier,
without its threads' work. The *lag* is the longest backlog that they would build on one core, if virtual time were real.

| First attempt, one run each | Processor time, s | Of that, audits | Votes | Draws | Lag, s |
|---|--:|--:|--:|--:|--:|
| Before | 10.1 | 5.9 | 3.1 | 1.6 | 4.2 |
| After | 5.7 | 2.1 | 0.4 | 0.9 | 0.8 |

Both runs made the same 1,742 requests for reviews, and took the same virtual time.

- **Votes.** Each contradicting review woke its audit, which counted the vote of all 17 claims of the share and then kept only the first disputed one.
  With a quorum of 43, that is 43 × 17 votes of up to 43 digests for each forger: the square of the worker count, times the share, times the attackers.
  Now only the disputed claim's vote is counted, and a worker without strikes costs one lookup.
- **Draws.** Each predicted every queued request of every worker. Equal requests are now predicted once.
- **One seal starts an audit for each worker**, and all of them drew in one iteration of the loop: 0.8 s without a look at the sockets, even after both changes.
  `TimeSlicer` ends an iteration's audits after 50 ms. Virtual time stands still in an iteration, so the simulator's runs are unchanged, and the table omits this gain.

The draws still grow with the square of the worker count.

## 2. The leader took silence for failure

Its timeout grew with the median latency of *answered* polls, so it could not react to a sudden silence, nor to that of half of the verifiers.
A process that exits resets its connections, and a busy one does not. Machines also fail independently, and overload does not: all stages have the same work.
So a verifier with an open connection now gets `failover_seconds` once for each machine that has fallen silent in the last 15 such periods, up to 8 times.

| Fault, with the default of 2 s | Before | Now |
|---|--:|--:|
| A killed process, whatever else has happened | 2 s | 2 s |
| One machine loses power or its network | 2 s | 2 s |
| A second one within 30 s | 2 s | 4 s |
| Eight fall silent together | 2 s | 16 s |

These were not built:

- **A heartbeat from another thread** would also vouch for a loop that never returns, and the simulator has no threads.
- **The verifier reports its longest recent block.** The first block is then still a failover, and the compilation at a start would lengthen every timeout.
- **Count verifiers, not machines.** A machine with four verifiers would take 8 s to replace. The price is that verifiers on one machine have only the median's protection.

## 3. Relays left a busy verifier

A relay closed its session after 2 s of silence. That refused the open attempts, and the relay's backoff moved its load to the verifier.
It now asks the other verifiers whether the stage has moved, as a worker does, and otherwise waits 8 timeouts.
A block of over twice the timeout still refuses the open attempts, because the leader then dials anew.

`tests/simulator/test_overloaded_verifiers.py` and `tests/coordinator/test_health.py` have the cases of 2 and 3.

## The slow first attempts

Without attackers, the first four attempts of that run took 216 to 280 s. An attempt's Reduce includes the wait for earlier attempts, so one delay explains all four.

| Guess | Test | Result |
|---|---|---|
| The scheduler's first estimates, or the first downloads | The virtual benchmark with 2 stages of 128 workers and 4 relays each | No: the longest attempt took 60 s, and the mean 41 s. |
| Outliers on untrained weights ask a quorum | The harness at the shape of `home`, with 4 stages of 16 workers | No: 1 flag in five attempts. |

## Questions for several machines

Their processes need about 400 GB, and virtual time charges no processor, so one machine cannot answer the first. The second needs real losses of power, and TCP's backoff.

1. Do 2,048 workers with 204 attackers and four relays a stage commit under the default configuration, evict all attackers and no honest worker,
   and reach 3 times the goodput of 480? Do the slow first attempts recur? That needs 16 machines with 4 cores for the trusted nodes, and 20 with 8 for the workers.
2. Do the promises hold at 16 stages of 30 workers with 48 attackers, when a verifier and the leader are killed, and machines lose power, are partitioned and are destroyed?
   How many step times does each fault cost? That needs 18 machines with 2 cores, one for each verifier, and 5 with 8 for the workers.
