# Late evictions in 14 simulator seeds (open)

Found by [10,000 simulator seeds](long-runs-of-0.5.0.md#the-simulator) at e247549. All 14 replay there. At d1fc3f8 only 5515 fails,
which proves little, because traces shift. The causes are model-labelled, from traces of each attacker's shares and strikes.

| Seeds | Cause | Known issue |
|---|---|---|
| 5515, 6999, 7139, 7519, 8376 | A restart gives a `constant` or `stale` attacker a correct share, which resets its consecutive strikes. | `restarts_give_correct_shares` |
| 5175, 7658 | A rollback to before `start_step` pauses the attack, so a retest passes. | `intermittent_attackers_with_a_suspension` |
| 8488, 8666 | The attacker stays on a dead connection for 8 to 10 s after its verifier's reboot. | Probably [fixed](workers-stayed-on-a-dead-connection.md) |
| 5140, 6007, 7927, 9460 | After a fault has ended, the attacker is disconnected or lacks the weights for 6 to 17 attempts, and gets no retest. | [Open](absent-suspect-missed-its-retests.md): `although_it_disconnects`, `downloads_the_weights` |
| 6966 | After a takeover, the next stage refuses every attempt. Shadow shares then had no backward pass, and could not test an upload. | [Fixed](refusals-prevented-retests-of-uploads.md) |

Two gaps add to the first cause:

- In 7139 and 8376, the attacker is selected but sends no wrong result for 8 and 3 attempts, apparently because it draws no microbatch.
  That is [fixed](empty-share-omitted-a-retest.md).
- In 7519, the attacker needs an admitted retest but is not selected, and its suspension ends the shadow shares.

An attacker that is disconnected or lacks the weights sends no result in that time, and its retests resume afterwards.
Only a wait could keep the count of attempts, and the worker decides how long it is absent.

Seed 82 showed this with a discarded variant of [another fix](outage-hides-the-next-stall.md): a slow handshake kept the attacker away for 2.5 s, and it
remained for 21 attempts. The seed then passed with the retest deadlines of disconnected workers in `compute_max_attempt_number`. With that change,
each worker that exits after a strike would use up the run's whole budget of waits. A [single wait](absent-suspect-missed-its-retests.md) failed too.
