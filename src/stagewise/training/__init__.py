"""The optimizer and the durable state of one stage."""
