"""The start-up of one node on a real machine."""
