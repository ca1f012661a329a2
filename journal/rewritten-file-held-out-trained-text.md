# A rewritten token file held out trained text

Found by an independent model tester of the operator's tools.

**Symptom.** A corpus grew, was prepared again, and became a data revision. The held-out loss included text that the run had trained on.
Another tester showed the same for a file that was added to the text directory of a run from 0.4.0.

**Cause.** A token file holds out its end. Inserted, reordered or deleted documents move trained text there, and the ledger knew only each file's beginning.

**Fix.** Each offset begins a passage of 64 tokens, or of one sample if that is shorter. The ledger keeps the 4,096 lowest hashes of the training
passages of all revisions. A passage has *moved* if it is among these, and the new data has it only in its held-out part. A revision is refused if a
tenth of its sampled held-out passages have moved, and at least three. `init` asks the ledger, so it refuses before a coordinator would exit.

The Python files of five packages were each divided into halves A and B, with four seeds, as bytes, at a fraction of 0.02. The run had A:

| New file | Moved passages: torch, numpy, sympy, numba | transformers |
|---|--:|--:|
| B | 0 to 9% | 10 to 32% |
| B, then A | 41 to 67% | 38 to 51% |
| A, reversed | 97 to 100% | 99 to 100% |

transformers repeats much code between files, so its half B is refused. That much of its held-out part was indeed training data.

**Rejected.** Hashes of documents in `.meta.json` would miss files of other tools. Splitting token files by documents would hash billions of them at each start.
Passages at random offsets would count common boilerplate many times, and a sample of distinct hashes counts it once.

**Cost.** The first start on a machine makes a second pass over the corpus, whose result is cached. The ledger's state grows by 38 KB.
An `Epoch` record has the data's description only if that is new.

**Open.** The held-out part has about `4,096 × validation_fraction` sampled passages, so below about 0.001 even a wholly trained one passes.
A sample that covers every fraction would grow with the corpus. `test_small_held_out_part_of_a_rewritten_file_has_no_trained_text` is expected to fail.

**Tests.** `tests/data/test_passages.py`. The "new" file of `test_added_file_does_not_allow_a_larger_validation_fraction` was the old one with
one more token, which is now rightly refused. It has other tokens.

**Passages as long as a sample failed.** Only one fits into a held-out window of text, so an independent model tester's edit of a file's start passed half the time.
Below 128 tokens a sample, a passage is half of one, and at least 24 tokens.
The same tester hid a small source with a high weight behind a large one, so the limit applies to each source. And if no node runs, `init` cannot
refuse a revision, so it accepts the return to the ledger's one. `np.unique` made a start with 2,000 small files slow; a sort replaced it.

**A larger sample failed** for the open case. With 200 moved tokens among 2 million, 65,536 hashes (590 kB of ledger state) had three moved passages for 4 of 5 seeds, and 262,144 (2.4 MB) for all.
Among 20 million tokens, they had them for none and for 3.
