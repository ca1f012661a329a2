"""How a command fetches a run's blobs, and writes its output whole or not at all."""
