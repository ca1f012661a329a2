"""Records what the clients of a real cluster send and receive, and checks that record."""
