# An early upload began for a worker that had failed

**Found by** `test_finished_microbatches_of_a_lost_worker_join_the_other_uploads`, once more auditors had changed the course of its seed.

**Symptom.** A failed contributor's finished microbatches cost one or two further uploads, in place of joining the others.

**Cause.** `EarlyUploads` started the upload of a sealed share although its worker was no longer active, which led to a redo.

**Fix.** It skips such a worker. There is no cost. The same test shows it, unchanged.
