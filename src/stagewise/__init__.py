"""Pipeline-parallel training on untrusted machines, with every hand-off verified."""
