# Ctrl-C did not end a worker, and a new key could not join

Independent model testers of the volunteer's client and of the tools found these.

| Symptom | Cause | Fix |
|---|---|---|
| Without a coordinator, Ctrl-C never ended the worker | The verifier waits for attempts that only a ledger record ends | An idle draining worker leaves if the verifier has no leader, or after 30 s without a request |
| The second Ctrl-C took 35 s | The interpreter joined the thread of the running computation | `os._exit` |
| "0 of your microbatches were committed", although 71 were | No verifier had reported the total yet | The sentence is omitted then |
| A new key was told that the ledger had lost its enrolment | `verifiers.json` marked any key as enrolled | Generating a key deletes that file first |
| Two copies of a state directory disconnected each other in a loop, in silence | Both reconnected at once | From the third time in a row, a warning and a delay of 30 s |

**Tests.** `tests/deployment/test_volunteer.py` and `tests/verifier/test_worker_sessions.py`.

**Cost.** A draining worker can leave before its last attempt has ended, and one that is replaced three times in a row waits 30 s. It was not measured.
