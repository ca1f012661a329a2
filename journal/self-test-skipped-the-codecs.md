# The self-test skipped the codecs

An independent model reviewer emulated an accelerator with one wrong kernel in the packing of codes. The worker passed
every self-test, and was evicted in 10 steps.

**Cause.** The test covered only the executor's three results. A device also rotates, quantizes and packs the upload,
and samples gradients for challenges and audits.

**Fix.** Both self-tests encode their gradient with every codec, and apply the verifier's own check to 64 blocks. They
also compare each kind of sample with the CPU's. Comparing the payloads' bytes was rejected, because a rounding error can
move a value into the next cell. The weights need no test, since each version is hashed.

**Cost.** A short self-test of a small model took 18 ms instead of 13. On 51 model shapes, the additions failed none
that passed without them. Nothing was run on a GPU.

**Tests.** `test_self_test_covers_*` in `tests/worker/test_health.py`.
