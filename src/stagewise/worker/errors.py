"""The reasons for which a worker stops."""

from stagewise.protocol.records import OPERATOR_CHECK, Evidence


class WorkerError(Exception):
    """The worker cannot take part in the run. The message names the cause and the remedy."""


class EvictedError(WorkerError):
    """The run has evicted this worker."""

    def __init__(self, evidence: Evidence) -> None:
        if evidence.check == OPERATOR_CHECK:
            cause = f"the operator at step {evidence.last_step}"
        else:
            cause = (
                f"the check {evidence.check!r} over steps {evidence.first_step} to "
                f"{evidence.last_step} (score {evidence.score:.3g}, threshold "
                f"{evidence.threshold:.3g})"
            )
        super().__init__(f"This worker is evicted by {cause}: {evidence.detail}")
        self.evidence = evidence
