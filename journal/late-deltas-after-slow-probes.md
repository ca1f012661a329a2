# Slow probes excused an auditor's late deltas

A model tester found it on real processes, after [the draw began to count delayed deltas](delays-that-block-a-worker.md).

**Symptom.** One of a stage's ten workers delayed each `Backward` by 1.3 s, so it got probes and no shares. It then delayed two deltas in five by 2.4 s.
It remained an auditor, was never late for a delta, and left 59% and 63% of the goodput in two runs.

**Cause.** The deadline of a delta, and of each of its parts, includes the worker's slowness in hand-offs, because the reply can leave together with that of a task.
The draw of optional auditors counted only the slowness in deltas. That is a median of five samples, so two delays in five left it at 0.

**Fix.** `Speed.compute_allowed_slowness` is the one rule for both. The draw counts all the slowness that the deadlines of a delta and its parts grant, by the current or the planned estimate, whichever is larger.
No deadline changes. The selection of contributors already counts hand-offs, and is unchanged.

**Result.** The tester's script left 98% of the goodput, in one run on busy cores: 14.4, 14.4 and 12.5 microbatches a second, against 15.6 before and 14.0 after.
The worker had no audit in the last minute of the attack, and had them again within 20 s of its end.

**Cost.** An honest worker that is slower in hand-offs than its peers gets fewer optional audits, the more so the more parts a delta has. This was not measured. The quorum and the majority are drawn as before.

**Test.** `excuse_its_late_deltas`, with a delta of one part and one of many.

## Options that were not tried

- Grant the allowance only while a hand-off is pending. It would shorten the deadlines of honest slow devices, and an attacker can keep a probe pending.
- Use a mean of the delays in the draw. One pause of an honest worker would then exclude it.

## What remains

From reading the code: the draw of required auditors does not use this term. In a stage that is too small to have optional auditors, the worker can still be drawn.
