# `status` gave the wrong cause for a postponed verifier

**Found by** a model tester. After its second reboot, a healthy verifier was reported as "has not caught up with the ledger in 18 s", although the leader ignored it on purpose.

**Cause.** The health monitor saw only the verifier's own report. It now asks the ledger, and says that the verifier rejoins within 10 minutes because it has rebooted or moved again.

**Tests.** `test_warning_names_the_postponement_of_a_verifier_that_is_not_current` and `test_verifier_that_keeps_rebooting_ends_the_open_attempts_once`.

## An idle link that is called slow remains open

During a stall with 480 workers, `status` said that an idle verifier's link had 0% of the others' speed. A flow awaits all unfinished stages, so the verifier did not count as idle, and its probes were late for an unknown reason.

- Three stalls in the harness, with 50 ms more latency on the idle verifier, did not show it. Probably the probes are most of the traffic there. `idle_link_is_not_slow` shows it with scripted measurements.
- Ignoring links while another verifier has cost three step times would come too late, because a finding takes two.
- A probe's duration bounds the link's rate from below, which would separate latency from a queue. That needs another measurement in each report, and was not built.
