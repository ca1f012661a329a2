# A directory of text files trained on no end token

Found by an independent model tester of the operator's tools. An unreleased fix had caused it.

**Symptom.** After training on 3,000 short files, the model gave the end token a probability of 0.0002 at a document's end,
against 0.9998 with release 0.4.0. `evaluate` printed 7.0 where the loss on unseen documents was 0.76.

**Cause.** Release 0.4.0 held out the last files of a directory, which biased the held-out loss. The first fix, which failed, held out the end of each
file. A text file is one document, so that removed every end token from training, and the held-out windows were spliced file ends.

**The second attempt** held out evenly spaced ranges of the joined files. A revision that added one file then moved every range onto trained tokens.
**The third** split by documents only if the source had several files. A tester added a second file, and the held-out loss fell from 8.06 to 0.63.

**Fix.** Each document's own content decides. A short one is held out whole, with the probability `validation_fraction`. A long one gives
whole windows, selected by their index. One range in its middle would move when text is appended. Holding out only whole files was rejected, because a directory of three books would validate on one of them.

**Cost.** Each held-out range leaves up to one window unused. A corpus too small for one such window uses the smallest fraction that gives one.
It first held out its end, which a tester reached from trained text by lowering the fraction. Stored runs keep their split.

**Open.** An independent model reviewer of the tests found that appended text can move part of a document's last two windows from training
into the held-out part: for 9 of 114 lengths at a fraction of 0.1 (`test_appended_text_moves_no_trained_token_into_the_held_out_part`).
An index of its own for the partial last window removed all 9, but left only 33 of 300 end tokens in training at a fraction of 0.5.

**Tests.** `test_text_directory_is_split_into_disjoint_windows_of_consecutive_tokens` and `test_added_text_files_move_no_trained_token_into_the_held_out_part`.

**A second attempt at the open case failed.** With a fixed grid, a held-out partial window joined the short documents, and each training run kept the alignment with the most end tokens.
The tests of appended text passed, but samples were no longer consecutive text, which failed 7 tests of the split.
