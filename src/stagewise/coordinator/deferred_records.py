"""The operator's records that the leader may append only while no attempt is open."""

import asyncio
from collections import deque
from collections.abc import Callable

from stagewise.protocol.records import Record
from stagewise.storage.errors import LeadershipLostError, RecordError
from stagewise.storage.ledger import Ledger


class DeferredRecords:
    """A queue for one term of a leader."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._queue: deque[tuple[Record, Callable[[], bool], asyncio.Future[int]]] = deque()
        self._is_closed = False

    def __len__(self) -> int:
        return len(self._queue)

    async def submit_record(self, record: Record, is_withdrawn: Callable[[], bool]) -> int:
        """Wait until `record` is confirmed, and return the committed step count before it.

        Raises the errors of `Ledger.append`, and `RecordError` if `is_withdrawn` at its turn.
        """
        if self._is_closed:
            raise LeadershipLostError("the leader's term has ended")
        result = asyncio.get_running_loop().create_future()
        self._queue.append((record, is_withdrawn, result))
        return await asyncio.shield(result)

    async def append_records(self) -> None:
        while self._queue:
            record, is_withdrawn, result = self._queue[0]
            step_count = self._ledger.state.committed_step_count
            try:
                if is_withdrawn():
                    raise RecordError("the command ended before the change could apply")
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
