# Moving an upload's parts refused an attempt with a KeyError

I found it in the logs of six runs of 480 workers, where it occurred twice. No test had shown it.

**Cause.** `_move_late_parts` listed a slow sender's requests, and then moved them one by one. Each new request advances the target's queues, and an idle auditor then takes a queued part of the same sender.
The loop still had that part in its list. The error refused the attempt, so nothing wrong was committed.

**Fix.** The loop skips requests that are no longer outstanding. It costs one lookup for each.

**Test.** `can_take_the_next_one_from_the_queue`, with mocked links. I did not repeat the runs at full shape with the fix.
