"""One connection of a worker to the verifier that owns its stage."""

import asyncio
import contextlib
import logging
import math
from collections import deque
from collections.abc import Sequence

from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.worker import (
    DUPLICATE_KEY_REASON,
    FINISHED_ACTIVITY,
    LedgerReceipt,
    Progress,
    ShareLimit,
    VerifierAddresses,
    WeightsChunk,
)
from stagewise.transport.connection import Connection
from stagewise.transport.host import Host
from stagewise.worker.channels import RelayChannels
from stagewise.worker.costs import count_pass_flops
from stagewise.worker.device_speed import DeviceSpeedReporter
from stagewise.worker.downlink_rate import DownlinkRateReporter
from stagewise.worker.engine import Engine, can_batch
from stagewise.worker.errors import WorkerError
from stagewise.worker.joining import Joiner
from stagewise.worker.status import WorkerProgress
from stagewise.worker.watchdog import Watchdog

logger = logging.getLogger(__name__)

REFUSAL_DELAY_SECONDS = 0.5
# An earlier join of this process can arrive late, and replace its session too.
MAX_REPLACED_SESSION_COUNT = 2
DUPLICATE_KEY_DELAY_SECONDS = 30.0
MAX_ERROR_LENGTH = 1000


async def _yield_to_transport() -> None:
    """A small stage computes on the event loop, which needs two iterations to send the replies."""
    await asyncio.sleep(0)
    await asyncio.sleep(0)


