# An outage of the workers gave every relay a backoff

A model tester cut off all 2,048 workers for 38 s. Afterwards all relays were in backoff, and the verifiers carried their load.

**Cause.** A relay leaves after 8 s without a byte from any worker, and the verifier took each loss of a relay for that relay's fault.
It did so even if it had closed the connection itself, as after a change of the verifiers or without a leader.

**Fix.** While a relay reports a delay, the verifier samples the bytes of its own connections to the workers. If they were silent for 4 s too, or if it closed the connection, the relay gets no backoff.
A hostile worker can only end that silence, which gives the earlier behaviour.

**Cost.** An idle direct connection can be silent for 10 s, so a relay that alone is cut off may miss one backoff. It stays unused until two thirds of the workers reach it.
In one simulator run with only the relays cut off, they got theirs.

**A wrong guess.** The first half of the fix left the test failing, because the verifiers' shutdown gave backoffs too. That showed the second half.

**Test.** `outage_of_all_workers_gives_no_relay_a_backoff`, in the simulator. The run with 2,048 workers was not repeated.
