# Adversaries and checks under hash audits

## Where an adversary acts

Adversaries were a subclass of the executor, with four members in the production class for their sake. Digests are made above
the executor, so a colluder could no longer confirm a forgery there without repeating the forger's tensors and encoder.
They now also subclass the engine, and exchange forged digests by a hash of the arguments.

"Altered" used to mean that a hook had changed a tensor. A change that the codec rounds away would then count as committed corruption,
although the bytes are honest. The attacking engine therefore repeats each altered result without hooks, and compares digests.

A harness fault used to replace the executor of later attempts. It spared open shares and self-tests, and outlasted its end in the attempts
that it had reached. All executors of a worker now read one `Attacker` at each call.

| Removed | Its kind of attack is now |
|---|---|
| `inflated_scales`, `inflated_head_row`, `flips_signs`, `opposite_errors` | The least detectable error: `changed_bit` |
| `false_sensitivity` | False reviews: `reviewer=contradict`, `noise`, `lazy` |
| `withheld_claims`, `unanswered_challenge` | `withheld_upload` |
| `declares_true_values`, `claims_true_groups`, `spreads_claims` | `sends_true_digests`, `repeats_forgeries` |
| `suspends` | `max_strike_count` |

`withheld_upload` first sent all but the last byte. A short reply is malformed and gives a strike, so that was the weaker attack.
It now fails the request for the last part. If the whole upload fits the first reply, that withholds the digest too.

## Checks

The history recorder gives each result an ID from its arguments. The checker thereby knows any wrong result that an honest worker
has repeated, where it knew only gross attacks. Two planted bugs show it: a lost dispute over one bit, and an upload that is not hashed.

Only a suspect's retest could have old weights. Any lagging worker's probe now may, if its one input is no worker's result.
Four of 60 seeds failed the first version of that rule, which kept two old conditions: three probes had weights of an earlier epoch,
and one went to a contributor that had rejoined within its attempt. None of them was used in a commit.

The simulator compared each step's moments with float64 autograd, within 1e-4. The exact gradient of its model differs from that by 1.5e-4
to 6.6e-4. A wider tolerance would hide small corruption, so the reference now runs the exact passes in one process, at the old
tolerance. The harness's comparison of weights within 2e-5, which 8 of 6,688 weights of a stage exceeded, changed in the same way.
`tests/promises/test_equivalence.py` still compares with autograd.
