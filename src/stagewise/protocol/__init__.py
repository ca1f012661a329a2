"""Message types and their framing. No I/O and no tensor library."""
