"""Runs a worker within its owner's limits: hours, a data cap, and other programs on the GPU.

Only the end of a process releases its CUDA context. A worker that may pause therefore computes in a
child process, and its parent imports no PyTorch. See journal/volunteer-limits.md.
"""
