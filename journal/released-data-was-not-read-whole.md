# Two kinds of stored runs lost something in the upgrade

Both came from the [split by content](held-out-split-by-content.md), which removed code that seemed to serve only old programs. They were reproduced with runs that releases 0.4.0 and 0.5.0 wrote.

| Run | Release 0.5.0 | Before the fix | Now |
|---|---|---|---|
| 0.4.0, JSON Lines with CRLF in its rows | Continues | Other tokens, so it needs a new revision, and has no held-out loss | Continues with its samples and its loss |
| 0.5.0 with a second data revision, or `--from-run` on it | Has a held-out loss | None | Has one |
| 0.5.0 with one revision of text, tokens or the default corpus | Has a held-out loss | Has one | Has one |

## The reader

`data.reader_version` was removed as an option. But it is a stored format: it gives the sample IDs their tokens. It is back, for the reader only. The ledger still selects the split.
Trying both readers against the ledger's fingerprint would need no setting, but a bundle gets its tokens before any ledger is read.

## The held-out loss

Replaced data of 0.5.0 counted as unknown, so every source might have been part of it. But that release had recorded 4,096 passage hashes of each revision, and had compared each later source with them.
The decoder dropped the field, because the new split has another hash function. Two rules now use that evidence:

- A source that 0.5.0 accepted is not compared again with the data before it. Its held-out loss is as good as it was, including that release's known gaps.
- A new source is hashed with the old function, in random chunks, until 16 million tokens are read and 128 passages are comparable. That is about 3% of the size of the earlier data.

The same holds for the `trained-data.json` of 0.5.0. Data that only 0.4.0 saw, and that was replaced, stays unknown.

The wrong guess was that the fixtures cover the releases. Each has one revision of clean text. `tests/compatibility/test_data_records.py` now has what both releases record for seven further corpora.
