# A kernel error that hit the self-test ended the worker

`test_p9_worker_with_a_lasting_kernel_error_stays_in_the_run` failed after other changes had shifted its random draws. Its fault alters 2% of all possible results, in the fused kernels only.

This time one of those results belonged to the self-test. With one strike, the worker runs that test in each task, so every task failed.
It sent nothing, so it got no second strike, which was the only way to the reference back end. After 25 attempts it exited. By reading, release 0.6.0 does the same.

After a failed self-test, the worker now runs it on the reference back end, and then on the fused one again. It switches if only the fused kernels fail.
A transient fault that has ended passes the third run, and a faulty device fails the second. Switching after any failure would slow a worker 2.8 times for one transient fault.
The cost is up to two small tasks after each failed self-test.

The test waited for the second strike, which no longer comes. It now waits for the switch, and has the same assertions.
