# The held-out part is selected by content

## Problem

Release 0.5.0 held out the end of each token file, and windows at fixed offsets of each text document. Any rewrite
moved trained text there. About twenty bugs had been fixed by refusing such revisions, for which every command needed the
earlier data: a search for moved files, an emulation of two releases' readers, and three side files. Six ways to a wrong
held-out loss remained, and two wrong refusals. In each, a command lacked evidence and had to choose between accepting and refusing.

## Options

Only the last was built. The others were rejected by argument, so their numbers are calculations.

| Option | Why not |
|---|---|
| Key a document by a hash of its first tokens | It survives appending. But documents with one system prompt or licence header share a key, so 2% of such corpora would be held out whole. |
| Key it by the lowest hash of its passages (MinHash) | An edit keeps the key only with a probability equal to the similarity. Boilerplate again joins documents. |
| Hold out a span after each marked passage, without any state | Reordering a file without boundaries creates new passages at the junctions. About span / document length of the held-out spans are then trained text. |
| Freeze a held-out file, and filter all training data against it | It is exact, also for near-duplicates. But each revision rereads the whole corpus, and a later source's held-out part still cannot be compared with deleted data. |
| Index all trained passages | One 4-byte hash for 64 tokens is 30 GB for a terabyte, on every coordinator and in every backup. |
| **Key each segment by its whole content, and keep two small samples of each revision in the ledger** | Chosen. |

The hash alone keeps unchanged text on its side, which also covers a subset that is too small for any sample to notice. The
passage sample recognizes a rewritten source, and the list of held-out keys then says exactly which of its segments are clean.

The second decision removes the refusals. The coordinator, which always has the ledger, omits whatever it cannot show to be clean.
A command without evidence can therefore accept a revision, and no side file decides whether a loss is right.

## Details

- A cut needs a minimum distance from the previous *candidate*, not from the previous cut. Otherwise the cuts depend on all
  earlier tokens. Periodic text has no usable candidate, so a cut is forced after four samples.
- The length of a segment follows the sample's. A fixed 4,096 tokens would leave a small corpus one segment, and a fixed 256 would
  give a held-out loss without long context. `--from-run` therefore has to pass `data.split_length` on.
- Text is tokenized once into a file that is named after its input. Token files that the user names are not copied, because a corpus
  can have terabytes. Their hashes are in the ledger, and a write during a run ends the coordinator.
- The positional rules stay, in one module. Dropping them would reshuffle a running 7B run in mid-pass and end its held-out curve.
  The ledger selects them for each source, so no setting does. Digests that release 0.5.0 computed test 5,000 training and 300 held-out samples.
- The default corpus keeps its tail split, so that published losses stay comparable. Another Python release makes it a changed
  positional source, without a held-out loss.
- `trained-data.json` of 0.5.0 counts as unknown data. Its entries could describe rewritten files, and nothing marks those.
- A sample is a list of token ranges, and `Shard.find_document_boundaries` reads the `.idx`. An attention mask can follow from both,
  and a loss mask can be a parallel file that is read by the same ranges, under `format_version = 2` of `.meta.json`.

## Measurements

400 seeds of `test_random_revisions_hold_out_no_trained_text`, each with four revisions, had no trained 6-gram in a held-out sample.
A text run with two revisions, created by 0.5.0 and continued for three steps by both releases, gave the same losses to four decimals.

| First `init` with 2 billion byte tokens, one core | Seconds |
|---|--:|
| 0.5.0, which only samples passages | 9.3 to 9.5 |
| The first version | 17.8 |
| Now | 10.8 to 11.7 |

On 500 million tokens, in single runs, the scan took 3.8 s. Chunks of 2^18 tokens gave 2.8 s, and larger ones were slower.
Keeping the index mapped gained 0.6 s with 2^17, and nothing measurable with 2^18. Reused buffers gave 1.7 s, or 3.4 ns a token for about
eight NumPy passes. A fused kernel might reach 1 ns, but `init` and coordinators load no kernels, and the result is cached.
The cache's key was the file's status, which a new file lacks for 3 s. With the content hash as the key, a second `init` of 2 GB of text fell from 16.9 to about 3 s.

## Wrong guesses

- That a content hash alone is enough. Appending one token to every document redraws every key, and 98% of the new held-out part is trained text.
- That it handles all duplicates. A file without boundaries that contains its text twice still had 9 trained 6-grams in its held-out part,
  from the segment at the junction. Near-duplicates remain a known issue, and `init` estimates them from the same scan.
- That the ledger's state needs no migration, because it is derived. Nodes store a checkpoint of it, whose key needed a new version.
- That a source's ID identifies its tokens. It covers the file's bytes, and a derived byte run tokenizes to 16 bits, so it lost the held-out
  part of an upgraded source. Sources are now matched by a hash that ignores the dtype.
- That `Unpinning` could go with the other code for earlier releases. Without it, no worker of a 0.3.0 run can move, and a stage that loses
  its workers stalls (`test_workers_that_enrolled_without_is_pinned_move`). Only the invitation has the missing field, so the record is its migration.
