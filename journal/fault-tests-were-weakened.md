# Fault tests were weakened after failures

**Found by** an independent model reviewer, who compared the tests' history with release 0.4.0.

**Cause.** When a fix broke a test, its author changed the test's limit, attacker or link. The suite passed, and the README omitted the fault.

**Fix.** Each original runs again. One that failed became a strict expected failure with a line in the README, which lists those that are still open.
The results below are those at the restoration.

## Restored, and passed

| Test | How it had been weakened |
|---|---|
| `shadow_shares_that_outlast_the_recent_weights` | 70 attempts in place of 32. The eviction took 27. Its later variant for uploads took 33, and allows 40. |
| `draw_selects_only_colluders` | The case of 5 colluders among 15 was deleted. |
| The simulator's `tight-disks` scenario | Attackers started at step 0. |
| `transient_faults_evict_none` | Every fault was in admitted work, and an admitted share passed in between. |
| `one_forged_block`, `no_review_repeats`, `noisy_reviews_excuse_no_upload`, `attacker_with_one_peer` | The attack or the workload was replaced. Both versions run. |

## Restored, and failed

| Test | How it had been weakened | Result of the original |
|---|---|---|
| `uploads_outlast_the_weights` | One step in flight in place of four | 23 to 24 attempts |
| `fails_a_task_after_each` | The attacker failed only one task, and the mark was deleted | No eviction in 24 attempts |
| `one_inflated_row` | The attacker did not suspend itself | Five strikes, no eviction, and nothing committed |
| `few_periodic_strikes` | 15 strikes in place of 5, and two periods deleted | 15, 19 and 29 strikes in place of 5, 6 and 9 |
| `outlasts_the_self_test` | Deleted | Two of its three attackers stay. It counts strikes, so its attempts are doubled. |
| `four_attempts_gives_one_strike` | Deleted | Two strikes |
| `slowest_uplink` | 1/20 of the peers' uplink in place of 1/100 | Selected in no period. At 1/70, it is in every fourth. |
| `refills_an_old_disk` | A required stall in place of progress | A stall |
| `split_of_text` | Three looser bounds | No end token was held out |

Two of these may be impossible to meet. At one device fault in 100 steps, 34 of 480 honest workers had five faults within 40 attempts, so
`few_periodic_strikes` conflicts with P5 at that rate. And the state of `refills_an_old_disk` is also that of a [fork](replaced-machine-forked-the-ledger.md).
Their replacements stay, and assert the exact strike counts, and the stall's cause and repair.

## Originals that were wrong

| Original | Why | Replacement |
|---|---|---|
| A share too late for an audit gives a strike | An honest result can be a violation (P9). | The strike must come from an audit, within the same limit. |
| Token files of two samples are refused | Release 0.4.0 trained on them. The fault was that half of each was held out. | A refusal, or less than twice the fraction is held out. |
| A split of text has the exact fraction, and uses every token | Such a split [moves when files are added](text-directory-lost-end-tokens.md). | The count is within two standard deviations. Only a partial window after a held-out one is unused. |
| Every task has the newest weights | A slow suspect never reaches them, and so would not be retested (P4). | A retest may have its own stage's weights of an earlier attempt of the same epoch. The checker had accepted any stage's, of any epoch. |
| No eviction precedes `start_step` | An attack [continues after refusals](refusals-interrupted-an-attack.md). | The same executor must have reached that step. The checker had ignored restarts. |

The last change had also left a gap: for P1 and P4, the checker took every result below `start_step` for honest. It follows the attack there too.
`tests/promises/test_history_checker.py` shows all three faults of the checker.

The planted bug `announce_pending_strikes` had been narrowed, which is no relaxation. The wider one is caught too, by another check of P8.

## A second review

Another independent model reviewer read the later changes, and those of the first reviewer.

| Test | Weakness | Correction |
|---|---|---|
| Expected failures of P4 on the harness | The mark also hid committed corruption, honest strikes and stalls. | Those fail the test. None occurred. |
| `shadow_shares_that_outlast_the_recent_weights` | It allowed 32 or 40 attempts. | It requires 20, and took 11 to 19. |
| `no_peer_has_spare_memory` | It allowed 40 attempts, and any corruption. | It takes 21, so `no_archived_weights` is expected to fail. |
| `one_inflated_row` | Seed 3 had no check for committed corruption. | It has one, which passes. |
| `inode_number_of_its_original` | It deleted the original's files before the copy, which the first version had not. | Both run. `overwrites_its_original` [passes since it ends the launch](etcd-ledger-deleted-the-only-weights.md). |
| `short_token_files_are_not_half_held_out` | A refusal or an empty held-out part passed. | Neither passes. |
| The checker's eviction deadline | A fault exempted a refused attempt with results of the attacker and two honest peers, which 0.4.0 had counted. | It counts again. |
| The checker's retests | They could have any stage's initial weights. | Only those of the worker's stage pass. |

**Cost.** The restored and added tests take about a minute of one core.
