"""The statistical check of weight gradients."""
