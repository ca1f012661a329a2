# A backup's run file had wrong relative paths

Found by an independent model tester of the operator's tools. `local` on a restored directory did not find `../corpus.txt`, because the
run file was copied byte for byte. The backup now has absolute paths wherever the file would mean something else in another directory.
Rendering the file anew was rejected, because it loses the operator's comments. There is no cost.

**Test.** `test_backup_keeps_the_meaning_of_a_relative_path` in `tests/deployment/test_trained_data.py`.
