# A verifier could not start on a full disk

Found by an independent model tester of the ledger's history, with `/tmp` and the bundle on one file system.

**Symptom.** A verifier was killed while a partial snapshot filled the disk. Each start then failed with "No usable temporary directory found".

**Cause and fix.** The TLS key went through a temporary file, before the node deleted its incomplete files. On Linux it now goes through
a file in memory, and the deletion precedes the opening of the ledger.

**Test.** `test_key_loads_without_a_usable_temporary_directory`.

**Cost.** On Linux, a node loads its key through `/proc/self/fd`, which must be mounted. No time was measured.
