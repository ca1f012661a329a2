# A stage near the identity stalled an honest run

**Found by** a model tester, on real processes. With zero or small output projections in a middle stage, as after block expansion, each of five runs stalled as `diverged` within 3 steps.

**Cause.** The checksum subtracts the known energy of the `int6` dither from that of the hand-offs' side. In such a stage almost nothing remains, so the slope is huge or infinite.
Its standard error allowed for that, but the residual was computed with this slope, and became a violation. A quorum confirmed it, and the escalation then dropped all of the stage's uploads as outliers.

**Fix.** The residual uses the slope only between 1 and the uncorrected slope of least squares. Such an upload is now an outlier, which peers confirm.

**Rejected.** Returning NaN for an energy of exactly 0 leaves the same violation for an energy just above it.

**Cost.** None for other stages. The checksum cannot confirm such a stage's uploads, so each needs its audit.

**Result.** The tester's runs with small and with zero projections committed 18 and 20 steps without a refusal, once each. Its SmolLM2 variant was not repeated.

**Test.** `stage_near_the_identity`.
