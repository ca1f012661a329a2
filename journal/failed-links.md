# A failed link between two verifiers

## Problem

The coordinator judged a verifier only by its own polls. If two verifiers lost the link between them
and both still answered, the status named the stall after 3 s, but every attempt used the same link
again. One cable could stop the run. The simulator had the fault (`cut_one_route`), but required only
safety during it.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a failed link seen? | Verifiers probe each other twice a second, on connections of their own, and report the silence in their poll replies | From refusals. A refusal takes the 30 s idle timeout, and says nothing about recovery, so the stages would return on a timer and stall again. |
| Which links are probed? | Those that the placements use, and each failed one until it answers | All pairs: 240 connections with 16 verifiers, and a verifier would be excluded for a link that no stage needs. |
| What moves? | One end of the link is treated as a lost verifier | A search for placements that avoid the link. It keeps that verifier's capacity, but the new owner must also reach a holder of the state, so it is a path problem with a new recovery path. Exclusion reuses failover, fencing and repair unchanged. |
| Relay hand-offs through a third verifier? | No | It doubles that verifier's traffic, and adds routing to the hot path. |
| Which end? | The one with more failed links, then with fewer stages, then with the shorter healthy time | The reporter. Both ends report, and a verifier that is cut off from all others would push out both its neighbours. |

The trap is a verifier that simply dies: its neighbours report a silent link at about the time that
the coordinator notices, and again just after it returns. A link therefore counts only when both ends
have answered the coordinator for a whole timeout, without a gap of half of one.

Two verifiers are never excluded, since a stage needs two copies. With only two healthy verifiers, the
coordinator [relays their link](failed-link-without-a-substitute.md).

## Evidence

A new simulator episode cuts one link of a verifier, or its links to all other verifiers, in one or
both directions and in any phase, and requires three commits. With the exclusion disabled, it fails;
this is now a planted bug. In 200 seeds of three such episodes, the longest interval between commits
had a median of 3.6 simulated seconds and a maximum of 7.9. On real machines, a failed link
cost 3.2 to 3.9 s.

The cost is four sockets and four small messages a second for each verifier.
