"""Backups, and restores from them."""
