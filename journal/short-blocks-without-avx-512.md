# Without AVX-512, uploads with blocks of 8 values were decoded wrongly

**Found by** the tests of the stored runs, on a machine with only AVX2. Their hidden size is 8, and they stalled as `diverged`.

**Symptom.** The decoded gradient had a relative error of 1.3 in `int8`. Every honest upload violated the checksum, so nothing was committed. A model with one stage has no checksum, and would have trained on it.

**Cause.** `transpose_tile` wrote 16 values for each block, and relied on the next block to overwrite the surplus. With 256-bit vectors, `transpose_rows` stores the second halves of eight rows after their first halves, so the surplus won.

**Fix.** A tile of shorter blocks is transposed value by value. The other callers of `transpose_rows` write rows of 16 values that do not overlap.

**Cost.** Not measured. It affects only shapes whose block size is 8.

**Test.** `test_blocks_that_are_shorter_than_a_vector_are_decoded`. The earlier tests of such sizes compared the decoder only with itself.
That test passes without the fix on a processor with AVX-512. `test_tile_is_transposed_and_nothing_after_it_changes` fails on both kinds, because the last store also ended 32 bytes after the tile.

**Wrong guesses.** Release 0.6.0 has the fault, but every earlier run of the suite had AVX-512. So a second search suspected the latest changes of the data and of the deltas first, and then the hand-offs' baseline, which had no flag.
