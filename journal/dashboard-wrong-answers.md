# The dashboard gave wrong answers at a run's end and after a rollback

Found by using the page in a browser during real runs.

| Symptom | Cause | Fix |
|---|---|---|
| A finished run ended on "does not respond", ten steps early | The lease ends before the last reply, and the page discarded every reply without one. The old test used a mock status, which kept its lease | The page accepts any leader's status. The test uses real processes |
| A stop became that alarm after 2 s | The same | The page also remembers the announced exit |
| Stages and volunteers had different audit totals | The stages' count was also a Prometheus counter, so no rollback lowered it | Checkpoints keep the count, and the counter adds the discarded audits |
| No loss or times after a long rollback | The state had only the last 200 steps | Each checkpoint keeps its last 32 |
| Deleted steps looked like an outage | The next step's interval included them | A step after a pause, rollback or restore has no interval |
| Attackers read "training in reserve" | One state covered every unselected worker | The state `unverified`, a strike count and a reason |
| "2 of 4 workers have not answered" with all four frozen | Only workers that a step awaited were counted | Every unanswered request counts |
| "No second copy" at a healthy start | A verifier lists its disk once a second, and no listing counted as no files | Until its listing, a healthy holder has what the ledger says it stored |
| "Stalled" after `rollback` or `configure` | Every stage reloads | The state `reloading` |

**A wrong guess.** Counting every unanswered request was expected to give "4 of 4". A real run gave "3 of 4", because one
worker had no request. The verifier cannot know that it is frozen, so the text says that it had none to answer. Sending it a
request would settle that, but would change the scheduling for the sake of a message.

**Rejected.**

- Reading the ledger for the steps before a rollback's target. The status is a pure function of the ledger's state, also without a leader.
- `reloading` until the next commit. It would hide a real stall for ever. It lasts while stages load or enough workers download, and otherwise for 15 s.
- Hiding the whole of an `evict --reason`. Operators read it on the page, so only words that look like a path, an address or a domain are hidden.
- Not refreshing while text is selected. The page would show old figures as current. It updates its nodes in place instead.

**What remains.** After a restart of all nodes, the run reads `stalled` until its workers have rejoined, which took 1.3 s in a small local run.

**Tests.** `tests/dashboard/test_real_runs.py` and `test_page.py`, and `tests/coordinator/test_status.py`, `test_reloading.py` and `test_public_text.py`.
