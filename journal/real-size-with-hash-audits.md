# A 7B verifier with hash audits: the benchmark, and where a step goes

The verifier of hash audits had run only at small sizes, and `benchmarks.real_size` no longer imported.
These figures are the starting point for relays and an overlapped optimizer. Nothing was optimized here.

## What was wrong at 0.5.0

- The replayed workers returned random losses, so the known-loss test refused every attempt of the last stage.
- "An audit's part has offset 50331648, expected 16777216" was a bug of the benchmark. A real worker had its own
  `AuditAssembler`, but ten replayed workers shared one. After three parts of 16 MiB on one connection, a first part on another
  reset the buffer, and the fourth part failed. That sequence gives exactly this message with 0.5.0's class.
  Audits have no byte parts any more. `test_parts_of_audits_deltas_and_uploads_share_a_link` interleaves today's three kinds of
  split transfer, in every order of two, with the production worker.
- The product did have [a fatal bug at this size](real-workers-at-7b.md). The benchmark does not show it, because its one
  downloading worker finishes before the ledger has the initial state.

## The benchmark

A replayed result is a function of its hand-off, so the production votes run unpatched. Only the statistical verdicts are
ignored, after they are computed. A middle stage has two replayed neighbours, and its workers send residual codes, as on home links.
Each step reports its bytes, its contributors and the audits in the ledger, so a lighter load cannot go unnoticed.
Missing: validation, 29 of the 30 initial downloads, and the shorter upload parts of slow links.

`tests/test_benchmarks.py` runs all three stages at hidden size 64. Within minutes it caught a new test of uploads that
rejected the first stage's replayed ones, as a hang; the benchmark now exits after repeated refusals. The same file found that
`operations/ledger.py` failed in two ways.

## Measurements

    python -m benchmarks.real_size --stage middle --steps 5 --warmup-steps 1 --step-seconds 0 \
        --set model.vocabulary_size=256 --set training.step_count=8

The stage has 405 million parameters, 256 microbatches, `int8` hand-offs, `int1` uploads and four steps in flight. The vocabulary
only gives the neighbour's files a middle stage's size. **All seven processes shared four cores** of an AMD EPYC with AVX-512.
The end stages are not measured: their verifier refused to start with 63 GB of free disk, and asked for 82 GB.

| | Run 1 | Run 2 |
|---|--:|--:|
| Load average of the 32-core machine | 44 to 69 | 98 to 130 |
| Other load on the four cores | smoke tests, at first | another test suite |
| Steps, s | 28.3, 26.8, 27.3, 27.4 | 39.3, 43.0, 45.2, 45.5 |
| Verifier's CPU time, s a step | 80.3 | 84.2 |
| Of that, the event loop | 12.4 | 13.7 |
| Longest stall of the event loop, s | 1.1 | 1.7 |
| Sent; received, GB a step | 8.1; 3.7 | 8.1; 3.8 |
| Audited microbatches; uploads, a step | 1,027; 29 | 1,028; 30 |
| Refusals; late workers | 0; 0 | 0; 2 |
| Peak memory, GB (estimate: 29.6) | 28.2 | 28.7 |

Wall seconds a step, including the wait for a core:

| Part | Run 1 | Run 2 |
|---|--:|--:|
| In sequence: sum | 3.6 | 6.4 |
| In sequence: Muon's orthogonalization | 19.0 | 31.0 |
| In sequence: the rest of the optimizer, and the divergence check | 1.5 | 2.4 |
| In sequence: store on two machines | 1.8 | 1.4 |
| Overlapped: residual decoding and digests of results | 3.6 | 5.7 |
| Overlapped: forward; backward statistics | 2.6; 3.0 | 3.6; 4.8 |
| Overlapped: digests of operands | 0.6 | 1.0 |
| Overlapped: upload checksum; upload magnitudes | 0.4; not built yet | 0.7; 1.1 |
| On the event loop: magnitudes of hand-offs | 0.4 | 0.5 |

`perf` on the event loop's thread, for 28 s of run 1: OpenSSL 34%, the kernel 29%, libc 19% (mostly `memmove` and `memset`),
the interpreter 14%, uvloop 2%.

## What follows

- The sequential parts are 95% of a step, and Muon alone 70%.
- The event loop costs 1.05 s for each GB, and gains nothing from more cores. It alone exceeds a step of 10 s.
  Encryption is only a third of it, so moving just that to other threads would leave about 8 s. The sockets and the copies must move too.
- 80 core-seconds are 5 s on 16 cores with perfect overlap. A step of 5 s therefore also needs less arithmetic.
- The disk estimate is far above a short run's use: about 56 GB for these settings, against a peak of 19 GB.
