# A move by DNS made two machines count as one

Found by an independent model tester of the core, on real processes.

**Symptom.** With verifiers on machines A, B and B, machine B was switched off, and one of its host names was pointed at A. Steps and an eviction
were confirmed on A alone, and the loss of its disk took the run from 64 steps to 7.

**Cause.** The move looked like a reboot, so the silent verifier [took its neighbour's new location](copies-on-one-machine.md).

**Fix.** A location that a verifier has not reported never reduces a run to one machine. Refusing only to merge two recorded machines
would miss two successive moves to a third.

**Cost.** The run stalls until the silent verifier starts, as after the same move in the run file.

**Test.** `test_silent_verifier_does_not_follow_its_neighbour_to_the_only_other_machine`.
