"""Tensor encodings for hand-offs, weight gradients and weight replicas. See docs/compression.md.

Audits compare hashes, so whatever a worker encodes or decodes has the same bits on every device.
Each such method has a `*_with_torch` twin, which is its definition and runs on accelerators. A CPU
uses a fused kernel. A change to the bits needs new hashes in `codecs.conformance`, and a new
`KERNEL_VERSION`.

A new codec needs a name in `CompressionConfig` that ends in its bits for each value, from which
`planning.requirements` estimates the traffic. A payload has a fixed size, and decoding must not
fail on hostile bytes of that size. A tensor that would not decode finitely has an empty payload.

- A hand-off codec declares a true `relative_error`, which the statistical checks use, and a
  token of zeros stays zero. It needs a case in `measure_magnitude`, `decode_tile` and
  `project_tokens`.
- A weight gradient codec is also unbiased and stateless. It needs a case in `add_values` and
  `measure_blocks`.
- The format of a replica delta is stored in update logs.
"""
