# The model testers' reproduction scripts on release 0.7.0

Each script runs the product's programs as separate processes, and once showed a bug of release 0.4.0, 0.5.0 or 0.6.0. The scripts are not in this repository.
All 229 cases of their default set ran on `b73ae6f9`, eight at a time on eight cores, in 47 minutes. They showed no new bug, and one known issue.

| First run | Cases |
|---|---|
| Passed | 187 |
| Reported a bug | 7 |
| Gave no verdict | 35 |

| Those 42, after reading and repeating them | Cases |
|---|---|
| Pass unchanged on four cores, or with a missing program | 8 |
| Pass after an adaptation | 8 |
| Show a known issue | 1 |
| Report a bug by an outdated criterion | 3 |
| No verdict: their trigger no longer occurs | 9 |
| No verdict: they use internals that 0.6.0 had already removed | 13 |

A pass can be false, because a new protocol can disarm a script's attacker. The controls were not run, and few passing logs were read beyond their last line.

Another 22 commits changed `src/` before `9eb7afce`. Only 51 cases, on data, exports and the operator's commands, were repeated there. Of those, 49 passed,
and `export_has_other_chat_template` and `loss_without_counted_tokens` again gave no verdict.

## Pass unchanged

| Script | First run |
|---|---|
| `turnover_quorum`, `probe_delays_audit`, `unaudited_test_upload` | Did not reach their trigger in time. The kernels were still compiling. |
| `link_sample_overtakes_audit`, `audit_majority` | Did not reach their trigger in time on shared cores |
| `interrupted_phase_is_not_repeatable`, `rotation_before_repeated_phase` | Their SIGINT missed a short window |
| `direct_io_with_large_block_size` | `mkfs.xfs` was missing |

## Pass after an adaptation

| Script | Why it stopped | Adaptation |
|---|---|---|
| `export_has_other_chat_template` | A conversation that exceeds a sample is now refused | A sequence length of 128 |
| `removal_before_copies` | A verifier that returns is now a standby | It removes the two current holders |
| `repeated_removal_loses_steps` | The removal ended before its interruption. With that repaired, the stages did not return to their first holders. | It suspends `configure` first, and does not wait for that return |
| `standby_keeps_checkpoints` | It waited for the hand-back of a stage | No such wait |
| `etcd_reply_limit` (reported a bug) | After the loss of every ledger, an etcd on the same machine needs a receipt, as in 0.6.0. The script read only the dashboard. | It runs `status`, as the stall advises |
| `initial_checkpoint_required_forever` | A backup omits the run's secret | It uses a copy of `credentials/operator/` |
| `recognized_shadow_shares` | Its patch has an old signature, so it sent no zeros | The current signature, and 80 steps. The first zeros evict. |
| `rebalancing_leaves_only_attackers --variant pinned` | Its attackers import a removed module | The current adversary classes. Both attackers are evicted. |

## Known issue

`transient_workers_stall_run`: a stage of two stalls after four visitors have left, until the operator acts. `remains_of_a_crowd` is the expected failure.

## Outdated criteria

| Script | Why it is no bug |
|---|---|
| `false_command_messages` | It searches for "already has these". That line now begins with ["Outside [cluster]"](five-misleading-messages.md), which is true. |
| `attempts_to_evict` | It requires at least five attempts, but [one gross result evicts](one-gross-result-evicts.md). |
| `held_out_loss_is_skipped` | It kills four workers a second, and accepts a measurement within four steps. Three runs reported 1 of 28, 0 of 35 and 1 of 40 as missing. The last was [repeated](suppressed-held-out-loss.md) five steps later, at step 145. The first run did not record its steps, so the same cause is only likely there. |

## The trigger no longer occurs

| Script | Reason | Test of that kind |
|---|---|---|
| `loss_without_counted_tokens` | Its long conversations are refused | `step_without_a_counted_token` |
| `slow_upload_source` | On four cores too, the slow auditor is never asked, as [intended](replaced-senders.md) | `withheld_upload_is_not_fetched` |
| `text_directory_split` | Its periodic text counts as near-duplicates, so there is no held-out loss | `holds_out_a_part_of_each_file` |
| `hung_source_blocks_load` | The disk never hung. The script expects a returning verifier to load its stage, and intercepts only `read`. | `source_that_hangs_during_a_download` |
| `eviction_waits_for_attempt` | It waits for four strikes. In a repetition, the attacker was evicted after two. | `last_strike_during_a_pause` |
| `no_donor_for_stalled_stage` | It expects the capacity to decide a newcomer's stage, and the number of enrolments does | `stalled_stage_gets_its_raised_quorum` |
| `known_k3_bare_majority_repair` | A worker's receipt stops the outdated ledger. No verdict since 0.5.0. | `restart_in_a_bare_majority` |
| `stale_node_copies` | `backup` refuses the outdated copies. No verdict since 0.5.0. | `copied_directories_are_a_lower_bound` |
| `unread_downloads_fill_verifier_memory` | The verifier closes the silent connection. No verdict since 0.5.0. | `replies_to_unread_requests` |

## Removed internals

These were not adapted. `scaled_backdoor` and `unanswered_challenge_prevents_eviction` counted as bugs only because an `ImportError` exits with status 1.

| Script | Test of that kind |
|---|---|
| `framed_stall`, `honest_eviction`, `framed_remainder` | `cancelling_gradients_cost_only_their_senders` |
| `scaled_backdoor`, `huge_upload` (two cases) | `tests/testing/test_upload_magnitudes.py` |
| `shrunk_scales` | `one_forged_block_is_never_committed` |
| `outdated_review` | `false_reviewer_and_cancelling_neighbour` is the nearest |
| `busy_stall`, `slow_padding` | `tests/verifier/test_deadlines.py` |
| `unanswered_challenge_prevents_eviction` | `evades_some_requests_is_evicted` |
| `evicted_held_out_auditor` | `held_out_loss_of_an_evicted_auditor` |
| `rebalancing_leaves_only_attackers`, with strikes | `outage_of_another_stage_does_not_lower_the_quorum` |

## Outside the default set

| Script | Commit | Result |
|---|---|---|
| `load_check`, with attackers, for 120 s | `9eb7afce` | No error in 11 faults, 556 commits and 160 snapshots. A first run crashed, because its checker cannot read an `auto` warm-up, so this one sets the schedule. |
| `backup_on_substitutes` | `9eb7afce` | Passes without its wait for a hand-back |
| `restart_variants`, `old_weights_downloads` | `b73ae6f9` | Pass |
| `random_verifier_faults` | `b73ae6f9` | No verdict: its checker cannot parse the current snapshots |

The other load scripts, and those that need a GPU, much memory or a pretrained model, were not run.
