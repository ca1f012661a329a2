# Traffic counters in the summary

**Problem.** A verifier's uplink bounds the step time, but only a formula gave its traffic. A formula omits
whatever its author forgot.

| Option | Result |
|---|---|
| Each node writes its totals at exit | Not built. The launcher ends nodes with SIGKILL, and so do fault tests. |
| `TCP_INFO` of each socket | Not built. It needs polling, and loses the last interval of a killed node. |
| Totals in the verifiers' reports | Not built. It measures workers only indirectly, and changes a message for a local figure. |
| **A slot for each node in a memory-mapped file** | One addition for each socket call. It survives kills and restarts. |

The count starts at the last status that shows no attempt. In a short run, the first download of the weights would
otherwise dominate. Counting from the first commit, as goodput does, would understate the traffic: the steps in
flight have already sent a part of theirs.

**Check.** 30 steps with 2 stages, in a network namespace of their own: the nodes counted 128.24 MB sent, and the
kernel 128.95 MB on the loopback interface. The 0.55% are headers and the launcher's own requests.

**A wrong guess.** The test expected a worker to receive at most 1.3 times its hand-offs (524 KB a step). It
received 1.55 times, and the counter was suspected. The kernel confirmed the counter. The excess arrives in units of about
256 KiB, nearly one a step, which suggests downlink samples.
