"""Tensor encodings for hand-offs, weight gradients and weight replicas."""
