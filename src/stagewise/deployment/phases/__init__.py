"""Runs that continue another run."""
