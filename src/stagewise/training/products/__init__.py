"""Muon's matrix products, in float32, int16 or int8. Their bits depend on the processor."""
