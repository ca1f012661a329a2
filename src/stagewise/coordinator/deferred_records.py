"""The operator's records that the leader may append only while no attempt is open."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from stagewise.coordinator.reloading import AppliedChange
from stagewise.protocol.records import Record
from stagewise.protocol.settings import REVISION_KEY
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.storage.errors import LeadershipLostError, RecordError
from stagewise.storage.ledger import Ledger

RecordCheck = Callable[[], Awaitable[None]]


class _Request(NamedTuple):
    record: Record
    is_withdrawn: Callable[[], bool]
    base_revision: int | None
    check_record: RecordCheck | None
    result: asyncio.Future[int]


class DeferredRecords:
    """A queue for one term of a leader."""

    def __init__(self, ledger: Ledger, wait_for_failover: Callable[[], Awaitable[object]]) -> None:
        """`wait_for_failover` returns once the stages of a failed verifier can move."""
        self._ledger = ledger
        self._wait_for_failover = wait_for_failover
        self._queue: deque[_Request] = deque()
        self._is_closed = False
        self.last_change: AppliedChange | None = None

    def __len__(self) -> int:
        return len(self._queue)

    async def submit_record(
        self,
        record: Record,
        is_withdrawn: Callable[[], bool],
        base_revision: int | None = None,
        check_record: RecordCheck | None = None,
    ) -> int:
        """Wait until `record` is confirmed, and return the committed step count before it.

        Raises the errors of `Ledger.append`, and `RecordError` if `is_withdrawn` at its turn,
        or if the settings then have another revision than `base_revision`. `check_record` runs at
        that turn too, and may raise `RecordError`. Each failover repeats it, and a stall of the
        ledger repeats it once.
        """
        if self._is_closed:
            raise LeadershipLostError("the leader's term has ended")
        result = asyncio.get_running_loop().create_future()
        self._queue.append(_Request(record, is_withdrawn, base_revision, check_record, result))
        return await asyncio.shield(result)

    async def append_records(self) -> None:
        """Return once the queue is empty, or a failover has interrupted a `check_record`."""
        while self._queue:
            request = self._queue[0]
            step_count = self._ledger.state.committed_step_count
            try:
                if not await self._run_check(request):
                    return
                # An append cannot be withdrawn, so it must not begin during a stall of the ledger.
                # One wait only: with a slow etcd, each probe times out before its retry succeeds.
                has_stalled = not request.is_withdrawn() and await self._ledger.wait_for_recovery()
                if has_stalled and not await self._run_check(request):
                    return
                self._validate_request(request)
                await self._ledger.append(request.record)
                attempt_count = self._ledger.state.attempt_count
                now = asyncio.get_running_loop().time()
                self.last_change = AppliedChange(request.record, attempt_count, now)
                request.result.set_result(step_count)
            except RecordError as error:
                request.result.set_exception(error)
            self._queue.popleft()

    def close(self) -> None:
        self._is_closed = True
        for request in self._queue:
            request.result.set_exception(LeadershipLostError("the leader's term has ended"))
        self._queue.clear()

    async def _run_check(self, request: _Request) -> bool:
        """Return False if a failover is due before `request.check_record` has ended."""
        if request.check_record is None or request.is_withdrawn():
            return True
        check = asyncio.ensure_future(request.check_record())
        failover = asyncio.ensure_future(self._wait_for_failover())
        try:
            await asyncio.wait([check, failover], return_when=asyncio.FIRST_COMPLETED)
        finally:
            cancel_tasks([check, failover])
        (check if check.done() else failover).result()
        return check.done()

    def _validate_request(self, request: _Request) -> None:
        if request.is_withdrawn():
            raise RecordError("the command ended before the change could apply")
        if request.base_revision not in (None, self._ledger.state.settings.get(REVISION_KEY)):
            raise RecordError("another command has changed the settings meanwhile")
