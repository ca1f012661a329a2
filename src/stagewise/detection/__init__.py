"""The detector: statistical checks, peer audits and the eviction policy."""
