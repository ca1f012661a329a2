"""The detector: gate, strikes, checksum and bounded influence. No I/O."""
