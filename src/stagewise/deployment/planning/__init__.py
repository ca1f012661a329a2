"""Estimates of a run's time and resources."""
