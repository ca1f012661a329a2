# With many token files, a moved index ended the coordinator

The rest of [an earlier bug](touched-index-ends-the-run.md). In a masked `local` run on 5,100 token files, a move of the `.idx` files ended the coordinator at once.

**Cause.** Python's `mmap` keeps a file descriptor, so with over 4,096 files an index was mapped again for each call.

| Option | Result |
|---|---|
| Raise the limit on open files further | The hard limit was 20,000 on the test machine |
| Read the indices into memory | 20 bytes for each document |
| `mmap.mmap(trackfd=False)` | Needs Python 3.13 |
| **Call the C library's `mmap`** | Chosen. Every index is mapped once, and the threshold and the second mode are deleted. |

The same run then committed all its 40 steps.

**Tests.** `index_holds_no_file_descriptor` and `same_content_stays_readable` in `tests/data/test_chat_samples.py`.
