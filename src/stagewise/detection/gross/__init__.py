"""The public test of whether a result is *gross*: zero, constant, unrelated or rescaled. Pure.

A worker applies it to each of its own results, and sends a gross one only if the reference back end
reproduces it. A gross result that a quorum outvotes therefore comes from a changed program, and
evicts at once. See journal/one-gross-result-evicts.md.

Both sides test the same bytes, but need not round alike. The verifier's thresholds are therefore
wider by `VERIFIER_TOLERANCE`.
"""

VERIFIER_TOLERANCE = 0.01
