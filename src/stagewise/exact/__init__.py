"""The model's operations, defined so that every device returns the same bits.

`backend` is the interface, and `primitives`, `reference` and `reference_attention` are the
definition. `selection` returns the fastest back end that passes `conformance` on a device.
See docs/arithmetic.md.
"""

KERNEL_VERSION = 1
"""Increases with every change to the bits of a result."""
