# A directory of text files trained on no end token

Found by an independent model tester of the operator's tools. An unreleased fix had caused it.

**Symptom.** After training on 3,000 short files, the model gave the end token a probability of 0.0002 at a document's end,
against 0.9998 with release 0.4.0. `evaluate` printed 7.0 where the loss on unseen documents was 0.76.

**Cause.** Release 0.4.0 held out the last files of a directory, which biased the held-out loss. The first fix, which failed, held out the end of each
file. A text file is one document, so that removed every end token from training, and the held-out windows were spliced file ends.

**Fix.** The held-out tokens are evenly spaced ranges of whole windows, which ignore the files' boundaries. No window spans two ranges.
Holding out whole files was rejected, because a directory of three books would then validate on one of them.

**Cost.** None for stored runs, which keep their split.

**Test.** `test_text_directory_is_split_into_disjoint_windows_of_consecutive_tokens`.
