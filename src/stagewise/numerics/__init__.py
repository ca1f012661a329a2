"""The numeric building blocks that the model, the codecs, the optimizer and the detector share."""
