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
