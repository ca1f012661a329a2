# An unused `STAGEWISE_RUN_DIR` failed a command

A model tester ran `stagewise status DIR` while the variable named a missing directory, and got "Invalid value for '--run-dir'".

**Cause.** The option validated the variable, although `DIR` takes precedence.

**Fix.** The option reads the variable only without `DIR`, in every command.

**Test.** `overrides_a_missing_directory_in_the_environment`.
