"""The untrusted node that runs the forward and backward passes of one stage."""
