"""The trusted node that routes, checks and optimizes one or more stages."""
