"""The reasons for which a worker stops."""

from stagewise.protocol.records import Evidence


class WorkerError(Exception):
    """The worker cannot take part in the run. The message names the cause and the remedy."""


class EvictedError(WorkerError):
    """The run has evicted this worker."""

    def __init__(self, evidence: Evidence) -> None:
        super().__init__(
            f"This worker is evicted by the check {evidence.check!r} over steps "
            f"{evidence.first_step} to {evidence.last_step} (score {evidence.score:.3g}, "
            f"threshold {evidence.threshold:.3g}): {evidence.detail}"
        )
        self.evidence = evidence