class Session:
    """Executes requests in arrival order, and watches for a replacement of the verifier."""

    def __init__(
        self,
        host: Host,
        connection: Connection,
        engine: Engine,
        progress: WorkerProgress,
        compute_rate: float = math.inf,
    ) -> None:
        self._host = host
        self._connection = connection
        self._engine = engine
        self._progress = progress
        self._compute_rate = compute_rate
        self._device_free_time = 0.0
        self._speed = DeviceSpeedReporter(connection)
        self._downlink = DownlinkRateReporter(connection)
        self._queue: deque[tuple[Message, asyncio.Future[Message]]] = deque()
        self._has_requests = asyncio.Event()
        self._declared_share_size = engine.max_share_size
        self.is_accepted = asyncio.Event()
        """Set by the reply to `Ready`, before which the verifier refuses every other message."""
        self._watchdog = Watchdog(connection, progress, self.is_accepted)
        self._failure: WorkerError | None = None
        self._joiner: Joiner | None = None
        engine.begin_connection()
        self._channels = RelayChannels(host, connection, self._accept_request)

    async def run(self, joiner: Joiner, owner: str, drain: asyncio.Event) -> str | None:
        """Serve until the connection ends. Return the verifier to dial next, if it is known.

        Raises `WorkerError` if the device is faulty.
        """
        self._joiner, self._channels.download_rate = joiner, joiner.download_rate
        async with asyncio.TaskGroup() as tasks:
            # A verifier replies once it has loaded the stage, which may move before then.
            tasks.create_task(self._send_ready(owner))
            executing = tasks.create_task(self._execute_requests())
            next_owner = await self._watchdog.watch_verifier(joiner, owner, drain)
            self._connection.close("the stage moved to another verifier")
            self._queue.clear()
            self._has_requests.set()
            # The executor is not thread-safe, so its call must end before the next session.
            await executing
        if self._failure is not None:
            raise self._failure
        is_replaced = self._connection.close_reason == DUPLICATE_KEY_REASON
        if is_replaced and not self._watchdog.has_joined_again:
            joiner.replaced_session_count += 1
        else:
            joiner.replaced_session_count = 0
        if joiner.replaced_session_count > MAX_REPLACED_SESSION_COUNT:
            await self._yield_to_duplicate(drain)
        return next_owner

    async def _yield_to_duplicate(self, drain: asyncio.Event) -> None:
        """Without a delay, two processes with one key disconnect each other continually."""
        self._progress.activity = "waiting, because another process uses this worker's key"
        logger.warning(
            "Another process has joined with this worker's key. Stop one of the two: each worker "
            "needs its own invitation and state directory."
        )
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(drain.wait(), DUPLICATE_KEY_DELAY_SECONDS)

    async def _send_ready(self, owner: str) -> None:
        try:
            await self._connection.call(self._engine.declare_weights(), Done)
        except (ConnectionError, RequestError) as error:
            logger.info("%s did not accept the worker: %s", owner, error)
            await asyncio.sleep(REFUSAL_DELAY_SECONDS)
            self._connection.close("the verifier did not accept the worker")
        else:
            self.is_accepted.set()

    def _accept_request(self, message: Message) -> asyncio.Future[Message] | None:
        if isinstance(message, Progress):
            self._progress.step, self._progress.activity = message.step, message.activity
            self._progress.accepted_count = message.accepted_count
            self._progress.audited_count = message.audited_count
            self._progress.backoff_attempt_count = message.backoff_attempt_count
            if message.has_leader:
                self._progress.is_run_finished = message.activity == FINISHED_ACTIVITY
            self._watchdog.record_progress(message.has_leader)
            return None
        if isinstance(message, LedgerReceipt):
            if self._joiner is not None:
                self._joiner.set_receipt(message.content)
            return None
        if isinstance(message, VerifierAddresses):
            if self._joiner is not None:
                self._joiner.set_verifiers(message.verifiers)
            return None
        if isinstance(message, WeightsChunk):
            self._progress.downloaded_bytes = message.offset + len(message.content)
            self._progress.download_total_bytes = self._engine.codecs.replica.full_size
        self._downlink.report_change()
        reply = asyncio.get_running_loop().create_future()
        self._queue.append((message, reply))
        self._has_requests.set()
        return reply

    async def _execute_requests(self) -> None:
        while not self._connection.is_closed:
            if not self._queue:
                self._has_requests.clear()
                self._watchdog.idle_start_time = asyncio.get_running_loop().time()
                self._watchdog.has_unfinished_share = self._engine.has_unfinished_share
                await self._has_requests.wait()
                self._watchdog.idle_start_time = math.inf
                self._device_free_time = asyncio.get_running_loop().time()
                continue
            batch, futures = self._take_batch()
            try:
                replies = await self._execute_batch(batch)
            except WorkerError as error:
                self._failure = error
                self._connection.close("the worker's device failed")
            except Exception as error:
                # Running out of memory ends here too. A task error never gives a strike.
                logger.warning("%s failed: %r", type(batch[0]).__name__, error)
                if not isinstance(error, RequestError):
                    error = RequestError("task_error", repr(error)[:MAX_ERROR_LENGTH])
                for future in futures:
                    if not future.done():
                        future.set_exception(error)
            else:
                for future, reply in zip(futures, replies, strict=True):
                    if not future.done():
                        future.set_result(reply)
            if self._queue:
                await _yield_to_transport()

    async def _execute_batch(self, batch: list[Message]) -> Sequence[Message]:
        counter = self._engine.counter
        initial_count, start_time = counter.pass_count, asyncio.get_running_loop().time()
        try:
            return await self._host.run_blocking(self._engine.execute_batch, batch)
        finally:
            self._progress.task_count += hasattr(batch[0], "attempt")
            pass_count = counter.pass_count - initial_count
            if self._compute_rate < math.inf:
                await self._emulate_device(pass_count)
            self._speed.record_passes(pass_count, start_time, asyncio.get_running_loop().time())
            if self._engine.max_share_size != self._declared_share_size:
                self._declared_share_size = self._engine.max_share_size
                self._connection.notify(ShareLimit(self._declared_share_size))

    async def _emulate_device(self, pass_count: float) -> None:
        """The device keeps its own timeline, so late timers do not lower its rate."""
        flops = pass_count * count_pass_flops(self._engine.codecs.layout)
        self._device_free_time += flops / self._compute_rate
        await asyncio.sleep(self._device_free_time - asyncio.get_running_loop().time())

    def _take_batch(self) -> tuple[list[Message], list[asyncio.Future[Message]]]:
        batch: list[Message] = []
        # An emulated device stands for a real-size stage, which runs one microbatch at a time.
        max_size = 1 if self._compute_rate < math.inf else self._engine.max_batch_size
        futures, limits = [], (max_size, self._engine.depth)
        while self._queue and (not batch or can_batch(batch, self._queue[0][0], *limits)):
            request, future = self._queue.popleft()
            batch.append(request)
            futures.append(future)
        return batch, futures
