"""Records the strikes for results that depend on operands from other stages."""

from collections.abc import Sequence

from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.work_items import WorkItem
from stagewise.verifier.scheduling.pool import WorkerPool


class Blame:
    """The strikes of one attempt at one stage."""

    def __init__(self, pool: WorkerPool, attempt: AttemptId) -> None:
        self._pool = pool
        self._attempt = attempt

    def add_strike(
        self,
        worker_id: int,
        check: str,
        detail: str,
        work_items: Sequence[WorkItem],
        direction: Direction = Direction.BACKWARD,
    ) -> None:
        """Record a wrong result that depends on the passes of `work_items` up to `direction`."""
        self._pool.add_strike(worker_id, self._attempt, check, detail)
