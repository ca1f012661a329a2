"""TLS connections, identities and link emulation."""
