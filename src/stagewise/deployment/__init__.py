"""The run file, the run directory, and the start-up of one node."""
