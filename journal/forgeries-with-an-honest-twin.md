# Forgeries with an honest twin (not fixed)

A stage of only attackers commits a scaled update, and wrong losses beside a right answer to the test input. Below `audit_fraction = 1`, single
workers commit forged uploads. This entry states what can be shown about them, and what cannot.

## What cannot be shown

Results are deterministic. So no honest run with the *same* weights and operands sends other bytes, and a verifier that ran a pass would refute every forgery.
A twin must differ in the weights. The claim below is therefore about checks that do not predict a layer's output from its weights. It is no proof
about every possible program, and proofs of computation would defeat it.

## The twin

Let `W` be a stage's weights, and `W'` the same with the gains of every layer's two norms multiplied by `c`. The embedding, the final norm and the head stay.

| Run | The verifier has | The workers compute with |
|---|---|---|
| Hostile | `W` | `W'` |
| Twin, an honest run from the checkpoint `W'` | `W'` | `W'` |

1. **The workers' results are equal, byte for byte.** Both compute the same function of the same operands. That covers hand-offs, losses, uploads, audit digests, probes and the test input, and so also what the neighbours send.
2. **Each check computes the same numbers.** These are all the reads of the weights by checks on a commit's path:

   | Check | Reads | In `W'` |
   |---|---|---|
   | Hand-off and loss features, known losses | Embedding, head, final gain | Equal |
   | Checksum | The matrices, and *ratios* of a norm's gains | Equal, and exactly so if `c` is a power of two |
   | Widening of the baseline rule | The median change of 1,024 weights | Not used without a baseline. Few of them are gains |

3. **The twin must commit.** It has no attacker, and `W'` is a valid checkpoint. So the hostile run commits.

At a middle stage, `c = 4` more than doubles the update. At the last stage it changes the losses, and the test input still gets the right answer,
because that input hides every layer's update. The attackers need not even recognize it.

`tests/detection/test_indistinguishable_runs.py` builds both runs for the first attempt on a checkpoint. It compares the hand-offs, the upload, every feature, the checksum's fit and the test input's answer.
Later attempts are not twins in this strict sense, because the optimizer would not keep the factor `c`. But each is again the first attempt of some honest run, so only the history could
tell them apart. Attackers that keep `c` constant from the start, or raise it slowly, have an ordinary history.

## What follows for the failing tests

| Test | Conclusion |
|---|---|
| `no_scaled_update` | Its attacker multiplies the update by 10 at once, and is not itself the twin. An upper limit on `UPDATE_SIZE` might refuse that jump. It would stop neither the twin nor a slow rise, and would refuse [honest jumps](honest-change-of-gain.md). Not built. |
| `recognizes_the_test_input` | Its attacker multiplies the losses by 0.9 and sends the true gradients, so the weights stay right. A finite difference against the input gradient might expose that factor, but no constant offset, and not the twin, which also damages the weights. Not built. |

A check could read the gains' size. To reject `W`'s results and accept `W'`'s, it must predict the update from the weights. The product of the operator norms is only an upper bound,
so it says nothing against `c < 1`. An estimate that is tight for every checkpoint and input is the pass.

A second model, which did not write this argument, compared its table with every use of the replica in `detection/` and `verifier/attempt/inspection.py`, and found no further read.
The test for gross results reads weights too, but only after a quorum has refuted a result, which a stage of only attackers never does. The argument holds within its stated limit.

## Forged uploads without audits: no twin

`null_space_is_rejected` and `unaudited_backdoor` need `audit_fraction = 0`. The default of 1 commits none of their forgeries.
I found no twin in which one worker's upload differs while all hand-offs and its peers' uploads stay. Negating an inner channel keeps the hand-offs and changes the gradient, but changes the checksum too.

Only this weaker statement holds. For given hand-offs, the checksum is at most 32,640 linear constraints on an upload, and the other checks bound its norm and zero some rows. Every upload in the remaining
set gets the verdict of the true one. That set has nearly as many dimensions as the stage has parameters. With 64 channels or fewer, the constraints are public. With more, a forger can satisfy those of all channels, which are `hidden_size² / 2`.
What selects the true gradient from that set are the layers' inner activations, which only a pass gives. [These tests remain open](backdoors-without-routine-audits.md), and the remedy is the default.
