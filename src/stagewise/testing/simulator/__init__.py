"""A seeded, deterministic simulator that runs the production nodes on fake machines."""
