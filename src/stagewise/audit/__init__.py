"""Checks the files of a run directory against the guarantees, without trusting any node."""
