# After two loads of a stage, steps waited for a newcomer's download

An independent model tester of the run's history found it. Each of four steps took a whole task timeout longer.

**Cause.** After repeated loads, the first steps wait for every shadow share that is due, including those of workers
without weights, whose shares cannot start.

**Fix.** The wait ignores those workers, and is evaluated again when a worker disconnects.

**Test.** `tests/verifier/test_shadow_share_wait.py`.

**Cost.** A worker without weights gets its shadow share in a later step. It was not measured.
