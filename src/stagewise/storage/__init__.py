"""The ledger, the blob store and their replication."""
