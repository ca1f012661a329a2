"""The statistical checks of activations, token losses and input gradients."""
