"""Token files and the deterministic sampler."""
