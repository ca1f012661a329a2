# An export or a backup into a mount point failed at its end

Suspected by an independent model tester of the connectors, and then reproduced.

**Symptom.** With an empty volume as the output directory, the command wrote everything to the volume's parent, and then failed.
A shell inside an ordinary empty output directory saw no files afterwards.

**Cause.** Both commands staged beside the output directory, and replaced it with a rename.

**Fix.** `stage_directory` stages inside a directory that exists, and moves the entries singly. The file that makes the result loadable,
`config.json` or the manifest, moves last.

**Cost.** A killed command leaves a hidden staging directory there. At first that blocked the next attempt, as a tester of this fix showed. The next attempt deletes it.
Another tester showed that this deleted the files of a running backup, which then reported success. Each command therefore locks the directory first.

**Test.** `test_existing_output_directory_is_not_replaced`, and `tests/test_files.py`.
