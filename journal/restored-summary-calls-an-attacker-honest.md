# The summary of a restored local run calls an attacker honest

**Found by** a model tester, on separate processes. **Open.**

**Symptom.** A local run is restored to before an attacker's first attack. The restore carries its eviction over, and `local` prints "honest workers evicted: 1 of 3". The eviction and the weights are right.

**Cause.** A worker counts as honest until `launcher/first_attacks/` has its file. The backup predates that file, and the evicted worker never attacks again.

These were considered, and not built:

| Option | Why not |
|---|---|
| Count each worker with a planned attack as an attacker | It would hide a false eviction before the attack began, which this line exists to show. |
| `restore` copies the file from the original directory | That directory may be lost, and `attempts_to_evict` would subtract attempts of two histories. |
| Mark carried evictions in `summary.json`, and count them separately | It would be right, but changes a format of the finished release. |

**Test.** `test_carried_eviction_of_an_attacker_is_not_counted_as_honest`, expected to fail.
