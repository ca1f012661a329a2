"""Pipeline-parallel training on untrusted machines, with every hand-off verified."""

__version__ = "0.4.0"
