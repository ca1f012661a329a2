# The whole `7b` preset on separate machines

## The question

Do all 16 stages of the `7b` preset, with hash audits and CPU workers, commit 20 steps, evict an attacker, survive a killed verifier,
and export a model that `transformers` loads? One machine cannot answer it: 16 verifiers and 48 workers need about 800 GB of memory.
[The only earlier run](real-size.md#the-whole-model) had 32 stages, 128 tokens and the protocol of 0.4.0.

Two small machines come first, to measure the free disk space and the link, which decide the layout.

## Fitting the machines

They have 25.7 GB of free disk, 4 GiB for each of at most 8 cores, and links of about 260 MB/s. For 20 steps, a verifier asked for
64 GB: 36 for an end stage, and 27 for its neighbour's copy. Three changes brought that to 23.4 GB.

| Change | An end stage's verifier, GB |
|---|--:|
| None | 63.7 |
| With a standby for each stage, the start demands no space for a neighbour. The leader already placed copies by capacity | 36.3 |
| A run shorter than `storage.snapshot_interval_steps` counts only the snapshot of step 0 | 27.7 |
| A snapshot omits parts that are all zeros, which halves that of step 0 | 23.4 |

We expected the last change to save a quarter of every snapshot, but Muon's matrices keep a second moment too.
