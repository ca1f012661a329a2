# Sampling as a pure function of the sample ID

## Problem

A requeued sample, a standby coordinator and the single-process reference must all read the same
tokens, and the ledger should store the data cursor as one integer. A restart must not take longer
with a larger corpus.

## Shuffle

| Option | Start-up | Memory | A step of 256 | Result |
|---|---|---|---|---|
| Random offsets, as in nanoGPT | none | none | not measured | Rejected: with replacement, one pass misses 1/e = 37% of the corpus. |
| `rng.permutation`, 12.8 million windows (50,000 steps) | 0.77 s | 102 MB | an array look-up | Rejected |
| The same, 100 million windows | 8.9 s | 800 MB | | Rejected: a standby pays this, again at each pass, and NumPy does not promise the same stream across versions. |
| **Feistel network with cycle walking** | none | none | 0.15 to 0.29 ms | Chosen |

An affine map `(a * i + b) mod n` also has random access. It was not built, because consecutive
samples would be a fixed distance apart. The Feistel network is unbalanced, so that the domain is at
most twice the size and a value needs under two walks on average. A whole step of 256 × 512 tokens
takes 1 to 2 ms from a 2 GB file.

## Mixtures

Drawing the source from a hash of the ID is the obvious way, but sampling without replacement then
needs the number of earlier IDs that drew the same source, which is not available by random access.
Interleaving by `floor(n * share)` gives that count in closed form. It uses exact fractions, because
a floating-point product would eventually give two IDs the same position.

The first version passed every ID down a chain of all sources, and summed the remaining weights at each.
Milliseconds for a step of 256 × 512 tokens, three runs each on a busy machine:

| Sources | 1 | 32 | 300 | 2,419 |
|---|---|---|---|---|
| Chain | 5.3 to 5.9 | 12.4 to 12.7 | 155 to 169 | 7,372 to 7,682 |
| **Tree, and one permutation call for all sources** | 2.5 to 2.8 | 4.3 to 4.4 | 4.8 to 5.4 | 5.8 to 6.9 |

Caching the sums would have kept the order of samples, but the cost would still be linear. The tree
ends in chains of up to 32 sources, so smaller mixtures give the same samples as before. With 33, 300
and 2,419 sources, a source's position differed by at most 3, 11 and 16 samples, at 200 points of a run.

## Held-out split

A random subset of windows is the most representative split, but each held-out window then has its
own document's neighbouring windows in the training set, and with a stride of `sequence_length` it
shares a token with them. The tail of each file has neither problem, and it does not move with the
seed. It is unrepresentative if the corpus is sorted, so the default corpus orders its files by a
hash of their path.

## Reading other tools' files

The layouts were checked against `dev/data/data_common.py` in llm.c, `indexed_dataset.py` in
Megatron-LM and `data/openwebtext/prepare.py` in nanoGPT. The constants of llm.c's Llama 3 variant
were checked against copies of a later version of that file. Three silent misreads needed a refusal:

- All three use `.bin`. An int32 Megatron-LM file without its index is a valid nanoGPT file in which
  every second token is 0, and it passes the range check.
- nanoGPT and llm.c put the validation file in the same directory as the training files.
- Byte tokens are within every vocabulary, so a pretrained model would train on them without error.
  `prepare-data` therefore records a fingerprint of the vocabulary.

The first test for int32 compared the median of the lower halves with the upper halves, in the first
4,096 values. It missed int64, where half of those "lower halves" are zeros too. A test for each type
would miss the next one, so the check now compares the number of distinct bytes at offsets 0, 2, 4 and
6 of each 8, in blocks across the file. A strictly periodic uint16 corpus can fail it, and must then
be saved as `.npy`.
