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

## Records that the outputs missed

A coordinator that is killed after a confirmation never publishes that record: loading the ledger
reports none, and the queue is lost with the process. The same gap followed a full queue.

| Option | Result |
|---|---|
| Publish the records that the ledger loads | Rejected: loading starts at a checkpoint, which is unrelated to what an output has written. It gives gaps or duplicates. |
| A cursor file beside each output | Rejected: the cursor and the output are two writes, so a crash between them gives a duplicate. |
| **Each event carries its ledger position, and an output reads any gap from the ledger file** | Chosen. The position is in the same write as the event. |

One position for each record was not enough: an enrolment has up to 2,048 events, and a power loss
can cut the log between two of them. The test truncates the log at many offsets. TensorBoard and W&B
cannot be read back cheaply, so they keep their gaps.

## False stalls

Four separate timeouts named a stall: a silent worker after 1 to 3 s, a silent verifier after 1 s,
a silent neighbour and an unfinished `Prepare` after 3 s. All are normal within a step of a real
model. Scaling each one needs four histories. The leader instead hides all causes while the attempt
is younger than twice the median of the last 9 steps. The cost is that a real stall within an
attempt is named that much later. The maximum in place of the median would let one outage hide the
next.

A wrong guess: step 0 of SmolLM2 spent 37 s in `Prepare` against 6 s later, so steps with a snapshot
were compared only with each other. Only step 0 writes its snapshot on the critical path, so that
was removed. Step 0 has no history, and its causes are shown under "starting".

## Figures that follow the run

The goodput was a function of past commits alone, so it kept its value during a stall. The time
remaining used the median of 200 steps, which needs 100 steps to follow a change.

| Goodput option | Result |
|---|---|
| Extend the 20-step window to the present | Rejected by calculation: with 30 s steps, a pause of a minute lowers it by 9%. |
| 0 unless the state is `training` | Rejected: one refusal would set it to 0. |
| **At most the goodput of a step that commits now** | Chosen. A minute's pause took it from 96 to 0.54. |

The time remaining uses the mean of 20 intervals, because a median omits recurring refusals. Intervals
above 5 times the median were first excluded as outages. In a run of 19 s steps, two outages just below
that limit raised the estimate from 11 to 27 days, so the limit is 3. Overlapped steps commit in bursts,
so the limit applies to the median duration of an attempt if that is longer.

Volunteers who leave stay enrolled, so "fewer than half of the enrolled workers" would mark a long run
as degraded for ever. A stage is compared with the minimum for a commit and with the median stage
instead. An equal loss in all stages therefore shows only in the goodput and the worker count.

## The last status

`stagewise local` stops the coordinator right after the last commit, between two polls of the page.
Delaying the exit by one poll interval would not reach a background tab, whose timers the browser
throttles. The page therefore long-polls, and the server answers the open requests as it exits.

A restarted coordinator chose another free port if the configured one was taken, so open pages never
reconnected. It now records that port. If the configured port has become free, it serves both once.

## Contributions

The terminal counted microbatches since the process started, and the page counted steps. Counters on
the verifier would restart with it. Each commit instead has one integer for each contributor and
auditor, and both displays show the ledger's totals.
