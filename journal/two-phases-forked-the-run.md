# Two phases could take over one run's workers

Found by model testers, on real processes, in two forms.

## How it showed

- Two overlapping `init --keep-workers` commands both succeeded. The workers divided 3 to 1, and both phases stalled.
- `--workers-from` named a phase that had already handed its workers on. The weights came from a stopped run, which needs `--allow-outdated`,
  and that option also skipped the check for a successor. A worker that the last phase had evicted committed steps again.

## Cause

Only the client checked for a successor, before its request. One option stood for two unrelated decisions.

## Fix

The leader checks at the record's turn in its queue, and refuses a second successor unless the request names the one that it replaces. That is no record rule,
because ledgers of release 0.6.0 can have two successors, and must still open.

`--abandon-phase RUN_ID` gives that name. No node can prove that a phase has never started, since silence proves nothing, so the operator must say it.
The ended run's directory records where its successor is. If that directory shows a start, the option is refused. Otherwise the command removes the workers from it, so that `start` refuses it.
For copies of an abandoned directory, see [copy-of-an-abandoned-phase-started.md](copy-of-an-abandoned-phase-started.md).

## Test

`test_ended_run_has_one_successor_and_issues_nothing` runs a whole second command between the first one's check and its request.
