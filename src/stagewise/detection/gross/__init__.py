"""The public test of whether a result is *gross*: zero, constant, unrelated or rescaled. Pure.

A worker applies it to each of its own results. It sends a gross hand-off only if the reference back
end reproduces it, and the bytes of a gross upload only once peers have confirmed its digest. Any
other gross result comes from a changed program, and evicts at once, unless `differences` shows a
small error, or it contradicts the hash that the worker computed before its test.
See journal/one-gross-result-evicts.md and journal/result-changed-after-its-test.md.

Both sides test the same bytes, but need not round alike. The verifier's thresholds are therefore
wider by `VERIFIER_TOLERANCE`.
"""

VERIFIER_TOLERANCE = 0.01
