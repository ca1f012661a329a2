"""Decides when a worker leaves a connection that has not closed.

Silence has three causes. If the verifier was replaced, another one names the new owner. If only the
connection is dead, as after an address change or sleep, the owner answers on a new one. Otherwise
the verifier is busy, and leaving would discard the work in progress.
"""

import asyncio
import logging
import math

from stagewise.protocol.worker import Drain
from stagewise.transport.connection import Connection
from stagewise.worker.joining import Joiner
from stagewise.worker.status import WorkerProgress

logger = logging.getLogger(__name__)

# The verifier sends `Progress` to an idle worker several times within this period.
MIN_SILENCE_SECONDS = 2.0
MAX_SILENCE_SECONDS = 30.0
SILENCE_CHECK_SECONDS = 0.5
# In `Progress` messages without a leader: when to look for a new owner, and the wait to look again.
MAX_LEADERLESS_COUNT = 2
LEADERLESS_BACKOFF_COUNT = 4
# After its last upload, a draining worker waits this long for an audit: the attempt may never end.
MAX_DRAIN_IDLE_SECONDS = 30.0
# Before it, the attempt may be stalled. This is below the stop timeout of the systemd unit.
MAX_UNFINISHED_DRAIN_IDLE_SECONDS = 240.0


class Watchdog:
    """Watches the connection of one session."""

    def __init__(
        self, connection: Connection, progress: WorkerProgress, is_accepted: asyncio.Event
    ) -> None:
        self.idle_start_time = math.inf
        self.has_unfinished_share = True
        """As of `idle_start_time`."""
        self.has_joined_again = False
        self._connection, self._progress, self._is_accepted = connection, progress, is_accepted
        self._leaderless_count = 0
        self._is_query_due, self._is_probe_due = asyncio.Event(), asyncio.Event()

    def record_progress(self, has_leader: bool) -> None:
        self._leaderless_count = 0 if has_leader else self._leaderless_count + 1

    async def watch_verifier(self, joiner: Joiner, owner: str, drain: asyncio.Event) -> str | None:
        """Wait until the session must end. Return the verifier to dial next, if it is known."""
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(self._wait_for_new_owner(joiner, owner)),
                group.create_task(self._wait_for_dead_connection(joiner, owner)),
                group.create_task(self._measure_silence(owner, drain)),
            ]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
        return next(task.result() for task in tasks if not task.cancelled())

    async def _wait_for_new_owner(self, joiner: Joiner, owner: str) -> str | None:
        while True:
            await self._is_query_due.wait()
            self.has_joined_again = True
            if new_owner := await joiner.find_owner(owner):
                return new_owner
            self._is_query_due.clear()

    async def _wait_for_dead_connection(self, joiner: Joiner, owner: str) -> str | None:
        while True:
            await self._is_probe_due.wait()
            received_bytes = self._connection.received_byte_count
            self._connection.send_keepalive()  # The owner may have rebooted, and kept its stage.
            # `Progress` messages start with the reply to `Ready`.
            if self._is_accepted.is_set() and await joiner.is_reachable(owner):
                await asyncio.sleep(SILENCE_CHECK_SECONDS)
                if self._connection.received_byte_count == received_bytes:
                    logger.info("%s answers only on a new connection", owner)
                    return owner
            self._is_probe_due.clear()

    async def _measure_silence(self, owner: str, drain: asyncio.Event) -> str | None:
        """Count checks, not seconds, because a computation on the event loop delays the reads."""
        connection = self._connection
        silence_limit, silent_seconds, received_bytes = MIN_SILENCE_SECONDS, 0.0, 0
        is_draining = False
        while not connection.is_closed:
            await asyncio.wait([connection.closed], timeout=SILENCE_CHECK_SECONDS)
            if drain.is_set() and not is_draining:
                is_draining = True
                connection.notify(Drain())
            is_leaderless = self._leaderless_count >= MAX_LEADERLESS_COUNT
            idle_seconds = asyncio.get_running_loop().time() - self.idle_start_time
            max_idle_seconds = MAX_DRAIN_IDLE_SECONDS
            if self.has_unfinished_share:
                max_idle_seconds = MAX_UNFINISHED_DRAIN_IDLE_SECONDS
            if is_draining and idle_seconds > (0 if is_leaderless else max_idle_seconds):
                return None
            if is_leaderless:
                # A verifier that is cut off, or has a full disk, never learns of its replacement.
                self._leaderless_count = -LEADERLESS_BACKOFF_COUNT
                self._is_query_due.set()
            if connection.received_byte_count != received_bytes:
                if silent_seconds >= silence_limit:
                    # A false alarm. Without this, an overloaded verifier gets a storm of joins.
                    silence_limit = min(2 * silence_limit, MAX_SILENCE_SECONDS)
                silence_limit = max(MIN_SILENCE_SECONDS, 0.99 * silence_limit)
                silent_seconds, received_bytes = 0.0, connection.received_byte_count
                continue
            silent_seconds += SILENCE_CHECK_SECONDS
            if silent_seconds >= MIN_SILENCE_SECONDS:
                self._is_probe_due.set()
            if silent_seconds >= silence_limit:
                self._progress.activity = f"waiting for {owner}, which does not answer"
                if is_draining:
                    return None
                self._is_query_due.set()
        logger.info("the connection to %s closed: %s", owner, connection.close_reason)
        return None
