"""Attack runs: the production nodes in one process, on the simulator's host and in virtual time."""
