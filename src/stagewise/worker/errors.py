"""The reasons for which a worker stops, or withholds a result."""

from stagewise.protocol.base import RequestError
from stagewise.protocol.eviction_text import describe_eviction
from stagewise.protocol.records import Evidence

DEVICE_REMEDY = (
    "Restart the worker. If this recurs, update the driver, remove any overclocking, or select "
    "another device with --device."
)
MEMORY_REMEDY = "Close other programs, or select another device with --device."


class DeviceFaultError(RequestError):
    """The device computed a wrong value. The verifier receives a task error."""

    def __init__(self, detail: str) -> None:
        super().__init__("task_error", detail)


class WorkerError(Exception):
    """The worker cannot take part in the run. The message names the cause and the remedy."""

    @property
    def is_memory_shortage(self) -> bool:
        return MEMORY_REMEDY in str(self)


class RefusedInvitationError(WorkerError):
    """The invitation is of another run, was revoked, or belongs to another key."""


class EvictedError(WorkerError):
    """The run has evicted this worker."""

    def __init__(self, evidence: Evidence) -> None:
        self.lines = describe_eviction("This worker was evicted", evidence)
        super().__init__(" ".join(self.lines))
        self.evidence = evidence

    def __reduce__(self) -> tuple[type, tuple[Evidence]]:
        return EvictedError, (self.evidence,)
