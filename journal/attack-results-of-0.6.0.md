# Attack results of release 0.6.0

The [threat model](../docs/threat-model.md) has the tables. All ran on a machine with 32 AMD EPYC cores, at a load average of 90 to 200, which the harness's virtual time hides.

| Run | Commit | Result |
|---|---|---|
| 158 cases of the attack matrix | 73e0ca7f | No committed forgery, honest strike or stall. Release 0.5.0 committed up to 3,471 forgeries in one case. |
| `small_stages.py` | 73e0ca7f | 240 of 240 attackers with honest peers evicted within 6 attempts. A stage of only attackers committed a wrong result in 7 of 80 runs, against 6 on 0.5.0. |
| `device_faults.py` | 73e0ca7f | 0 of 3,150 transient faults missed. Faults that depend on the data were missed in 79, 144, 49 and 0 of 450, for 1%, 10%, 50% and 100% of the results. |
| `clean_run.py`, 2 × 30 workers, seeds 1 and 2 | a9d4fa20 | 10,000 steps each, and no strike |
| The same, seeds 3 to 8 | 73e0ca7f | No strike. Stopped after 632 to 727 steps, because each got under a fifth of a core. |

A step of 2 × 30 workers costs about 0.25 core-seconds, so 480 workers × 10,000 steps need over 5 core-hours.
The later change to the delays of upload parts is in none of these runs.

## Not run

- `clean`, `goodput/*`, `survivor/*`, and five cases of `damage/*`: the two clean ones, `last_steps` and the two `auditors_*`.
- The 300 steps of `damage/*`, so there is no payload probability or loss at their end.
- Device faults in a whole run. Earlier in this release, 3,081 of them evicted nobody, and gave no worker a second strike.

## A last stage of only attackers

Three attackers of three repeated one realistic input gradient from step 40. Five attempts were refused, two committed, and the next seven were refused.
That committed 32 wrong microbatches with the default settings, and 16 at `audit_fraction = 0`.
In both committed attempts, one worker had all 16 microbatches, and no hand-off was flagged. The checksum's slopes were -0.86 ± 0.44 and -0.24 ± 0.42, so the uploads were only outliers, which the hostile quorum confirmed.
The noise is probably that large because the dither of equal payloads adds up. The cause has since been [found and fixed](earlier-gradients-were-committed.md).
The test is `test_p6_hostile_last_stage_commits_no_repeated_input_gradient`.
