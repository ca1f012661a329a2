# Untried leads

Independent model testers and the models that wrote the fixes of release 0.5.0 suspected these, mostly from reading the code.
None has a reproduction or a test, and a later fix may cover some.

## Audits and baselines

- Deferred strikes are only in memory, so a verifier's fault in their attempt discards them.
- Workers that need a retest leave the first tier of auditors without a bound, so framing could leave that tier to colluders.
- A colluder that repeats an undeclared share may cancel its strike. That share is one frame, which may be too large at 7B.
- A worker that is always needed for admitted work gets no shadow share. At `audit_fraction = 0`, no case may exist to retest a false reviewer.
- A block that spans two rows gets only the first row's weight. A doubled `int8` scale of a weak block is rarely sampled.
- After a refusal, refuted results and those downstream of them may enter the baselines.
- A commit may cancel the audit of its dropped microbatches.
- Gradients just below 2²⁴ could give an honest quorum violations, after which disputes strike nobody.
- One hostile reviewer may outvote an honest claimant with a violation, if the other peers decline.
- A NaN loss shrinks a tolerance to under one ulp. A dispute's reply may exceed the frame limit for a narrow model with long sequences.

## Eviction and scheduling

- A slow honest suspect could collect unaudited strikes from violations after a learning-rate spike.
- An upload's prefix has no checksum, so late noise is no violation. `float32` weights are retained for fewer steps, so a shorter delay evades an audit.
- A failure in a probation avoids its admitted work without a suspension.
- Evicting a moved worker, or a newcomer that replaced a member, lowers a quorum without removing a colluder.
- A numeric `min_live_workers` above the quorum also forgets absent members.
- Endless downloaders can keep donors from a stalled stage. Moves to such a stage have no budget, and false shortages can use up the other budget.
- A moved suspect's outdated record may overwrite a newer one.
- After a rollback or a lower depth, one step uses a replica that was predicted for the old depth.

## Ledger

- A coordinator forgets receipts when the verifiers restart. With two old disks and no empty one, a standby's later ledger may not be consulted.
- An old disk from when all verifiers shared a machine is a quorum alone. A coordinator that moves only in DNS does not count as moved.
- An export may be outdated with an old run file and a replaced verifier that still runs. A read can take an earlier epoch's entry as confirmed.
- `cluster.failover_seconds = 0.15` is accepted, and once failed healthy verifiers. A fast reboot once logged a duplicate bundle.

## Blobs and failover

- A verifier that rebuilds wrong weights keeps its stage. A snapshot whose copy takes over 64 attempts is never adopted.
- The capacity check skips unhealthy verifiers, and settings that `init` applies. The response to a failed link ignores capacity.
- Workers that leave in a stall can block a takeover. The check of workers' access misses hung transfers, and may blame a verifier for slow joins.
- A verifier's restart loses an export's leases.

## Restores and upgrades

- Another run's rotated event log could evict honest IDs in a restore. `ledger.sqlite.damaged` is never searched for evictions.
- `evict` may store no ban locally if no verifier answers. One damaged file in `exclusions/` blocks `resume`.
- Bundles from a restored copy lack `copy-id`, and a backup directory has the original's addresses. A second restore can draw a lower epoch.
- A restored coordinator may ignore a change of settings, because it lacks the backup's revision.
- The migration of 0.3.0's detector treats any score as a strike. A 0.2.0 run that never committed under 0.3.0 is refused.
- A 0.3.0 run whose checkpoint is read differently may refuse `configure`. Its workers stay pinned under a new invitation.
- An upgraded local run can keep `min_live_workers = 1` silently. A return to `"auto"` after exactly 1,000 steps may be one commit early.
- A data revision at the first start after an upgrade may repeat samples. `local` silently discards edits of an outdated run file.

## From the later tests of receipts, audits and blobs

- The ledger may still fork if a sole coordinator and a verifier are both replaced in a bare majority.
- `send_receipts` may overwrite a late worker's receipt before it is checked. Two branches with one epoch number share one stored receipt.
- A slow honest suspect could be struck for an honest violation, without an audit, once its weights are released.
- The payload audit of a share above 32 microbatches confirms hand-offs that no auditor compared value by value.
- An auditor sees the hand-offs, so it could answer an audit of hand-offs alone without computing.
- A snapshot that takes over 64 attempts to copy is never adopted. A verifier that rebuilds wrong weights stalls without a failover.
- The rate of TLS handshakes before authentication has no limit.
- An exception in the link prober, or in a periodic task of the coordinator, may end its node.

## Not covered by those testers

- `bfloat16`, `int4` and `int2` under attack; attacks with 16 × 30 workers, pretrained models or restarts.
- Real memory pressure, a really full disk, `fsfreeze`, and recovery from etcd's quota.
- Mixed releases, upgrades of separate bundles or with `int2` weights, and restores with etcd.
- Two workers with one key, the rate caps, and a ledger check beside a long `audit`.
