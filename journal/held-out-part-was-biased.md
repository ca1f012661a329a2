# The held-out part had no end token, or was half of the data

Found by an independent model review of tests that had been weakened.

**Symptom.** Long text documents never had their end held out. Token files of two samples held out half of their tokens at any fraction.

**Cause.** A document's windows stopped before its tail. The minimum of one held-out sample applied to every file.

**Fix.** A document's last window ends with its end token. A short token file holds out a sample with the probability that gives the fraction,
decided by its content, and each source has at least one. Runs of 0.4.0 keep their split.

**What failed.** The first change alone left 59 of 300 end tokens in training at a fraction of 0.5, because a run of training tokens dropped its partial window
at the end. Every run drops it at the start.

**Cost.** None measured.

**Tests.** `test_split_of_text_holds_out_end_tokens` and `test_short_token_files_are_not_half_held_out_silently`.
