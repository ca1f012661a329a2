# An oversized or wrongly typed reply gave no strike

**Found by** a model tester, on separate processes.

**Symptom.** A worker sent such replies in 38 and 24 attempts, and rejoined each time without a strike.

**Cause.** The connection closed before the task saw the reply, and that looked like any disconnection.

**Fix.** The connection fails that one call with `MalformedReplyError`, which a relay forwards as a code. The task gives the strike for a malformed reply.

**Cost.** None.

**Test.** `test_reply_that_the_connection_refuses_gives_a_strike`.
