"""The model's operations, defined so that every device returns the same bits.

`backend` is the interface, and `primitives`, `reference` and `reference_attention` are the
definition. `selection` returns the fastest back end that passes `conformance` on a device.
See docs/arithmetic.md.
"""

KERNEL_VERSION = 2
"""Increases with every change to the bits of a result."""
MAX_PRODUCT_LENGTH = 2**16
"""Of a dot product. Up to this length, the sum of two products of int8 limbs fits int32."""
