"""The reasons for which a worker stops."""

from stagewise.protocol.eviction_text import describe_eviction
from stagewise.protocol.records import Evidence

DEVICE_REMEDY = (
    "Restart the worker. If this recurs, update the driver, remove any overclocking, or select "
    "another device with --device."
)
MEMORY_REMEDY = "Close other programs, or select another device with --device."


class WorkerError(Exception):
    """The worker cannot take part in the run. The message names the cause and the remedy."""


class EvictedError(WorkerError):
    """The run has evicted this worker."""

    def __init__(self, evidence: Evidence) -> None:
        self.lines = describe_eviction("This worker was evicted", evidence)
        super().__init__(" ".join(self.lines))
        self.evidence = evidence
