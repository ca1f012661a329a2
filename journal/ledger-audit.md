# Auditing 17 copies of a 50,000-step ledger

## Problem

A finished run has 17 copies of a 454 MB ledger. One replay costs about 180 µs a step, so replaying
each copy would take about 150 s.

## Options

Measured on 4,000 steps of 16 stages with 30 contributors each, on a machine under other load:

| Option | CPU µs a step | Wall µs a step |
|---|---|---|
| One replay alone (two runs) | 223, 183 | not measured |
| One replay, then compare the bytes of 16 copies in Python | 466 | single-threaded |
| Compare inside SQLite, one statement and one thread for each copy, during the replay | 315 | 153 |

The last option is chosen, and takes 10 s on 50,000 steps. A copy that differs is replayed by
itself, so the message names the invalid record and not only the difference. What remains is the
replay: a fifth is decoding, and the rest is spread over the per-stage rules. A vectorized second
implementation of the rules would be faster, and was rejected so that they exist once.

## A running run

Verifiers delete a superseded detector blob within a second, well before a long replay ends. So a
missing blob is a violation only if the newest ledger still names it. That lookahead includes
unconfirmed entries, because the confirmed length is saved without `fsync` and can trail the
deletion after a power loss.

## What went wrong

After a 60-step run, `ledger.sqlite` was 4 KB and every record was in the write-ahead log, because
the launcher kills its nodes. SQLite reads a damaged write-ahead log as a shorter one, so tampering
there would look like a node that is behind. `flush_ledger` moves the records into the main file,
where each has a checked hash, and the audit warns about a copy that is behind.
