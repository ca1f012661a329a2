# Who votes while volunteers come and go

## Problem

A quorum was a third of a stage's highest attendance, for good. Four workers that joined a stage of two for 20 steps stalled it on real processes.
Newcomers without the weights [prevented strikes](newcomers-prevent-strikes.md), and a donor [kept the quorum of its moved workers](rebalancing-gives-attackers-a-quorum.md).

Some risk is unavoidable. A stage whose 28 newcomers have left its two honest initial workers sends the same messages as one whose initial two are hostile.

## Options

The first three were rejected on paper.

| Option | Why not |
|---|---|
| Forget absent members after a time | A stall has no commits, and by the clock, [colluders become a quorum](absent-members-are-forgotten.md) overnight |
| Newcomers work at once, and vote after a tenure | A stage that starts with 2 and grows to 30 has two auditors for a day. A stage that loses all workers never gets a voter |
| Fall back to the long-standing members only | In the first days, those are the two that started the run |
| Fall back to any earlier list, with its usual quorum | Unsafe, as the next table shows |
| **That, with a majority and two thirds live for short lists** | Chosen |

The table has the chance that the colluders can commit while **all** honest workers are absent. The stage has grown to 30, one worker in each commit,
less than 20,000 steps ago. Each value is from 20,000 draws, the chosen rule's through `select_quorum`. The old rule has 0 throughout, and stalls.

| Initial members | 3 hostile: usual quorum | Chosen | 8 hostile: usual quorum | Chosen |
|--:|--:|--:|--:|--:|
| 2 | 6.6% | 0.83% | 60% | 8.8% |
| 5 | 6.9% | 0 | 60% | 1.4% |
| 10 | 0 | 0 | 43% | 0.04% |
| 30 | 0 | 0 | 0 | 0 |

In the first row, 0.69% and 6.4% are the calculated chances that both initial members are hostile, which no rule avoids.

While the full list has a quorum, an earlier one votes only if a hostile tenth could block the full one, and if it keeps all live workers, or 11.
That separates the two tests in `test_newcomers.py`: 3 live workers of 9 use their own list, and 7 of 12 do not. With 18 connected workers, 4 hostile
ones among the 7 members would decide disputes. That is the stronger assumption.

## Every worker votes

The rule above let one list *replace* the stage's voters. A model reviewer showed the consequence: two hostile initial members of 20 committed forgeries,
and evicted four honest workers that were live and contradicted them. Colluders could also open the fallback themselves, by going offline.
And two attackers that remained of a crowd kept the full list voting, in which six honest workers lacked the seventh vote.

A list now only *adds* quorums, so it can no longer cost liveness, and nothing has to choose between the lists. A short list's quorum must also be a majority of the
live workers, and leave at most a tenth of the members outside it. That tenth is what P9 obliges us to overrule. For more dissent, a stall is the right answer.

The table has the chance that the colluders are a quorum without an honest rival, if they choose how many of them are live. The stage has grown to 30, and each value is from 1,000 draws.

| Initial members, hostile members | Honest and live: 0 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| 2, 3: before; now | 1.3; 1.3% | 0.5; 0.7% | 0.8%; 0 | 0.5%; 0 |
| 2, 8 | 9.3; 9.3% | 11.6; 12.3% | 11.6%; 0 | 6.8%; 0 |
| 5, 8 | 1.4; 1.4% | 4.4; 4.5% | 5.4%; 0 | 0.3%; 0 |
| 10, 8 | 0; 0 | 0.1; 0.1% | 0.7%; 0 | 0; 0 |

| Also considered | Why not |
|---|---|
| Live non-voters raise the list's threshold, but still have no vote | Two initial workers and two that remain of a crowd stall although all agree |
| One count, so high that any such set has the list's quorum | One attacker that remains blocks two initial workers. That count now only sets the number of auditors |
| Lists by attendance in place of arrival, for workers that join after a crowd | Colluders never sleep, so they would be the first |

We first rejected the majority for long lists, because 30 workers after a crowd then need 9 auditors in place of 4. A model reviewer showed that
11 colluders among a stage's first 30 members then outvoted 15 live honest workers of 60, and 38 of 120. Every earlier list now needs the majority.

The first version counted colluders that returned during the attempt, although they had not raised its threshold. A seeded test found that at once.

The members that remain after moves are a list only if they are fewer than the full quorum. Otherwise their stall ends when they return.

## A dispute asks for a worker

A stage whose live workers cannot decide a dispute had enough of them for the planner, and stalled for good. After a refused attempt, it now
reports that it needs one more worker than have voted. In the test, a stage of three with one absent worker and one forger went from 100 refusals in a row to an eviction.
Colluders can provoke such moves, within the budget that already bounds faked stalls.

## Highest attendance in place of replacement

Each member stores the highest attendance among itself and the earlier members. A removal limits each value to its predecessor's plus one.
That replaces four rules: a newcomer replaced the longest absent member, an eviction restored one, the operator's evictions restored in another order,
and an eviction at another stage counted only without a quorum. The earlier lists add more than those, so the code has grown, against the aim.

Time is counted in commits, so that a stall expires nothing. A list lasts twice as long as a visit. Otherwise one worker that remains of a crowd
would end the earlier list before the rest of the crowd is forgotten.

## A shrunken run

Six workers of three stages stalled at 3, 2 and 1. The expected-to-fail test demanded a quorum of 2 for a donor with 3 of its 6 members. An outage of another
stage produces that state too, and two colluders are both among the three with a chance of 20%. So the donor's quorum stays 3. The planner instead takes its third
worker once the stalled stage has a live worker and awaits none, and only then do the remaining two vote. The test now demands 2, 2 and 2, each with a quorum.

That let two colluders of six commit, and was [later deleted](shrunken-donor-was-a-quorum.md).

## What remains

A stage still stalls if two thirds of its initial members leave, or of those that stayed for over 10,000 steps, once their list is the only one.
So it does at 12 workers if it has long had a daily peak of 36. A run with short steps reaches those counts in less than a day.

Short lists, and a quorum that turnover does not raise, were [later replaced](one-honest-voter.md).
