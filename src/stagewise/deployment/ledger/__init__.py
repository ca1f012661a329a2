"""How a command reads the ledger without a leading coordinator."""
