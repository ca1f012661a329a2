# One configuration

Each node read its own run file. A verifier that missed a restart trained at the old learning rate,
and the audit passed. Workers kept their first codec, so a new `compression.hand_off` evicted them.

The shared settings are now a ledger record. The coordinator and each stage put the hash of the
configuration that they really used into the commit, and the ledger rejects any other hash.

## Whose file wins

These options were compared on paper; only the last was built.

| Option | Result |
|---|---|
| The leader's | A standby with an old file undoes the change at the next failover. |
| A file whose hash the ledger has never seen | A value can never return to an earlier one. |
| None; only a command | `init`, copy and restart, the documented procedure, would silently do nothing. |
| The higher revision, which the commands increase | Chosen. A hand edit in a bundle has the ledger's revision with other values, and is refused. |

## Details

- The record is a flat map, not a typed `RunConfig`. A typed record gives a key that it lacks the
  default of new runs. `STORED_RUN_DEFAULTS` supplies such keys for records, run files and `origin.json`.
- Any change reloads the stage. Updating a live stage would be faster, but each component would need
  its own update path, and changes are rare.
- A worker learns its codecs at `Join` and is served after `Ready`, up to ten minutes later. The verifier
  refuses a `Ready` if the settings changed in between.
- `configure` first wrote the run file after the leader's reply. In a run with random changes and killed
  nodes, one lost reply left the file behind the ledger, and later changes were refused as outdated.
  It now writes the file first, so repeating the command is safe.
