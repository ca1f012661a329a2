# Exporting while the run continues

## Problem

An export needs the same step from all 16 stages. Verifiers keep only the current state in memory,
and they delete a snapshot and its update logs about a second after a newer snapshot replaces them.
The operator's machine has none of these files.

## Options

| Option | Transfer, `home` preset at step 30 | Result |
|---|---|---|
| Download each stage's snapshot and updates, and replay them | 1,320 MB | The first plan, because it needs no new message. Rejected at 13 times the size of the model, which projects to 350 GB for 7 billion parameters. |
| Pause the run and read each verifier's memory | 103 MB | Not built: it stops training for the download, and cannot serve a retained checkpoint. |
| **The verifier stores the weights alone as a temporary blob** | 103 MB | Chosen |

The ledger's `weights_hash` is the BLAKE3 hash of the float32 bytes, which is also the form of a blob
ID. The existing blob store therefore does the chunking, the hash check, the failover and the garbage
collection. The request carries the stage's ledger entry instead of a step number, so a verifier
that has moved on, or that never ran the stage, rebuilds that version from the blobs.

On one machine, the files are hard-linked first and replayed afterwards. That costs no disk space,
and deletion by the verifier no longer matters.

A window remains between reading the ledger and securing the files, so staging is tried up to 5
times. The window is smaller than expected: against a 3-stage run with a snapshot every 2 steps, 784
local and 144 remote exports needed no second try.

## What is still slow

A local export replays the logs. For SmolLM2-135M with 3 logs a stage it takes 18 to 23 s, of which
11 to 16 s are system time, with about a million page faults for newly allocated tensors. Replaying
in place would remove most of that, but stage states are immutable by design.

## Absent files on a hub mirror

The first import probed for `model.safetensors.index.json` and failed on a mirror of the hub. The
client recognizes a missing file by a header that the mirror did not send, and reported its 404 as a
connection failure. The import now looks for the single file first, as `transformers` does, and
checks the status code of the underlying error.
