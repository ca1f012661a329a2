# TLS outside the event loop

A 7B verifier moves 11.8 GB a step, which cost its event loop [12.4 CPU seconds](real-size-with-hash-audits.md).
The target is 2.5 s: half a core at a step of 5 s.
On more cores, these threads contended for the interpreter lock, so they now run [a kernel](verifier-step.md#the-interpreter-lock).

## Options

A throwaway server on two AMD EPYC cores moved 4.3 GB in frames of 2 MiB over eight loopback connections, with Python 3.11 and
OpenSSL 3.0. Its event loop also ran a task with many system calls, whose slowdown shows contention for the interpreter lock and
the cores. Each cell is sending; receiving, from one run on a shared machine.

| Option | GB/s | Process, s/GB | Event loop, s/GB | Slowdown |
|---|--:|--:|--:|--:|
| uvloop's TLS | 0.83; 1.04 | 0.90; 0.92 | 0.90; 0.92 | 0.9; 1.0 |
| `aiofastnet` on the same loop | 0.81; 0.94 | 0.97; 0.76 | 0.97; 0.76 | 1.0; 0.8 |
| Two more uvloop threads | 1.43; 0.64 | 0.92; 1.36 | 0.07; 0.09 | 1.8; 1.2 |
| Two more asyncio threads | 1.08; 0.66 | 1.16; 1.39 | 0.07; 0.08 | 1.4; 1.1 |
| Two threads with `aiofastnet` | 1.08; 0.98 | 0.91; 1.04 | 0.03; 0.04 | 2.6; 7.6 |
| **A thread with an `ssl.SSLSocket` for each connection** | 1.82; 1.15 | 0.87; 1.30 | 0.04; 0.03 | 1.9; 1.4 |

- In an earlier, quieter run, uvloop took 0.62; 0.73 s/GB, and the socket threads 0.83; 1.23.
- In that run, plain TCP on uvloop took 0.31; 0.14 s/GB. A process that only terminates TLS would thus leave 3 s a step.
- Kernel TLS could not be measured: this kernel lacks it, and Python 3.11 has no `OP_ENABLE_KTLS`.
- Relay processes on the verifier's machine were not measured. They need more ports, and uploads must still reach the optimizer.
- [We had assumed](verifier-load.md) that threads cannot receive, since Python decrypts 16 KB for each release of the lock.
  They can, for 40 to 70% more processor time.

## The transport

Microseconds of one process for an echoed message through `Connection`; the range of three alternating runs.

| Size, and messages in flight | 16 B, 64 | 16 KB, 1 | 200 KB, 4 | 2 MiB, 4 | The last one's event loop |
|---|--:|--:|--:|--:|--:|
| uvloop | 8 to 11 | 99 to 105 | 335 to 351 | 3,680 to 4,379 | 3,680 to 4,379 |
| The first version | 22 to 27 | 112 to 126 | 445 to 493 | 4,839 to 5,122 | 587 to 728 |
| With `TCP_CORK`, and reading until the socket is empty | 10 to 11 | 118 to 136 | 372 to 399 | 4,387 to 5,050 | 527 to 670 |

The last two changes were not measured apart, and these runs started a thread at 1 MiB, not at today's 128 KiB.
We planned one transport for all nodes, but short frames cost a fifth more. So only trusted nodes with large hand-offs use it.

## Result

One run of `benchmarks.real_size --stage middle`, with the earlier entry's options and AdamW, and all processes on four cores:
the event loop took **5.9 s a step for 13.5 GB, or 0.44 s/GB against 1.05**. Its last step took 5.2 s for 11.5 GB.
The baseline is the earlier entry's, with Muon; the two did not alternate. The target is missed by a factor of two.

The rest is not profiled. The magnitudes of results were 0.5 s of it, and have since moved to a thread. Other suspects are the
zeroing of frames, the copy of each hand-off in decoding, and the assembly of uploads.

## The event loop, profiled

The same benchmark with `int6` hand-offs, seven steps and no snapshot, on four cores for all seven processes. Each row is one run, and they did not alternate.

| Version | Step, s | Event loop, s a step | GB a step | s/GB |
|---|--:|--:|--:|--:|
| Results are measured on a thread | 26.8 | 4.0 | 10.4 | 0.39 |
| A TLS thread takes its own slices of a write, and is woken once for it | 18.1 | 3.8 | 8.7 | 0.44 |

The target of 2.5 s is missed, and the second change has no measurable gain. It lowered the samples in `write`'s wake-up from 14% to 5%.
The first row shared its cores with other jobs, so the steps are not comparable. A repetition of the second, under a profiler and beside other jobs, took 5.2 s in steps of 29 s.

`perf` on the loop's thread: the interpreter 46%, the kernel 29%, libc 16%. Two thirds of the kernel's part is `futex`, since each
wake-up of a thread releases the interpreter lock, and about 30 threads then compete for it. No Python function has over 5%:
copies in `decode_message`, in `fetch_upload` and the zeroing of frames have 3 to 5% each. The time also grows with the step's length.
So the loop used a fifth of a core here, but would need about three quarters of one at a step of 5 s.

Untried: a thread that parses frame headers itself, which would save two wake-ups for each frame. With relays, the verifier's process
moves a third of the bytes, but the replayed workers cannot open channels, so that is not measured.
