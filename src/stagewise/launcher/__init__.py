"""Runs a whole cluster on one machine, with one process for each node."""
