# An upgraded run refused its unchanged data

Found by an independent model tester of the upgrade. Unreleased fixes of the readers had caused it.

**Symptom.** A run of 0.4.0 neither resumed nor evaluated if its source had links to token files, a second name of one, a file
`web.jsonl.00`, or JSON without a suffix.

**Cause.** `data.reader_version = 1` filtered the new reader's results afterwards, which missed its rules for links and suffixes.

**Fix.** The version is a parameter of the functions that list files and tell their formats. One rule still applies to stored runs: a link gets
its target's index. A run that misread 32-bit tokens as 16-bit ones therefore reports other data, and needs a higher `data.revision`.
New runs also read a file once if a link gives it a second name. `init --from-run` inherited version 1, and so lost the new checks. It keeps it only if the data may be the same.
Comparing the paths failed on a moved corpus, so it compares the beginnings of the sources.

Version 1 also keeps three rarer rules of 0.4.0: an empty `.gz` is valid, a second byte-order mark stays, and brackets in a pattern's directories are pattern syntax.

**Cost.** None.

**Tests.** `test_stored_run_keeps_*` and `test_second_name_of_a_token_file_does_not_repeat_it` in `tests/data/test_ordinary_files.py`.
