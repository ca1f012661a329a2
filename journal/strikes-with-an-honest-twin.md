# Late and false evictions that remain (not fixed)

Five expected failures remain although workers [check themselves](one-gross-result-evicts.md). A *twin* is a history with the same messages at the verifier, in which a promise demands the opposite verdict.
A self-check removes a twin only if the honest program can avoid sending those messages.

## `stops_after_two_strikes`

The attacker sends two small errors, and is honest afterwards. P4 does not cover small errors, and none of them is committed.

The twin has a fused kernel with an error on rare data. Its first wrong result passes the public test, because it is small. The second passes the repetition too, because the same kernel runs twice: 272 of 1,800 such faults [did](repeated-computation.md).
The worker then moves to the reference back end, and is right from there on. P5 forbids evicting it.

A worker could use the reference back end from its first strike on. That slows it sevenfold for 10,000 attempts after one flipped bit, and a second bit that flips between its last check and the socket would still evict.
The attacker would then stop after one strike. For any limit of k strikes an attacker stops after k - 1, and k = 1 evicts for one flipped bit, which P9 forbids.

## `undetected_fault_of_five_attempts`

This is the converse: the test demands that three strikes in five attempts do not evict. An attacker with a small error in every result sends the same, and the tests of P10 demand its eviction.

So only the worker can help, by noticing the fault. It has four sources of truth, and uses all: a known task, the hash of its weights, the digests of its operands, and a second back end.
A fault that reaches the third strike has passed all four and given equal bits twice. On this data, the device then computes another function, and nothing on it can show that.

The verifier could lend its truth: a worker with two strikes could decline all tasks until it passes a probe that gives no strike. But a fault that spares the known task depends on the data, so it passes a probe on other data too.
A pause after the second strike only replaces the five attempts by another number. Faults that alter all data are noticed however long they last (`gross_device_faults_of_six_attempts`).

## `attacker_with_one_peer`

One of two workers adds a drift of 0.5%. The verifier sees two digests, and two results that pass every test. Exchanging the workers' roles gives the same view, since it runs no pass.
Any rule that evicts the attacker thus evicts the honest worker in the twin. Repeating a computation does not help, because the attacker claims to have done so too. Nothing on which they disagree is committed.

## `consistent_hand_off_forger`

One of three members is absent, and one of the others sends zeros as its activations and as its reviews. In the twin the model has diverged, so that the true activations are gross, and the *other* worker attacks: it sends plausible ones, or reviews that contradict the true ones.
One attacker of three is within the bound, and P9 forbids evicting for a diverged model. So one opponent must not evict.

Unlike [an upload](gross-uploads-are-withheld.md), a hand-off cannot wait for a vote. If it could, the attacker would withhold it too, and the dispute would stay one against one.

## `half_of_a_stage`

Three of five workers send zeros and confirm each other, and two send plausible results. In the twin the model has diverged, three honest workers send its gross results, and two attackers send plausible ones.
The self-check does not remove that twin: the reference back end reproduces a true result, however gross, and the honest program must send it for the run to report `diverged`.

A rule that lets the two outvote the three evicts three honest workers in the twin. With a tenth of all workers hostile, 8.1% of stages of five have at least two attackers, and 0.86% at least three. So the stage stalls, which is safe in both histories.

## What would help

The last three need more than digests: a further worker, a trusted one, or a bisection of the disputed pass down to one operation that the verifier repeats. The design forbids the last.

## Review

A model reviewer, who wrote neither the arguments nor the self-check, compared each with `worker/engine.py`, `detection/gross/` and `detection/votes.py`, by reading.

| Test | Verdict |
|---|---|
| `stops_after_two_strikes` | **Holds.** No self-check covers a bit that flips after it, so one small error must not evict, and any higher limit can be undercut. The test demands more than P4 does |
| `undetected_fault_of_five_attempts` | **Holds, but understates the fault.** It need not give equal bits twice: one between the last check and the socket passes all four sources. "Faults that alter all data are noticed" is true only before the worker's test. After it, such a fault evicts at once (`fault_in_most_tokens`) |
| `attacker_with_one_peer` | **Holds** while only these two workers can be asked. The view is symmetric, and both results pass the self-check. A worker lent by another stage would break the symmetry |
| `consistent_hand_off_forger` | **Holds for this worker, but is no impossibility.** The worker does send a gross hand-off that the reference back end reproduces. If it withheld it, an attacker that does the same would send no tensor, which is how uploads meet P4. Only the cost, a vote inside the flow, rules that out |
| `half_of_a_stage` | **Holds for hand-offs, which the test uses, but not for uploads.** The honest program withholds a gross upload, so three workers that send one have no twin. They stay only because a confirmed upload is not tested, which is a choice |
