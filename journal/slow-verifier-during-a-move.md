# A verifier that became slow during a move kept its stage

A model tester throttled a verifier to a tenth for 90 s, just as another stage moved, in a run of 480 workers. It kept its stage beside an idle standby, and no step committed for 118 s, or 18 step times.

**Cause.** `LostTimeMeter` counted nothing between a change of the placements and the next commit, because that time is the move's cost. The slow verifier delayed that very commit.

**Fix.** The exemption also ends after the expected cost of a move, which is three step times. A longer refill moves nothing by itself, because a wait counts only as far as the verifier's measured slowness explains it.

**Cost.** A new owner that measures slow throughout a refill of over six step times can lose its stage again.

**Tests.** `refill_after_a_move` and `becomes_slow_during_a_move`, in virtual time. Without the fix, the second moved the stage only after four slow commits.
In two reruns of the tester's script, with 3 stages of 6 workers on three cores, the stage moved after 34 and 28 s, or 6.4 and 8.5 step times. The second exceeds the script's limit of 8.
Both had one commit before the move, at 23 and 21 s, so they do not isolate the new bound.
One run without the fix moved it after 53 s, or 8.7 step times, and after two commits. The quiet steps of these three runs took 3.3 to 6.1 s, so the comparison is weak.
