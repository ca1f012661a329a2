# A source silently omitted or repeated files

Suspected by independent model testers of the connectors, and then reproduced.

| Source | Symptom | Cause |
|---|---|---|
| `corpus/*`, or `*.jsonl` with a directory `b.jsonl/` | The directory's files were not read | A pattern does not enter what it matches |
| `*/*.jsonl` with an unreadable directory | Its files were not read | `glob` suppresses the error |
| A directory with the link `latest -> v2` | Each file of `v2` was read twice | `glob` follows links |
| Many short token files | Files below one window were never read | No sample spans two files |

**Fix.** `init` and `local` refuse each with its cause, and `prepare-data` the first two. It already merged repeated files.
Reading the omitted files was rejected: the pattern may exclude them on purpose, and a stored run's samples must not change.
Refusing every source that loses a tenth at its files' ends was built and removed, because it refused small corpora that work.

**Cost.** Up to a tenth of a source's tokens can still go unused without a message.

**Tests.** The four tests from `test_pattern_omits_no_matched_directory_silently` on, in `tests/data/test_ordinary_files.py`.
