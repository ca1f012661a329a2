# A failed download gave a traceback

This was a known issue of 0.4.0, and two independent model testers met an `OverflowError` in the hub's client.

**Cause.** `model/repository.py` caught `OSError` and `ValueError`. The errors of the HTTP client derive from
neither, and an error without a message raised `IndexError` in the handler.

**Fix.** Every error of the download becomes a `CheckpointError` that names the file and the error's type.

**Test.** `test_failed_download_names_the_file_and_the_cause`.

**Cost.** A programming error in the hub's client also shows without a traceback. A successful download is unchanged, and nothing was measured.
