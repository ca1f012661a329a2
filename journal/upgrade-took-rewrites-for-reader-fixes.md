# An upgraded run took rewritten data for the effect of a corrected reader

Found by independent model testers of the fixes for [held-out trained text](upgrade-held-out-trained-text.md) and [unchanged tokens](upgrade-refused-unchanged-tokens.md).

**Symptom.** The first revision of a 0.4.0 run held out trained text if a text source had been rewritten in place, or a token file beside a `.bz2` or `.xz` source.

**Cause.** Release 0.5.0 reads three kinds of unchanged files differently: padded archives, special tokens under a Unigram tokenizer, and links without their target's index.
A mismatch with the ledger's hash was therefore excused wherever a reader might explain it. The link had no such exception, and was wrongly refused.

**Fix.** If no files have the ledger's hash, the search is repeated with the behaviour of the readers of 0.4.0, and then of 0.3.0. That identifies unchanged files, and gives the passages
on which the run trained. Any other mismatch of readable sources is a change, whatever their format. Training never uses the old behaviour.

The hash also covers the weights and `validation_fraction`. `local` compared it with an edited `run.toml` if only `--set` raised the revision, and so refused unchanged files.
It prefers the settings in `origin.json` if these have the ledger's hash.

**Cost.** A failed search reads the sources three times as often. Text that was only extended in place is refused too, as token files are, until the run has started once with its data.

**Wrong guess.** Emulating 0.4.0 alone refused the unchanged text of a 0.3.0 run, which had cut a document inside a token
(`test_run_whose_text_was_cut_inside_a_token_resumes_only_with_a_new_revision`).

**Tests.** `test_rewritten_text_of_a_released_run_is_not_held_out`, `test_rewritten_tokens_beside_another_source_are_not_held_out`,
`test_unchanged_source_that_a_release_misread_is_identified` and `test_released_run_accepts_an_edited_weight_with_the_revision_as_an_option`.

## Open: a source is gone

The one hash covers the missing tokens, so it cannot show whether a remaining file is unchanged, or whether a file at a new path has new text.
`test_moved_and_changed_data_of_a_released_run_is_not_held_out` and one case of `test_rewritten_tokens_beside_another_source_are_not_held_out` are expected to fail.

**Failed attempt: the routes.** Release 0.4.0 stored one other hash of tokens: the routes of its last 200 steps have a digest of each microbatch's input.
A prototype compared them with the window at every offset of the new held-out part. Release 0.4.0 trained 50 steps of 16 samples of 128 tokens, on 2,000 documents of 50 tokens:

| New file | Matches among 765 digests | After `backup` and `restore`, which keep no routes |
|---|--:|--:|
| Unchanged | 0 | 0 |
| New text | 0 | 0 |
| Rotated by half | 15 | 0 |
| Documents shuffled | 0 | 0 |

It finds a rotation. But a shuffled corpus, or any rewrite after a restore, gives the same result as new text, so no check of the stored hashes separates them.
The partial check was not kept: it needs a download of the routes, and duplicates in an unchanged source would match too.

**Rejected: refusing whenever a source is gone.** A run that lost a file could never again measure a held-out loss, nor could a new run from its weights.

## Open: 0.4.0 left a revision pending

An independent model tester of the tools suspected this from the code. It is reproduced only by a unit test.
If 0.4.0's `init` wrote a revision that no coordinator has applied, the bundles no longer have the paths, weights and fraction that the ledger's hash covers.
A mismatch then proves no rewrite, so `test_rewrite_under_a_pending_revision_of_a_released_run_is_not_held_out` is expected to fail.
