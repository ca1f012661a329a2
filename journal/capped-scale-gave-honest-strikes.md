# Two faults of the new upload sample

An independent model tester of the audits found both in honest runs, before any release had them.

**A capped scale gave strikes.** The `int0.5` encoder [caps a scale](upload-sets-its-own-tolerance.md), but the test of whole blocks
still required the uncapped one. With blocks of 16 values, that gave 3 and 7 strikes in two runs of 150 steps: such blocks are rare,
but large, and so they are drawn. The test accepts the cap where the uncapped scale is larger. See `test_capped_scale_matches_but_no_other`.

**Rows narrower than a block stopped the run.** `measure_upload` assumed that only one row ends in the last block, and raised an
`IndexError`. `test_honest_upload_is_confirmed` has such rows at the end of a stage.

My own test had used only the last stage, and a few seeds. After the fix, 2,446 random honest uploads of 12 widths, all codecs and 7
distributions passed with *every* block checked.

**Cost.** The test of a block accepts one more scale, the cap. It was not measured.
