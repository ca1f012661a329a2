# `configure` ignored the capacity of an unhealthy verifier

Suspected by an independent model tester of blobs, and reproduced in the simulator.

**Symptom.** During a stall, `configure` accepted settings that the failed verifier could not load after its repair.

**Cause and fix.** The check used the input of the placement, which omits unhealthy verifiers. It uses each verifier's last report.
A leader that has never heard a verifier cannot check it. That verifier declines the stage, and `status` names the shortage.

**Test.** `test_settings_beyond_the_memory_of_an_unhealthy_owner_are_refused`.

**Cost.** The last report of a failed verifier can refuse settings that would fit after its repair. It was not measured.
