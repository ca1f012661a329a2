# A hostile neighbour escalates an honest stage (open)

A model tester found this in the fix of [earlier gradients](earlier-gradients-were-committed.md), so 0.6.0 does not have it.

`framing_gradients` in stage 1 forges input gradients that cancel in the uploads of stage 0. Those honest uploads violate the checksum, and an honest quorum confirms them.
Stage 0 then treats its quorum as refuted, and requests `int8` in place of `int1.5` for 20 attempts.
On processes with 1 Mbit/s, a step took 0.76 s against 0.50 s without the attacker, and 3 of 3 runs escalated. Nothing wrong was committed, and no honest worker got a strike.
The attacker pays one strike. By calculation, 48 attackers with two strikes each can escalate 1,920 of 10,000 attempts.

## Cause

`_apply_verdict` in `verifier/attempt/uploads.py` knows only its own stage's taint. The operand is refuted in the next stage, and nothing withdraws `confirmed_violation_attempt`.
The fix had assumed that no honest upload is a violation.

## Options

| Option | Assessment, by reading |
|---|---|
| Withdraw the record if `Abort.tainted` names a microbatch of the upload, as `detection/violators.py` does | `Abort.tainted` has every other stage's rejections, also those of earlier stages. A hostile stage could cause one with its own input gradient, and so withdraw its own escalation. |
| The same, but only for an operand that an audit has refuted | Probably right. `Abort` must then tell a refuted operand from a rejected result, and an attempt that commits without the microbatch needs the same path. |
| Leave it | It costs goodput, and commits nothing wrong. This is the present state. |

The harness shows it only with enough samples whose first two tokens are equal: `tiny` with 64 microbatches did, and 13 smaller or other settings did not.
