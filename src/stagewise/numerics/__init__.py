"""The numeric building blocks that the model, the codecs, the optimizer and the detector share.

Measured hot spots are numba functions with the decorator `jit.compile_kernel`. A kernel belongs in
the package that uses it, unless several do. An edit to any module with kernels recompiles them all.

- Kernels do not check indices. Check the size of a peer's payload before the call.
- The optimizer and replica deltas must be bit-exact on every CPU, because logs are replayed and
  replicas are hashed. They use neither `fastmath` nor `numerics.vectors`.
- A kernel with a signature compiles on import, so `stagewise --help` and `status` must not import
  one. Others compile at their first call, which `model.warm_up` makes before a task has a deadline.
- What workers compute is defined in `exact`. Its kernels use `exact.cpu.vectors`.
- A function that only kernels call is a `jit.compile_helper`, which compiles faster.
"""
