# A failed link excluded the only holder of a stage

An independent model tester of the run's history cut the unused link between a backup and a standby, and killed the owner. The stage
moved to the standby, the backup was excluded for that link, and the run stalled with one copy.

**Cause.** The choice of a link's end ignored who has the state. Only an owner with a loaded stage repaired copies, so the new
backup, which could reach the blobs, never fetched them.

**Fix.** Verifiers report the stages that their disks can load, and the last such verifier is the last to be excluded. Each holder
also fetches its missing blobs by itself. The choice still ignores whether the excluded end's stages fit elsewhere.

Two leads of the same tester stalled the simulator for good:

- An owner answered polls, but its mirror received no records. That is a fault after ten poll timeouts.
- Only new connections between two verifiers failed, and the probe kept its old one. A failed dial makes the probe dial too.
  Periodic dials were rejected, because an outage of DNS would then move the stages of a run that works.

**Tests.** `test_failed_link_to_a_standby_does_not_exclude_the_only_holder`, and the two that follow it.

**Cost.** Reports list the stages that a disk can load, and each holder looks for missing blobs every 5 s. It was not measured.
