# One honest voter in each vote

## Problem

Under the default settings of 0.6.0, forgeries were committed and honest workers evicted, with at most a third of a stage's members hostile.

| Bug | Entry |
|---|---|
| Four auditors can all collude | [colluding-auditors](colluding-auditors.md) |
| After turnover, two of seven members were a quorum | [turnover-lowers-the-quorum](turnover-lowers-the-quorum.md) |
| A stage's first members were a quorum | [first-members-are-a-quorum](first-members-are-a-quorum.md) |
| Two of four workers could strike an honest one | [two-of-four-give-a-strike](two-of-four-give-a-strike.md) |

## The rule

1. `verification.auditor_count` is 10. A stage with fewer peers asks all of them.
2. The quorum exceeds a third of the stage's members and live newcomers, counted up to 32, and of the highest attendance as before.
3. A strike, or a confirmation against dissent, also needs a majority of the live voters.
4. An earlier list needs 11 of its members.

The guarantee rests on 2 and 4 alone, which no worker's speed or silence can lower. Rules 1 and 3 extend it to any hostile minority of the live workers.

## What was tried

| Option | Result |
|---|---|
| All live voters, a majority for a strike, and the old quorum | Rejected on paper. In the reported run, two colluders were two of three live workers, so they still strike the honest one |
| Count all members for strikes only, or at most a majority of the highest attendance | Rejected on paper. Small stages survive any turnover, but 3 hostile members of 9 commit while the others are absent |
| Cap every quorum at 11, and delete the earlier lists | Rejected on paper. A hostile tenth of 128 workers would commit alone |
| Slow newcomers vote only in a set that exceeds a third of all workers, and otherwise do not count | Built. The property test failed at once: two fast first members commit beside 20 honest workers that are 8 times slower. Live newcomers now count, and the special case is gone |
| Ask every prompt worker of a small stage | Built. One worker in ten that delays its audits took over a fifth of the goodput (`delays_its_audits`). Beyond a quorum and a majority, the draw now omits workers over 1.25 times the median |
| No short list at all | Built. Six newcomers without the weights again prevented all strikes among three members. The list of all voters stays, and lowers no quorum for a commit |

One honest voter cannot stop a hostile majority of the live workers: the same votes come from an honest majority with one false reviewer, which must not stall the stage.
A majority is therefore the number that matters, and the further auditors only make a forgery visible.

`select_prompt_links` compared each worker with the fastest third, which two fast colluders of five are. It now uses a majority, up to 11.

## Cost

| | 4 auditors | The new default |
|---|--:|--:|
| `plan --preset 7b`, projected step, s | 12.4 | 16.3 |
| A worker receives, projected TB a month | 38.7 | 59.7 |
| `home` in virtual time, seed 0, one run, s a step | 11.75 | 15.19 |
| Of an attempt there: the flow; the uploads and audits, s | 29.5; 13.7 | 27.7; 28.6 |
| `tiny` with 2 × 30 real workers on 5 shared cores, three alternating runs, s a step | 0.65, 0.49, 0.58 | 0.89, 0.81, 0.84 |
| A verifier sends there, MB | 34 | 60 |
| Attempts to an eviction with 8 steps in flight, median of 18 attackers | At most 8 | 9, and at most 11 |

The limit of `home` moved from a worker's uplink to a worker's downlink. The left column is release 0.6.0. The new code with 4 auditors took 0.53 s on `tiny`, in one run.

```
python -m benchmarks.goodput.virtual
python benchmarks/goodput/goodput.py --preset tiny --steps 14 --warmup-steps 4 --set model.stage_count=2 --set model.layer_count=2
```

Availability has a cost too. A stage of under 11 live workers stalls once two thirds of its members are absent, after a crowd or after turnover, and time does not end that stall.
Attackers that are half of the live workers are no longer evicted. In both cases an honest stage sends the same messages as the attack.

## What remains

Turnover raises a quorum only to 11. Without that cap, a stage of 30 would stall after 60 replacements. So 11 colluders among 41 members still commit while no honest worker is live
(`eleven_colluders_that_replace_members`). A stage that moves have left with fewer workers than its quorum still votes as a short list.

A stage still stalls if two thirds of its long-standing members leave, or at night after a high daily peak: its live workers could then be the hostile third.

## The start of a run

`scheduling.min_workers_per_stage` was 1, so the guide's 480 volunteers started with two a stage, of which 1 pair in 100 is all hostile.
A fixed default of 15 would stop every small deployment. The default is now half of the invitations for each stage, up to 15, where a hostile majority has a probability of 3.4 in 100,000.
The first version also waited if the operator had set `min_live_workers = 1`, which two deployment tests showed.

## Tests

`tests/detection/test_voting_properties.py` draws histories of growth, crowds, turnover and absence, and checks each prefix of a vote.
