"""The relay node, and all work on the bytes of hand-offs, which a verifier without relays runs."""
