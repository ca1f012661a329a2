# Durable strikes, and evidence from slow links

## Problem

With the slowest links and a restart every 2 commits, attackers took up to 26 attempts, and 3 of 23 remained.
On wide `home` links, one of 48 remained after 52 steps. The guess was that restarts lose strikes. A trace of
every request to each attacker confirmed that, and showed five more causes:

| Cause | Change |
|---|---|
| A strike was stored only with the record of a later attempt | The leader long-polls each verifier, and appends a `Strikes` record. The worker is told after that, and gets no further strike in between |
| A slow worker sent an upload only as a suspect. After one altered review that a restart interrupted, nothing tested its uploads for 10 to 36 attempts | Every shadow share has an upload, or an eighth of one with an eighth of the challenge |
| Each connection began with a link sample of 32 KiB, or 29 hand-offs: 1.3 to 2 s of a verifier's life of about 3 s | 4 KiB come first, and suffice for a slow link. This matters only for tiny models, and TLS can hide the rate of so short a frame |
| A share needed the newest weights. A suspect whose delta takes a step rarely has them: 24 attempts passed between two strikes | It gets shares of older attempts, and no catch-up deltas during a share |
| Peers released the weights before a slow share ended, so there was no verdict | They keep them as deltas: up to 20 versions, or 8 of a large stage |
| Evicted workers kept getting shares, and each caused a dispute | They get none |

The `home` run was not repeated. Its seed gives one attacker a downlink of 22 Mbit/s and another an uplink of
2.6 Mbit/s, so the fourth or fifth cause is likely.

## Restarts

`hard/restarts_slowest` at 3 stages. Durability alone was not measured.

| Code | Workers a stage, seeds | Beyond 20 attempts | Most attempts |
|---|---|--:|--:|
| Durable strikes, pinned and older weights, no waits after a load | 30, 2 | 1 of 14, and one undecided | over 36 |
| Also uploads in all shares, and short samples | 8, 6 | 5 of 36 | over 26 |
| Also the waits, and flagged hand-offs audited before the upload | 8, 6 | 0 of 36 | 11 |
| **Final** | 30, 6, of which 3 are new | 0 of 54 | 10 |
| Final, `audit_fraction = 0` | The same | 0 of 54 | 9 |
| Final, a restart at every commit | 30, 3 | 0 of 27 | 11 |
| Final | 8, 18 new ones | 0 of 108 | 12 |
| Final, default codecs; half of the runs at `audit_fraction = 0` | 30, 16 new ones | 0 of 144 | 16 |

The waits after a load were expected to become redundant, and did not. A restart also ends the running
shares. Two commits and their refusals are about 4 attempts, so five strikes in 20 need more than one
verdict in each life of a verifier, and a slow share takes about one such life. Only a longer step helps.

## Slow links

The three slowest workers of each of 3 × 30 attack, on a further reduced link. Three seeds, 60 attempts.

| Link, at real scale | Before | After |
|---|---|---|
| Uplink of 2 Mbit/s | 18 of 21 evicted; 9 beyond 20 attempts | 27 of 27; 5 beyond 20, at most 31 |
| Downlink of 3 Mbit/s | 0 of 5, after 50 attempts | 4 of 6 within 20; two remained after 24 and 27 |

In the two traced misses, one share took four steps or more. Five in sequence cannot fit in 20.
Clean goodput over four seeds was 608 before and 620 after, and 567 and 594 on wide links. Single seeds
moved by −9% to +15%.

## Ordinary links: not improved

13 of 335 gross attackers took 9 to 12 attempts, all of them on uploads. In the traced case, the three open
attempts gave one strike together. Each further one took 0.6 to 1.3 s, up to 60% of it in the dispute, and
a step took about 0.4 s. Two remedies were not built. Steps could wait for suspects, which lets one delay the run.
Or a self-test could precede each share, so that it need not wait for the last verdict.

## Failures

- A lagging suspect first got its old weights under the newest attempt's ID, which needs no delta at all.
  The history checker rejected that on 3 simulator seeds: an attempt has one weight version.
- At `audit_fraction = 0`, an upload's prefix had neither a checksum nor an audit, and 6 of 27 attackers
  remained. A prefix is now always audited.
- Not built: a strike file on the owner and the backup. A takeover by a third verifier would need to find
  it, and the ledger already reaches all of them.
