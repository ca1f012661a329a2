# Every backup of over 30 s failed

Found by an independent model tester of the operator's tools.

**Symptom.** After the whole download, `backup` ended with "the peer was silent or trickled a frame for 30 s". No run of real size
could be backed up.

**Cause.** The connections that had read the ledger belonged to an event loop that did not run during the download, so they sent no
keepalive. The entries were then read from the closed connections, with no retry. The existing test delayed a backup by a few steps only.

**Fix.** The backup opens the ledger again after the blobs, copies it up to the hash that it had seen, and tries other copies
if a verifier fails meanwhile. Copying the ledger first was rejected: it has 500 MB at 50,000 steps, and the blobs are not leased until then.

**Cost.** One more read of the ledger's state.

**Test.** `test_backup_outlasts_its_first_connections` in `tests/deployment/test_restored_history.py`.
