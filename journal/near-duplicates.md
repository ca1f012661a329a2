# Near-duplicates in the held-out loss

A known issue of release 0.6.0. A model tester added an exact form of it: a small source holds out keys above `validation_fraction`,
and a larger source trained on its copy of such a document.

**Cause.** A segment's side follows from the hash of its whole content, and nothing compared the sources of one mixture.

## Options

| Option | Result |
|---|---|
| Key the split by a MinHash | Changes the training samples of stored runs, and an edit keeps the side only with some probability. |
| Remove the copies from the training part | The same change of stored runs. |
| Use the 4,096 passages that the first scan samples | They give a fraction, and cannot name a segment. That was the warning of 0.6.0, whose second sample is now deleted. |
| Index all held-out passages | 2% of a terabyte. |
| **Check only as much held-out text as a loss can use, in a second pass, and omit what recurs** | Chosen. The training samples do not change. |

A passage counts as shared if any segment with *another key* has it, held out or not. The result then does not depend on the splits in force, which only the
ledger knows, so the pass runs when the process starts and not when it takes the lead. Exact copies are compared by key, under the splits in force.

The ledger records the omitted keys. Otherwise the removal of the source with the copies would make the originals look clean.

## The passage length and the threshold

32 tokens cannot see a document of 20. A fixed 8 flags most text that is read as bytes. So the length follows from the entropy of single tokens and from the size of the corpus:
`ratio * log2(token_count) / entropy`. The table has the share of the held-out segments that were omitted, with samples of 1,024 tokens and a fraction of 0.1.
"Prose" is this journal, and its copies have one word in 10 or 20 replaced at random. "Code" is Python's standard library with its tests, which has real copies too.

| Ratio, threshold | Prose, no copies: bytes, SmolLM2 | One word in 20 | One in 10 | Code: bytes, SmolLM2 |
|---|---|---|---|---|
| 3, 1/3 | 16%, 1.1% | 100%, 100% | 100%, 100% | 80%, 18% |
| 4, 1/3 | 2.3%, 0% | 100%, 100% | 100%, 95% | 52%, 10% |
| 5, 0.2 | 1.1%, 1.1% | 100%, 100% | 100%, 98% | 67%, 16% |
| 5, 1/3 | 1.1%, 0% | 100%, 99% | 100%, 90% | 37%, 8.0% |
| **5, 0.4** | 1.1%, 0% | 100%, 98% | 99%, 77% | 27%, 6.3% |
| 5, 0.5 | 1.1%, 0% | 100%, 95% | 93%, 46% | 16%, 4.4% |
| 6, 1/3 | 1.1%, 0% | 100%, 98% | 99%, 80% | 26%, 6.3% |

The omitted segments are the more predictable ones, so the loss of a corpus such as code rises, even where no document is a copy.

## Wrong guesses

- That indentation explains the code's 27% as bytes. Ignoring passages of low entropy gave 22%, and was dropped.
- That ignoring the passages of a template suffices. Those that end one token after it are shared by a tenth as many documents, and made a corpus with one system prompt
  all duplicates. Every passage that overlaps a template is now ignored.
- That the second pass would cost 2 ns a token. It took 9.5 on one busy core: 4 for the hashes, 3 for the filter and 2.4 for the search. Its chunks are independent, so up to 8 threads now share them.

## Cost

Opening the data on 3 shared cores, with an empty cache, old and new alternately, three runs each:

| Tokens | 0.6.0, s | Now, s | Cached: 0.6.0, now |
|--:|--:|--:|--:|
| 30 million | 0.17 to 0.27 | 0.55 to 0.63 | 0.01, 0.12 |
| 500 million | 2.8 to 3.0 | 4.9 to 5.5 | 0.01, 0.2 to 0.3 |

Any change of the mixture repeats the second pass over all files. The held-out samples of a stored run can change at the upgrade, so its curve can have a step there.

**Tests.** In `tests/data/test_held_out.py`: `near_duplicates_are_not_held_out` (formerly expected to fail), `only_the_edited_copies`, `in_a_removed_source`, `small_source_holds_out_no_document`
and `on_which_a_lower_fraction_trains`. The corpus of `tests/deployment/test_trained_data.py` was one sentence 50 times, which now rightly has no held-out loss, so it has random words.
