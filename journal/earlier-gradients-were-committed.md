# A stage of only attackers committed earlier gradients

**Found by** `small_stages.py`: 3 of 3 workers repeated a weight gradient, or the last stage's input gradient, and confirmed each other.

## Cause

The two attacks share one: **a refusal cost the attackers nothing, and each retry was a new draw.** Traces of the checksum's fits showed five gaps.

| Gap | Traced example |
|---|---|
| The last stage's baseline rule can include a slope of 0 | Center 0.67, threshold 0.42 × 1.6. Of 16 unrelated gradients, 6 or 7 were flagged, and a violation needs 9 |
| Refused attempts moved the baseline toward the results that passed | Center 0.67, 0.33, 0.17. After that, nothing was flagged |
| A coarse codec makes an outlier of a violation, or hides it, and the hostile quorum excuses outliers | -0.21 ± 1.03 in `int3`. An earlier weight gradient had 0.96 ± 0.04 in `int1`, and a residual of 71 times the noise in `int8` |
| A violation that the quorum confirmed had no effect on the next upload | One share was rejected, and the other committed |
| After one upload had passed, the others skipped the checksum | One true upload covered a colluder's stale one |

## Fix

The checksum is an identity, so it needs no assumption about the data. The fix gives it precision, and remembers its verdict (`detection/uploads/escalation.py`).

1. One doubtful upload of an attempt is requested again in the finest codec.
2. A violation that a quorum has confirmed refutes the quorum for 20 attempts. All uploads then have the finest codec and are checked, outliers are dropped, and refused attempts move no baseline. The detector state stores this, in format 6.
3. With up to 5 workers, no upload skips the checksum.

No threshold of a violation changed, and nothing here gives a strike.

Runs that committed a forgery, with 3 of 3 hostile in the shape of `small_stages.py` and default settings. The attacks are `constant` and `stale`, on three stages' uploads and the last input gradient, from steps 0 and 40, for 12 attempts:

| Version | Seeds | Runs | Forgeries |
|---|---|--:|--:|
| Before | 0 to 3 | 17 of 64 | 126 |
| 1, and 2 without dropped outliers | 0 to 3 | 11 of 64 | 13 |
| Also 3 | 0 to 3, stopped early | 9 of 56 | 11 |
| All | 0 to 4 | 0 of 80 | 0 |

`small_stages.py --set verification.audit_fraction=0 --populations 3/3` now commits a forgery in none of its 80 runs, against 7 in 0.6.0.

I guessed that 3 would close the rest. But most of it came from retries: on unchanged weights and mostly the same samples, a stale gradient is eventually only an outlier.

## Options not kept

| Option | Verdict |
|---|---|
| Narrow the last stage's baseline rule | Not built. Its errors stall honest runs, as [a rule on the median](stage-of-only-attackers.md) did |
| Repeat any upload whose residual exceeds 1.2 times the noise | Kept only if the checksum has all channels. Of 1,947 coarse uploads in 33 configurations, no honest one exceeded 1.09, and flags of stale ones rose from 1,841 to 1,902. But 6 of 36 honest fits of SmolLM2-135M-Instruct exceeded it, up to 1.44 |
| Regress on a second share, to remove what all gradients have in common | Not built. It fails with one contributor, and a colluding peer would choose the direction |
| Check every upload of every stage | Not built. One check takes 0.4 to 0.7 s at 7B, and fetches its hand-offs from the relays |
| Make a violation of an outlier while the quorum is refuted | Not built. A violation weakens its sender's protection in votes |

## Cost

64 cases of `clean_stress.py` (`usual` and `extreme`, seeds 0 to 31, `local.emulate_links=true`, 8 s each) committed 1,118 steps. Their 8,613 checks, 2,812 of them
in a coarse codec, gave no violation, repeated upload or strike. `extreme/0` and `extreme/17` stalled, at the same steps and with the same causes as before the change.

The checksum's CPU time in a step of 3 stages with hidden size 32, in two alternating runs of 10 steps on a loaded machine. Virtual step times were equal.

| Workers a stage | Checks before | After | Milliseconds before | After |
|--:|--:|--:|--:|--:|
| 4 | 3 | 9 | 6.5, 5.9 | 13.9, 11.4 |
| 12 | 3 | 3 | 4.8, 5.4 | 5.3, 4.5 |

One check of four microbatches of SmolLM2-135M took 0.06 to 0.5 s. A repetition costs one upload in the finest codec, and its audit.

## What remains

- Above 5 workers, one true upload still lets the others skip the checksum, until a violation is confirmed.
- A stage of over 128 million parameters has no `int8`, and a fixed codec has no finer one. In `int2` at hidden size 256, 7 of 9 stale uploads were violations, and the others outliers.
- A stale gradient within 25% of the true one is committed unless the quorum is already refuted. At `int8`, 22 of 1,056 were no violation, 20 of them in one configuration.
- An attempt that is refused before any upload is checked can still move the baseline. The checksum refuses the later attempts anyway.
- If an honest upload ever were a violation, its stage would drop honest outliers for 20 attempts. No such upload is known.
- Attackers that adapt to the checksum [are not stopped](forgeries-with-an-honest-twin.md).

## Tests

`test_p6_retries_commit_no_earlier_gradient`, `test_p6_hostile_stage_commits_no_earlier_weight_gradient`, `test_p6_hostile_last_stage_commits_no_repeated_input_gradient`,
`tests/detection/test_escalation.py`, and on real processes `test_stage_with_only_attackers_commits_no_repeated_gradient`.
