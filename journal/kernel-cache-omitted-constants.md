# The kernel cache omitted the modules that only define constants

Found by a model's review of the code of release 0.6.0.

**Symptom.** After a change of `MAX_QUOTIENTS`, `encode` ran the old machine code and differed from `encode_with_torch`.
With an empty cache they agreed. A worker whose cache outlived such an upgrade would compute other bits than its peers, and be evicted.

**Cause.** The cache's key covered only the files that import numba or `jit`. Kernels compile in over 50 constants from nine other files.

| Option | Result |
|---|---|
| List the packages with kernels | The list can become incomplete in the same way: `training/optimizer.py` already imports from `config.py`. |
| Hash the whole package | Always right, but every edit of any file would recompile all kernels. |
| **Hash the kernel modules and all that they import, directly or not** | Chosen. It needs no list, and adds about 45 files to the 39. |

**Cost.** The hash takes 33 ms once in each process. An edit of `config.py` or `model/` now recompiles the kernels too.

**Test.** `tests/test_jit.py`, `constant_in_a_module_without_kernels`: five forms of import, through two modules. All five failed before.
