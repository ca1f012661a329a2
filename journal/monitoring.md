# Monitoring that cannot block a commit

## Problem

The coordinator's event loop drives every step. A full disk or an unreachable W&B server must not
stall it, and neither may a large audience for the dashboard.

## Outputs

| Option | Result |
|---|---|
| Write from the record callback | Rejected: every output can block. |
| One queue and one thread for all outputs | Rejected: a hung W&B client would also stop the event log, which is what explains the outage. |
| `asyncio.to_thread` | Rejected: the interpreter joins those threads at exit, so a hung write prevents shutdown. |
| **One daemon thread and one bounded queue for each output** | Chosen |

With the event log, the loss curve and TensorBoard, the callback takes 0.10 ms a commit (p99
0.18 ms), and the process as a whole 2.7 ms of CPU time. The first version called `get_status()` from
the callback to learn the run ID for W&B. That put code that could raise on the commit path, so the
ID became an argument. The first version also assumed that only the leader sees records. Standbys
see them too, and would all have written to one W&B run.

## Dashboard

A separate process would isolate the server completely, but it would need operator credentials and
its own service unit. On the coordinator's loop, with 480 workers, a request for the status took
3.3 ms (103 KB) and one for the metrics 7.8 ms. Both are cached for 0.5 s, which bounds their share
of the loop at about 2%.

The page has no dependencies. The alternative was to vendor a chart library, which would be several
times the size of the page for two kinds of chart.

The status holds 200 steps, which is 0.4% of a full run. Reading the whole loss curve from the ledger
would make start-up grow with the run, so a curve of at most 512 points is kept and halves its
resolution when it is full.

The first browser run showed an empty page: `RunStatus` is a wire message and encodes as an array,
which the type checker cannot see. The page is therefore tested in Chromium against the real server.
