"""The operator's records that the leader may append only while no attempt is open."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable

from stagewise.protocol.records import Record
from stagewise.protocol.settings import REVISION_KEY
from stagewise.storage.errors import LeadershipLostError, RecordError
from stagewise.storage.ledger import Ledger

RecordCheck = Callable[[], Awaitable[None]]


class DeferredRecords:
    """A queue for one term of a leader."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._queue: deque[tuple[Record, RecordCheck, asyncio.Future[int]]] = deque()
        self._is_closed = False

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
        that turn too, and may raise `RecordError`.
        """

        async def check_request() -> None:
            if check_record is not None and not is_withdrawn():
                await check_record()
            if is_withdrawn():
                raise RecordError("the command ended before the change could apply")
            if base_revision not in (None, self._ledger.state.settings.get(REVISION_KEY)):
                raise RecordError("another command has changed the settings meanwhile")

        if self._is_closed:
            raise LeadershipLostError("the leader's term has ended")
        result = asyncio.get_running_loop().create_future()
        self._queue.append((record, check_request, result))
        return await asyncio.shield(result)

    async def append_records(self) -> None:
        while self._queue:
            record, check_request, result = self._queue[0]
            step_count = self._ledger.state.committed_step_count
            try:
                await check_request()
                await self._ledger.append(record)
                result.set_result(step_count)
            except RecordError as error:
                result.set_exception(error)
            self._queue.popleft()

    def close(self) -> None:
        self._is_closed = True
        for *_, result in self._queue:
            result.set_exception(LeadershipLostError("the leader's term has ended"))
        self._queue.clear()
