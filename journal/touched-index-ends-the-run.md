# A `chmod` of an index ended the coordinator

A model tester found it with `data.mask_documents`, where every sample reads the `.idx`. The index compared only `st_ctime`. Token files had had the same bug.

The index is now hashed again when its status changes. A masked run also keeps it mapped, so that it outlasts a move as the tokens do. A map holds a descriptor, so with
over 4,096 files it is still mapped for each call: a `chmod` or an equal copy is then harmless, but a move ends the coordinator.
No other data file is compared by status: `.meta.json` is read once, and a checkpoint's hash is computed again.

The test is `test_index_with_the_same_content_stays_readable`.
