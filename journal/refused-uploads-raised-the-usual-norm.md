# Uploads on refuted operands entered a baseline

An independent model tester suspected that refuted results enter the baselines after a refusal.

**Symptom and cause.** The baselines of hand-offs take only confirmed paths. The usual norm of a weight gradient, which decides on extra
auditors, took every upload that its own stage had accepted. A neighbour's scaled input gradient gives an honest upload that is
accepted, and a refusal ends the attempt before that upload is replaced.

**Fix.** An upload counts only if all its microbatches do.

**Test.** `test_upload_on_refuted_operands_does_not_raise_the_usual_gradient_norm`.

**Cost.** The usual norm learns from fewer uploads in attempts with dropped microbatches. It was not measured.
