# A failed link stalled a run that needed both its ends

The case of two verifiers was known from the [design](failed-links.md). An independent model tester of blobs suspected the other one.

**Symptom.** With only two verifiers, the run stalled until the repair. With three, it stalled if the excluded end's stages fitted nowhere,
although the other end's did.

**Fix.** An end is excluded only if all its stages can leave it. If neither can, the leader connects to both, and forwards their hand-offs and
blobs. It dials them, because a firewall may close its own port to verifiers. The probes stay on the direct link, and end the relay.

**Cost.** All traffic of that link passes through the leader, which queues it in memory. The start and the end of a relay can each refuse the open attempts.
A relay for every failed link was rejected for that load.

**Tests.** `test_steps_commit_without_the_link_between_the_only_two_verifiers` and `test_response_to_a_failed_link_respects_the_memory`.
