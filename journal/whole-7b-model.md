# The whole `7b` preset on separate machines

## The question

Do all 16 stages of the `7b` preset, with hash audits and CPU workers, commit 20 steps, evict an attacker, survive a killed verifier,
and export a model that `transformers` loads? One machine cannot answer it: 16 verifiers and 48 workers need about 800 GB of memory.
[The only earlier run](real-size.md#the-whole-model) had 32 stages, 128 tokens and the protocol of 0.4.0.

Two small machines come first, to measure the free disk space and the link, which decide the layout.
