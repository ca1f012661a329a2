# The client stored invalid batches, and recorded valid ones repeatedly

Both were found by a model tester of the clients, on real processes.

- `create_invitations(label=["forum", "2"])` stored a batch that no command could read, so `invitations` and `revoke` failed until the file was deleted.
  A `msgspec.Struct` does not check its fields on construction. The client now checks the types before it writes, and accepts NumPy's integers.
- 64 invitations from 16 threads gave 646 records. Each call sends every batch that its copy of the ledger's state lacks, and the leader appended all of them.
  It now skips a batch that it has, under a lock, because the duplicates arrive while the first append is unconfirmed.

`tests/deployment/test_client_invitations.py` shows both.
