"""The run file: its layers, its checks, and the changes that a run allows."""
