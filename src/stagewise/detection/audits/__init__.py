"""Peer audits: what a worker claims, what a peer measures, and who is right when they differ."""
