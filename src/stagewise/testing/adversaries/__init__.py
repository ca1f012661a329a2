"""Simulated hostile workers. They alter only the tensors of the run that starts them."""
