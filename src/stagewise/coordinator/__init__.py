"""The node that plans, seals and commits steps."""
