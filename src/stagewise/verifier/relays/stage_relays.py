"""The relays of one stage over time: which of them an attempt uses, and what their loss excuses."""

import asyncio
import functools
import logging
import math
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from stagewise.config import RunConfig
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.records import AttemptId
from stagewise.protocol.relay import (
    BeginAttempt,
    CheckOwner,
    DeltaId,
    EndAttempt,
    FetchDelta,
    FetchPayload,
    HoldRequest,
    PayloadContent,
    RelayDelay,
)
from stagewise.protocol.worker import CloseChannel, JoinChannel, WeightsDelta
from stagewise.relay.session import MIN_CUT_OFF_SECONDS
from stagewise.relay.store import RelayError
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.transport.connection import Connection, refuse_message
from stagewise.transport.heartbeat import MAX_SILENT_TICKS, SHORT_TICK_SECONDS, start_heartbeat
from stagewise.transport.host import Host
from stagewise.verifier.relays.assignment import assign_relays
from stagewise.verifier.relays.deltas import route_delta
from stagewise.verifier.relays.handle import RelayHandle
from stagewise.verifier.relays.payloads import AttemptPayloads
from stagewise.verifier.relays.rates import SharedRateEstimator
from stagewise.verifier.scheduling.link import Route, WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.replica_feed import ReplicaFeed

logger = logging.getLogger(__name__)

MIN_CHANNEL_FRACTION = 2 / 3
"""A hostile third of the workers is then under half of a relay's, and cannot make it look lost."""
MIN_BACKOFF_ATTEMPTS, MAX_BACKOFF_ATTEMPTS = 4, 256
"""A lost relay stays unused, twice as long each time, until it has lasted the longest backoff."""
EXCUSE_SECONDS = 1.0
"""Late replies arrive for this long after a relay's fault, plus its duration, as TCP backs off."""
BLAME_DELAY_SECONDS = 2 * MAX_SILENT_TICKS * SHORT_TICK_SECONDS
"""A worker can look late or faulty this long before the fault of a relay shows."""


