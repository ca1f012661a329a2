# Simulator seeds of release 0.6.0

| Code | Scenario | Seeds | Failures |
|---|---|---|--:|
| `a891d9a3` | The default | 1,000 to 3,999 | 0 |
| `a891d9a3` | Each of the 13 others that existed | 1,000 to 1,039 | 0 |
| `493daab6` | `shared-uploads` | 0 to 415 | 0 |
| `713ae2eb` | The default | 20,000 to 29,999 | 4 |

The default scenario splits no upload, because its links have no rate limit. `shared-uploads` tells the verifier that they are slow,
and has about 100 parts from auditors in a seed. It is a scenario of its own, since one more draw would have changed every existing seed.

None of the four failures lost data or committed a wrong result. Harness tests in `tests/testing/test_probation.py` have since replaced the three late evictions.
They appeared after changes to the scheduler, but the two ranges differ, so we do not know whether those changes caused them.

| Seed | Failure | Cause |
|---|---|---|
| 21288 | A constant attacker stayed for over 24 attempts | It restarted after its first strike, and lagged behind the weights, so it got the same stored probe three times. It passed each, probably because its constant was the right result of the first. Its probation then ended. A probe should not be reused for one worker. |
| 22120 | An attacker stayed for 30 attempts | One of its two peers was slowed, and the disputes stayed undecided until it recovered. |
| 23314 | 46 refusals in a stage of three | One worker withheld everything, and only one of the honest two answered. Not examined further. |
| 29055 | A constant attacker that withheld its audits had one strike when the run ended | Its first strike came in attempt 26, too late for two more. Not examined further. |

Release 0.5.0 failed 14 of the same range of seeds.
