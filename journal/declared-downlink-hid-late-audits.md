# A declared downlink hid late audits

A model tester found it on real processes.

**Symptom.** One of a stage's ten workers took 0.2 s for each `Audit`. It sent a low `DownlinkRate` just before the reply, and its true rate 8 ms later.
It remained an auditor, and the goodput fell from 34.0 to 20.2 and from 29.7 to 17.4 microbatches a second. The same delays without the declarations cost nothing.

**Cause.** `LinkTiming.record_reply` subtracted the download's time at the current rate, so `audit_delay_seconds` stayed 0. The draw then read the restored rate.

**Fix.** Each request stores `max_downlink`: the highest of the planned rate, the current one, and those declared since the newest attempt began.
If that is over `DEADLINE_RATIO` times the last declared rate, an audit's delay is measured against it.
Only the draw of auditors reads that delay. Slowness, peaks and deadlines are computed as before.

**Result.** The tester's script left 105% of the goodput, in one run on busy cores: 30.9, 29.9 and 29.9 microbatches a second, against 29.7 before and 28.7 after.
The worker had about 50 audits in each 22 s of the attack, and 536 in the 22 s after it.

**Cost.** If an honest downlink falls by over a third, the audits that were planned before count as delayed, and the worker is drawn less often until that mean decays.
The condition held for 4 of 337 audits in the two tests of a downlink that slows down in an attempt, and for none of 33,298 in five tests of `test_goodput_promise.py`.
The effect on a long run with changing links was not measured.

**Test.** `tests/verifier/test_declared_downlinks.py` has four orders of declarations, which all fail without the fix, and an honest link that recovers.

## Options that were not tried

- Use only the planned rate. A worker could declare a low one for the plan and a high one for the draw.
- Measure slowness against the same rate. Slowness extends deadlines and excludes a worker from shares, so an honest slowdown would outlast the link's recovery.
- Keep the highest rate of several attempts. Audits that were planned for a slow honest link would then count as delayed.
- Apply the rule to every decrease. Honest estimates [vary by a fifth](changing-links.md#costs), so it would change the draws of quiet runs.

## What remains

These are from reading the code, and none was run.

- The tester suspected that a low rate at the start of an attempt extends deadlines. It does, but `select_prompt_links` also uses the planned rate, which bounds the extension for a drawn worker.
  Late audits within that bound now count in the draw.
- A declaration of two thirds of the rate still hides half of an audit's download time. That matters only where the downlink limits the audits.
- A worker that is drawn at a high rate can declare a low one for a whole later attempt. Audits that are first requested in that attempt are measured against the low rate.
