# An upload kept dropped microbatches

The attack matrix found it at `audit_fraction = 0`. A `stale` worker repeated its first upload after 3 of its 17 microbatches were
dropped. The error of 11% was below the codec's noise, so the checksum passed it, and the step partly applied those microbatches.

No threshold can separate that error from the noise of one bit. But the verifier knows which workers have the operands of a microbatch
outside their upload. Every group of such an upload is audited, at any fraction. This costs one share's audits at each stage for each drop.

`test_upload_with_a_dropped_microbatch_is_refuted_without_routine_audits` shows it.
