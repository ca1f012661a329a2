# Tokenizing large corpora

## Problem

A run of 50,000 steps reads 6.6 billion tokens, about 26 GB of text. `prepare-data` must stream, and
one text file can be gigabytes long.

## Where the time goes

SmolLM2's tokenizer, Python source in documents of 4,000 characters, 2 threads, a busy machine. Two
runs each.

| Option | MB per CPU-second |
|---|---|
| `encode_batch` | 1.55, 1.71 |
| `encode_batch_fast`, which computes no offsets | 2.19, 1.63 |
| The same, with conversion to an array | 2.02, 1.86 |
| A Python cache of tokens by word, first pass over 11 MB (one run) | 1.84 |
| The same cache with every word present (one run) | 12.7 |
| Reading and writing alone (the byte tokenizer), in MB per second of wall time | 151 to 563 |

The whole command reaches 4.3 MB/s on 2 threads over 2 GB, so it is at the library's rate, and the
noise between runs exceeds what the Python code adds.

The word cache was the only option with real headroom, and it was rejected. Its 12.7 is an upper
bound at a hit rate of 100%, and on new text it gained nothing. It holds the GIL, so it would need a
process pool to beat the library's own threads on a machine with more than 6 cores. It is also exact
only for tokenizers that never merge across a space. The library's scaling beyond 2 threads was not
measured.

## Cutting long documents

Cutting at line ends is the usual method, and it changes tokens: GPT-2's pattern splits `"\n\nx"` as
two newline tokens, but `"\n\n"` at the end of an input as one. Cutting between a word character and
a following space or newline is safe for byte-level patterns. It is still wrong for SentencePiece
vocabularies, which prepend a space to every input. Prefixing each continuation with a dummy word
and removing that word's tokens is exact for both, and the tests compare with the whole document.

That test first failed with a fragment length of 24, because
`add(left, right):\n    return` has no such boundary for 24 characters. The fallback cut can change
tokens. At the real length of 16,384 it applies only to text without spaces, or to encoded data.

## Output format

Megatron-LM's pair was chosen over llm.c's single file, whose header limits it to 2^31 tokens and
which has no one-byte type. nanoGPT's has no length, so it cannot reveal truncation.

## Defaults that lose data

A `tokenizer.json` can store a truncation length, which `encode` applies silently. Truncation and
padding are switched off after loading.

## A cut inside a token

The benchmark's count for one large text file was off by 1 in 3.2 million with SmolLM2's tokenizer. The
alias table of `locale.py` has no letter before a space for 16,384 characters, so it is cut inside a run of
spaces. At first we left this, because text sources are fingerprinted by their tokens, so a stored run
would refuse its own data. But it is a wrong answer, and text without spaces gets it at every cut.

| Option | Outcome |
|---|---|
| Also split after punctuation | Exact for `locale.py`, but still a guess about the tokenizer, with a blind cut behind it. |
| Overlap the fragments, and select tokens by their offsets | Not built. In a long run of digits or spaces the two sides can disagree, which loses or repeats text. |
| Never cut without a word end before a space | Not built. A Chinese text file would be one input of the tokenizer. |
| Tokenize 64 characters on each side of a word end, with and without the cut, and cut only if they agree | Chosen. Without such a boundary the fragment grows, up to a refusal at 4 million characters. |

Surplus tokens against the tokenization of the whole document, before the change. After it, all twelve
token sequences are equal to the whole document's.

| Text | SmolLM2 | GPT-2 | T5 |
|---|--:|--:|--:|
| The standard library, 11 MB | 1 | 1 | 1 |
| Random Chinese characters and punctuation, 500,000 | 0 | 0 | 29 |
| Base64, 533 KB | 4 | 4 | 12 |
| Minified JSON, 640 KB | 6 | 15 | 12 |

Keeping the old splitter for stored runs was rejected: it would be a second tokenization path for ever.
Such a run exits with the remedy, `data.revision`, and the changelog has the step.
