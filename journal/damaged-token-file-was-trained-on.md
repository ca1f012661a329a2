# A run trained on a damaged token file

**Found by** a model tester, who replaced the second half of a prepared file with zeros, as an interrupted copy to a preallocated file does.

**Symptom.** Exit status 0, a training loss of 3.24 in place of 4.77, and a held-out loss of 5.16 in place of 4.83.

**Cause.** `NAME.meta.json` has the hash of the file, but only its token count was compared. The ledger's fingerprint protects a run from later changes, and here it recorded the damage.

**Fix.** Opening a source compares the hash. `test_token_file_that_differs_from_its_recorded_hash_is_refused` shows it.

**Cost.** The first start on a machine reads each prepared file once more, for BLAKE3. Later starts use the cached hash. A started run on a file that was edited after `prepare-data` now stops, and needs a data revision.

**The index.** A second model tester zeroed the end of the `.idx`, which has no recorded hash, and most conversations became one document. Its table of documents must now never decrease, which also covers other tools' files.
A third tester zeroed a block of the byte offsets, which the fingerprint omits, and a fourth flipped their low bits, so they must match the lengths exactly. `test_index_with_a_block_of_zeros_is_refused` shows both. Before a run's start, damage that keeps the order of the table of documents is not detected.
