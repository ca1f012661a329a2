# An added file let trained tokens become held-out

Found by two independent model testers of the operator's tools.

**Symptom.** A data revision added one token file to a directory, and raised `validation_fraction`. The held-out loss of random text fell from 8.48 to 1.40.

**Cause.** The first fix refused a larger fraction only while a source had the same fingerprint, and any added file changes that.

**Fix.** The ledger stores the 64 lowest hashes of the beginnings of each source's files, or of its documents. A shared hash forbids the rise.
The selection is weighted by length: without that, a tester displaced the hashes of five books with 5,000 short rows.
Refusing every rise was rejected, because it is right for entirely new data.
A revision is also refused if it replaces text by its token file, or changes `data.reader_version`, since the same tokens would be split differently.

**Cost.** 64 hashes for each source. Rewritten files need a [sample of passages](rewritten-file-held-out-trained-text.md).

**Test.** `test_added_file_does_not_allow_a_larger_validation_fraction`.
