# An export needed the hub although its tokenizer was cached

Found by an independent model tester of the operator's tools.

**Symptom.** Offline, the export of a run whose data named a hub tokenizer failed on `chat_template.jinja`.

**Cause.** `prepare-data` caches only the files that it reads, and the export treated an optional file that it could not look up as an error.

**Fix.** It omits such a file with a warning, as the copy of a checkpoint's metadata does.

**Cost.** An offline export can lack a chat template.

**Test.** `test_cached_tokenizer_is_exported_without_the_hub`.
