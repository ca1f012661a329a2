"""Adversaries, the closed-loop harness, the simulator and the history checker."""
