# A next phase renamed its verifiers

Found by a model tester of the operator's tools, on real processes.

## How it showed

A run had verifiers A, B and C, and its next phase got `--verifier B,C`. Connected workers followed. Offline workers and unused invitations dialled B and C without end: "certificate is not valid for 'verifier-1'".

## Cause

A name is an index in the list, so B became verifier-0, and a worker accepts only the name that it knows for an address.

## Fix

`init` puts each address that the predecessor has at its previous index, and prints the names. New addresses fill the gaps, and the remaining gaps are `"removed"`.

Trying every name at every address was rejected. It slows each failover of each worker, and the worker does not know a name that the new phase adds.

## Tests

`test_verifier_keeps_its_index_with_its_address` and `test_verifiers_keep_their_names_and_no_phase_has_outdated_settings`.
