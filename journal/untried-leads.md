# Untried leads

Independent model testers and the models that wrote the fixes of release 0.5.0 suspected these, mostly from reading the code.
None has a reproduction or a test, and a later fix may cover some.
[Hash audits](hash-audits.md) and the [worker states](worker-states.md) have since replaced tolerances, shadow shares, retests and archived weights.

## Audits

- By the code, a sample whose violation peers reproduce is dropped after `max_sample_retries`. Two harness runs of 200 steps, with 1 sample in 8 constant, periodic or random, gave about 930 outliers each, but no violation.
- A checksum violation counts against a worker that took over wrong hand-offs, which may form a violating quorum in a small stage.
- An upload whose last part is withheld is never examined, so it gives a failure but no strike.
- A reassigned batch needs one worker with room for all of it. A large declared limit beside small ones gets all the overflow.
- With 8 steps in flight, an attacker of admitted shares that also disconnects may outlast 20 attempts.
- Deferred strikes are only in memory, so a verifier's fault in their attempt discards them. That attempt commits nothing.
- An auditor sees the hand-offs, so it can echo them without computing. The bounds on collusion already assume that.
- No case may exist to retest a false reviewer, and wrong reviews of released weights give no strike.
- After a fault, the quorum's audit of a strike's operands may time out on slow links, which loses the strike.
- A saturated verifier link gave 3 of 18 honest workers timeouts, in one run without a control.
- An error in one slice of an audit is reported as `unexpected_message`, which hides its cause.
- Emulated devices charge no time for audits that arrive in parts.
- The task with known losses does not count against `max_share_size`. A claimant's own repetition may wait for a busy colluder.

## Eviction and scheduling

- A worker does not release archived weights when its memory shrinks. A reconnection loses them, so a late share may get no verdict.
- The verifier's memory estimate omits the attempt that each suspect's shadow share keeps.
- A task error more than 10 attempts after a strike ends the tests of admitted work. Nothing limits how many workers await a retest.
- Subnormal gradients could make honest workers late on some processors.
- False shortages can use up the budget of moves. Each leader has new budgets. An offline worker's failures do not follow a move.
- In the planner, a hostile fifth that [faked 60 shortages](stage-too-large-for-a-moved-worker.md) exceeded a third of some stage in 12% of runs.
- A move just after two newcomers had joined once left an attempt open for 60 s.
- With fewer microbatches than suspects and starved workers, the required IDs of `Router` can displace a retest.
- One pause may keep an honest auditor's weight near 0 for hundreds of attempts.
- `_cover_microbatches` can reselect a worker that is in backoff for a lowered limit, ahead of honest workers in backoff.
- After a rollback or a lower depth, one step uses a replica that was predicted for the old depth.

## Ledger, restores and settings

- A standby's event log can keep a gap while the run is paused.
- With etcd's replies delayed by 2.6 s, `status` once said `stalled` in most samples while steps committed, and kept the earlier step time for a minute.
- An added verifier may not make waiting settings fit, because the placement uses the settings in force.
- Once, on loaded cores, commits resumed 23 s after a rollback that had waited for a failover.
- One verifier with a disk from before a restore may block the next election, although a majority is up.
- Once, just after a restore, `status` warned that workers cannot reach a running verifier.
- A run of 0.4.0 has no fingerprint of its checkpoint. A 0.3.0 worker stays pinned under a new invitation.

## Blobs and failover

- After a frozen disk, `status` once blamed the workers' link to the verifier.
- Workers that return after a takeover may exceed the substitute's memory.
- The response to a failed link may cut off the only holders of retained steps until its repair.
- With two spellings of one host, the checks of disk space may count it twice. `init`'s estimate may omit the ledger's write-ahead log.
- Many addresses together can occupy a node with TLS handshakes.

## Data

- Seen once: `a/wiki_train.txt` and `b/wiki_valid.txt` are read together.
- Seen once: with under 16 held-out conversations, a system prompt is no template, so a classification task has no held-out loss.
- Raw text that a revision replaced by token files with another end token may get that token if a next phase adds it again.
- After a lower `validation_fraction`, the second split of a large text source may block the leader for seconds.
- After SIGKILL, `export` and `backup` leave their staging directory behind.
- False reviewers took up to 24 attempts to evict.
- The task with known losses does not count toward `max_share_size`.
- `is_outvoted` in `_blame_worker` omits the claimant's own repetition, which may lose a strike on partly confirmed operands.

## Not covered by those testers

- Faults with 16 × 30 workers, hidden size 4,096, and packet delay or loss.
- Real memory pressure, mixed releases under load, etcd with TLS, and Weights & Biases.

## Seen with hash audits, without a test yet

- With 128 workers a stage, a tenth of them hostile, a busy verifier missed the default failover timeout, and [stages kept moving](relays.md#2048-workers).
- Honest CPU workers of the [7B model](whole-7b-model.md#what-went-wrong) are often late, and a stage of three then loses whole attempts.
- With relays and 1 Gbit/s, [real processes](relays.md#real-processes) had many late workers. Workers that refuse relays [may slow a step](relays.md#open).
- The first step of a 7B stage reports a stall of the storage while Muon runs. Two of five honest 7B workers on shared cores were late once.
- One gross attacker on the slowest link lasted 24 attempts at 8 steps in flight, in one of 163 random harness runs.
- A link sample on a slow uplink holds back the replies to three deltas. The worker then misses one attempt, and its vote, although its downlink is idle.

## Left by the fixes after release 0.6.0

From reading the code, unless a run is named.

- Invitations that are issued one at a time give a low `min_workers_per_stage`. A rotation lowers it only from the next `invite`.
- A neighbour that makes honest workers violators removes them from the draw, and an undisputed vote needs no majority.
- Slow newcomers are no members, so they stop counting while they are absent or overdue.
- Attackers may choose the donor of a move by going offline in the other stages.
- Without file birth times, as on NFS, `chown -R` gives a local run new etcd keys.
- Spare embedding rows are not reset for new tokens if another tool wrote the token files.
- With `click` 8.1.0, an invalid `--hours` is refused without its cause.
- In a stage of 4, after a withheld upload, a worker with 8 kbit/s got the repetition although two fast peers were live: 20 s against 3 s. One seed, with a draw that prefers the slowest auditor. Two later runs of that kind took at most 1.6 s, against 0.9 s.
- [Late deltas after slow probes](late-deltas-after-slow-probes.md) are untested with several attackers, with delayed parts on real processes, and with shorter delays in stages of 11 to 30.
- After a power loss of all machines, one further reboot of any verifier may be postponed. A postponed reboot is untested with a separate coordinator whose standby is down.
- Untested: unverified substitutes with `audit_fraction` below 1, and `SharedRateEstimator` with relays.
- One budget for all [slowest workers](slowest-workers-stay-without-shares.md), such as a wait of T once in 20 T, could admit more of them for about 5% of the goodput. It would still need a limit on T.

## After the work on speed

- Not tested: stripes with relays, a verifier that is killed while it has only the replica, and hostile input to stripes or the TLS kernel.

## After the fixes of stalls and evictions

Model testers read these, and reproduced none:

- A large stage now keeps two replicas, so a delayed `Plan` may be refused. The optimizer's lock does not span a stage's reload.
- A postponed verifier stores second copies before an epoch records its location, which may be the owner's machine.
- A 7B verifier received 5.0 to 5.6 GB a step, against an estimate of 4.3 GB.
