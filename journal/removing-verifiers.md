# Removing verifiers

A retired verifier stayed a member. With four verifiers and one retired, the next failure stalled the run, although two of three were up.

| Question | Chosen | Rejected, by argument |
|---|---|---|
| How does the list shrink? | `"removed"` takes the place of the address. | Deleting the item renames all later verifiers, whose names are in certificates, directories, placements and the workers' address books. |
| How is it confirmed? | By an `Epoch` that needs the old and the new quorum, as for [an addition](adding-verifiers.md). | By the new quorum alone. From five to three, two of the rest would confirm records while the other three elect a leader. |
| When do the stages move? | First. The leader plans as if the verifier had failed, while it still serves its blobs, and changes the members once the holders list every blob. | After the `Epoch`, like a failover. Each blob then has one copy for the duration of a transfer. With `is_drained` always true, the simulator reports a blob with one copy. |
| What triggers it? | Only `configure`. | The leader's run file, as for an addition. An old or mistaken file would remove a verifier at an election. |

## What assumed that the list only grows

- The replicator took the first n followers as a quorum's members, and the quorums with at most as many members as the electing ones. Both now use names.
- An election polled only the last membership. It needs the removed verifier's promise until the removal is confirmed.
- A restore of an earlier backup had the removed verifier as a member. With one restored and one empty mirror of three, no election is possible. `restore` therefore takes the removals from the bundle's run file.
- A worker whose last owner had left the list ended with a `KeyError`. Only the test on real processes found it, after a restore whose placement still named that verifier.

## Measurements

On real processes with one tiny stage, `configure` removed a working verifier in 2.7 s, and replaced one with another in 5.4 s (single runs on 2 shared cores).

Two batches of seeds 0 to 59 of the scenario `removal` had over 110 removals each, and lost no record or blob. Four seeds failed for other reasons:

- Two exceeded the limit between the exact arithmetic and autograd, at steps 38 and 48. That check runs in one process, and both passed after later changes.
- One checker did not know removed machines.
- In one, the simulated operator used its six tries within 2 s, while another verifier's full disk made each refusal right. It now reads the status first.

That last seed also showed that a second failure during the move could leave too few holders. The leader now uses the leaving verifier again while the others cannot take all stages.
