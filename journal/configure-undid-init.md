# A waiting `configure` undid an `init`

Found by a model tester of the operator's tools, on real processes.

## How it showed

While `configure --set` waited for the open attempts, an `init` in another terminal removed a verifier and raised the data revision. Both changes then vanished from `run.toml` and the bundles, without a message.

## Cause

`configure` read the run file, waited for up to an hour, and wrote every key back.

## Fix

After the wait, it locks the directory and reads the file again. If that has changed, it writes only the keys that it changed itself, and asks for a repetition, which applies the rest.
It does not go on to add or remove verifiers, because the other change may have withdrawn that request.

Holding the lock during the wait was rejected, since an editor ignores it.

## Test

`test_configure_keeps_what_init_has_changed_meanwhile`.
