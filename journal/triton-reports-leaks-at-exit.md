# Commands ended with Triton's report of leaks

`stagewise init` with a checkpoint printed 35 lines of `nanobind: leaked ...` after its own output. Any command that imports `transformers` could,
because that imports Triton if it is installed, as it is beside PyTorch's CUDA builds on Linux. It was seen with Triton 3.9.

The command line froze the garbage collector at exit, which saves a fifth of the time of `status`. Triton's bindings then found their objects alive.
It now skips the freeze if Triton is loaded. Such a command takes seconds anyway.

No test had looked at the end of standard error. A literal run of the deployment guide showed it.
The test is `test_command_that_has_imported_triton_exits_without_a_report_of_leaks`.
