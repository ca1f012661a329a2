"""A verifier's side of its relays, which carry the hand-offs and the operands of audits."""
