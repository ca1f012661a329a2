"""Tensor encodings for hand-offs, weight gradients and weight replicas.

A new codec needs a name in `CompressionConfig` that ends in its bits for each value, from which
`deployment.requirements` estimates the traffic. A payload has a fixed size, and decoding must not
fail on hostile bytes of that size.

- A hand-off codec declares a true `relative_error`, from which the checks take their tolerances.
  Zeros stay zeros, and a non-finite microbatch stays non-finite. It needs a case in `is_finite`,
  `decode_cells`, `decode_tile` and `project_tokens`.
- A weight gradient codec is also unbiased and stateless. It needs a `GradientDecoder`, and a case
  in `compare_blocks`, `decode_cells` and `measure_blocks`, within `MAX_RMS_RATIO`.
- A replica delta applies bit-exactly on any CPU.
"""
