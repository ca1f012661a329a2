# After a postponed reboot, the loss of one machine stalled the ledger

A model tester found it on separate processes, in two of two runs. Three verifiers had the coordinator and its standby on two of their machines. The third rebooted twice.
30 s later one of the other machines was lost, and nothing committed any more.

**Cause.** The [postponement](crash-loop-ended-every-step.md) leaves a healthy verifier "restarted" for up to 10 minutes. It can rejoin only while the other two answer, or with a witness.
The lost machine held a verifier and a part of the witness, so by the time that the ledger needed the verifier, it was too late.

**Fix.** The leader postpones only while the current verifiers remain a quorum without any one machine. The postponed one counts if a sole coordinator has its own machine, because that witness outlasts each verifier's.
The condition is checked at each reply, so another verifier's failure can end the postponement.

**Not tried.** Ending the postponement after some step times would shorten the stall's window, and not close it. Several coordinators or etcd on other machines are witnesses too, but the rule does not use them.

**Cost.** With three or four verifiers and any other placement of the coordinators, each reboot ends the open attempts again. That stops a run only if the reboots recur in every step, and ends with them.
`second_reboot_keeps_the_open_attempts` has it as an expected failure.

**Tests.** `second_reboot_and_the_loss_of_a_machine` has nine cases, of which four failed before. `postponed_reboot` now passes. In reruns of the tester's script, commits continued after the loss of the leader's machine, of the standby's, and of a verifier's beside a separate sole coordinator.