class StageRelays:
    """An attempt keeps the relays with which it began, and ends if it loses one."""

    def __init__(self, host: Host, config: RunConfig, pool: WorkerPool, feed: ReplicaFeed) -> None:
        self._loop = asyncio.get_running_loop()
        self._host = host
        self._feed = feed
        self._config = config
        self._pool = pool
        self._relays: dict[str, RelayHandle] = {}
        self._attempts: dict[AttemptId, AttemptPayloads] = {}
        self._assignments: dict[int, str] = {}
        self._share_sizes = Counter[int]()
        self._backoffs: dict[str, range] = {}
        """By name, the attempt numbers of the relay's last backoff."""
        self._worker_byte_counts: dict[int, int] = {}
        self._worker_receive_time = -math.inf
        """Of the workers' direct connections, as of the last `_measure_worker_silence`."""
        self._tasks: dict[asyncio.Task[None], None] = {}
        self._excuse_start_time = self._excuse_end_time = -math.inf
        self._delayed_blames = deque[Callable[[], object]]()
        self._delta_relays = deque[RelayHandle]()
        """Those of the newest attempt, which take turns."""
        pool.confirm_blame, feed.create_route = self._confirm_blame, self._create_delta_route

    def add_relay(self, connection: Connection, address: str) -> None:
        relay = RelayHandle(self._host, connection, address)
        if (previous := self._relays.get(relay.name)) is not None:
            previous.connection.close("it has connected again")
        self._relays[relay.name] = relay
        connection.handler = functools.partial(self._handle_message, relay)
        connection.closed.add_done_callback(lambda _: self._remove_relay(relay))
        on_silence = functools.partial(self._record_delay, relay)
        start_heartbeat(connection, self._config.cluster.failover_seconds, on_silence)
        for link in self._pool.links.values():
            self._start_task(relay.maintain_channel(link))

    def add_worker(self, link: WorkerLink) -> None:
        link.connection.set_rate_estimator(SharedRateEstimator(link.pending))
        for relay in self._relays.values():
            self._start_task(relay.maintain_channel(link))

    def list_usable_names(self) -> list[str]:
        min_count = MIN_CHANNEL_FRACTION * len(self._pool.links)
        return sorted(
            name
            for name, relay in self._relays.items()
            if len(relay.tokens) > min_count
            and not relay.connection.is_closed
            and self._pool.detector.attempt_number not in self._backoffs.get(name, ())
        )

    def begin_attempt(self, payloads: AttemptPayloads) -> None:
        self._attempts[payloads.attempt] = payloads
        payloads.relays = {name: self._relays[name] for name in self.list_usable_names()}
        self._delta_relays = deque(payloads.relays.values())
        if not (names := list(payloads.relays)):
            return
        begin = BeginAttempt(payloads.attempt, self._config.model, self._config.compression)
        for relay in payloads.relays.values():
            relay.connection.notify(begin)
        sizes = {key: 1 + self._share_sizes[key] for key in self._pool.selection.links}
        self._assignments = assign_relays(sizes, names, self._assignments)
        payloads.assignments = {key: self._relays[name] for key, name in self._assignments.items()}

    def end_attempt(self, attempt: AttemptId) -> None:
        payloads = self._attempts.pop(attempt)
        if payloads.error is not None:
            self.excuse_workers()
        payloads.store.close()
        self._share_sizes = payloads.share_sizes or self._share_sizes
        for relay in payloads.relays.values():
            relay.connection.notify(EndAttempt(attempt))

    async def fetch_payload(self, request: FetchPayload) -> PayloadContent:
        if (payloads := self._attempts.get(request.attempt)) is None:
            raise RelayError("the attempt has ended")
        return PayloadContent(await payloads.fetch_content(request.reference))

    def request_owner_check(self) -> None:
        for relay in self._relays.values():
            relay.connection.notify(CheckOwner())

    def disconnect_relays(self, reason: str) -> None:
        for relay in self._relays.values():
            relay.is_disconnected_by_verifier = True
            relay.connection.close(reason)

    def close(self) -> None:
        self.disconnect_relays("this verifier no longer runs the stage")
        cancel_tasks(list(self._tasks))

    def _create_delta_route(self, delta: WeightsDelta) -> Route | None:
        if not self._delta_relays:
            return None
        self._delta_relays.rotate()
        delta_id = DeltaId(delta.base_hash, delta.replica_hash, len(delta.delta))
        return functools.partial(route_delta, self._delta_relays[0], delta_id)

    def _read_delta(self, request: FetchDelta) -> PayloadContent:
        delta = self._feed.find_delta(request.delta_id.base_hash)
        if delta is None or delta.replica_hash != request.delta_id.replica_hash:
            raise RequestError("unavailable", "the verifier no longer has the delta")
        return PayloadContent(bytes(delta.delta[request.offset :][: request.size]))

    def _handle_message(
        self, relay: RelayHandle, message: Message
    ) -> Message | Awaitable[Message] | None:
        if isinstance(message, FetchDelta):
            return self._read_delta(message)
        if isinstance(message, FetchPayload):
            return self.fetch_payload(message)
        if isinstance(message, JoinChannel | HoldRequest | CloseChannel):
            relay.add_event(message)
        elif isinstance(message, RelayDelay):
            self._measure_worker_silence()
            self._record_delay(relay)
        else:
            refuse_message(message)
        return None

    def _remove_relay(self, relay: RelayHandle) -> None:
        logger.info(cause := f"{relay.name} is lost: {relay.connection.close_reason}")
        if self._relays.get(relay.name) is relay:
            del self._relays[relay.name]
        users = [item for item in self._attempts.values() if relay in item.relays.values()]
        for payloads in users:
            payloads.record_loss(cause)
        if users:
            self.excuse_workers()
        # A relay also leaves if no worker answers, which is not its fault if none answers here.
        are_workers_silent = self._measure_worker_silence() >= MIN_CUT_OFF_SECONDS / 2
        if users and not (are_workers_silent or relay.is_disconnected_by_verifier):
            number, last = self._pool.detector.attempt_number, self._backoffs.get(relay.name)
            count = MIN_BACKOFF_ATTEMPTS
            if last is not None and number < last.stop + MAX_BACKOFF_ATTEMPTS:
                count = min(2 * len(last), MAX_BACKOFF_ATTEMPTS)
            self._backoffs[relay.name] = range(number, number + count)

    def _measure_worker_silence(self) -> float:
        """Return the seconds since the last call that found new bytes from any worker."""
        counts = {
            key: link.connection.received_byte_count for key, link in self._pool.links.items()
        }
        if not counts.items() <= self._worker_byte_counts.items():
            self._worker_receive_time = self._loop.time()
        self._worker_byte_counts = counts
        return self._loop.time() - self._worker_receive_time

    def _record_delay(self, relay: RelayHandle) -> None:
        attempts = self._attempts.values()
        if self._delayed_blames or any(relay in item.relays.values() for item in attempts):
            self.excuse_workers()

    def excuse_workers(self) -> None:
        """Record no failure for at least `EXCUSE_SECONDS`, because a trusted node is slow."""

        def clear_delays() -> None:
            for link in self._pool.links.values():
                link.timing.delay_seconds = 0.0

        if (now := self._loop.time()) > self._excuse_end_time:
            self._excuse_start_time = now
        seconds = min(now - self._excuse_start_time, self._config.cluster.failover_seconds)
        self._excuse_end_time = now + seconds + EXCUSE_SECONDS
        self._loop.call_at(self._excuse_end_time, clear_delays)

    def _confirm_blame(self, blame: Callable[[], object]) -> None:
        def apply_blame() -> None:
            is_lost = any(item.error for item in self._attempts.values())
            oldest = self._delayed_blames.popleft()
            if start_time > self._excuse_end_time and not is_lost:
                oldest()

        start_time = self._loop.time()
        self._delayed_blames.append(blame)
        if len(self._delayed_blames) > 1 or any(item.relays for item in self._attempts.values()):
            self._loop.call_later(BLAME_DELAY_SECONDS, apply_blame)
        else:
            apply_blame()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks[task := asyncio.create_task(coroutine)] = None
        task.add_done_callback(self._tasks.pop)
