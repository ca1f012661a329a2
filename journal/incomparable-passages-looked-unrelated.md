# Text whose passages could not match looked unrelated

Found by a model tester on release 0.6.0, in two forms.

- After a larger vocabulary with 300 frequent words, 32 of 34 held-out documents had been trained on.
- After a shuffle of documents under 32 tokens and a higher `validation_fraction`, 96 of 143.

**Cause.** A source counted as unrelated if under a tenth of its passages were in an earlier revision's sample. But a passage with a new token, or across two documents,
cannot match even if the text is the same. No evidence was taken for evidence of no overlap.

**Fix.** The comparison first estimates, from the held-out segments, which fraction of the passages *could* match. It scales the overlap by that fraction, and calls the source
incomparable if fewer than 16 such passages are in the sample's range. An incomparable source already kept the earlier fraction, which is enough if equal text has equal keys. With other added
words it has not, so the source has no held-out loss. A source from the smaller tokenizer after one from the larger is always incomparable, since the sample does not mark its passages.

Token files now record their tokenizer's size and which added tokens are ordinary words. Special tokens do not count, or every fine-tuning with a new chat template would lose its loss.

| Rejected | Why |
|---|---|
| Any new added token ends the held-out loss | One tag in each document would be enough, although nine tenths of the passages can be compared. |
| Hash the text instead of the tokens | Stored ledgers and other tools' token files have no such sample. |
| Compare the held-out keys too | It finds the shuffle only if the earlier fraction was above 0. |

**Cost.** A corpus in a new language, with a vocabulary that was enlarged for it, has no held-out loss, and needs `evaluate --data`. A ledger of 0.6.0 does not say which tokens its tokenizer had, so there every added word counts as new.

**Tests.** `tests/data/test_held_out.py`: `shuffled_short_documents`, `other_added_words`; `rare_added_word` shows that unrelated text keeps its loss.
