# Muon used any GPU of a verifier, untested

An independent model reviewer of the design found it by reading, and showed it with a patched `.cuda()`: 0 commits and no failover.

**Cause.** A large matrix went to `cuda:0` whenever one existed, with no self-test, memory check or fallback. The update log
stores the direction, so a wrong result would have been committed, and would have passed `audit`.

**Fix.** Verifiers use only the CPU. The path had never run on a GPU, and a self-test would not cover a later fault or another
program's use of the device. The cost is the time that a GPU might have saved, of the 9 s that Muon takes at 7B.

**Test.** `test_untested_gpu_of_a_verifier_is_not_used`.
