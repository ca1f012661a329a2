"""Has secretly drawn peers repeat results, and counts their digests."""
