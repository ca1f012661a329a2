"""Simulated hostile and faulty workers. See docs/adversaries.md.

`specification` parses and places attacks. `attacker`, `executor` and `engine` apply an adversary's
hooks to the production worker. The other modules hold the built-in adversaries.
"""
