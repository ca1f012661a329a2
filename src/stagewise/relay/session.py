"""One connection of a relay to the verifier that owns its stage."""

import asyncio
import functools
from collections.abc import Awaitable

from msgspec.structs import replace

from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.layout import create_layout
from stagewise.protocol.base import Done, Failure, Message, RequestError
from stagewise.protocol.framing import MAX_FRAME_BYTES
from stagewise.protocol.payloads import PayloadReference
from stagewise.protocol.records import AttemptId
from stagewise.protocol.relay import (
    BeginAttempt,
    CallWorker,
    CheckOwner,
    EndAttempt,
    ExpectWorker,
    FetchPayload,
    HoldRequest,
    JoinRelay,
    LoadInspector,
    Observe,
    PayloadContent,
    RelayDelay,
    Results,
    SendDelta,
    StoredPayload,
    StorePayload,
    WorkerReply,
)
from stagewise.protocol.worker import Backward, CloseChannel, DeltaPart, Forward, JoinChannel
from stagewise.relay.attempt import RelayAttempt
from stagewise.relay.channel import Channel, RateRecorder, report_long_wait
from stagewise.relay.deltas import DeltaCache
from stagewise.relay.peers import RelayPeers
from stagewise.relay.store import RelayError
from stagewise.relay.watchdog import ChannelWatchdog
from stagewise.transport.connection import MAX_UNSOLICITED_FRAME_BYTES, Connection, refuse_message
from stagewise.transport.heartbeat import start_heartbeat
from stagewise.transport.host import Host

MIN_CUT_OFF_SECONDS = 8.0
"""A session ends after this much silence of all workers, or after its timeout if that is longer."""


class RelaySession:
    """Serves the verifier, its workers and the other relays."""

    def __init__(
        self,
        host: Host,
        name: str,
        identity: JoinRelay,
        connection: Connection,
        timeout_seconds: float,
    ) -> None:
        self.is_owner_check_due = False
        self._host = host
        self._name = name
        self._identity = identity
        self._connection = connection
        self._timeout_seconds = timeout_seconds
        self._peers = RelayPeers(host, timeout_seconds)
        self._deltas = DeltaCache(connection)
        self._attempts: dict[AttemptId, RelayAttempt] = {}
        self._expected: dict[bytes, ExpectWorker] = {}
        self._watchdog = ChannelWatchdog(self._handle_silence)
        self._channels: dict[bytes, tuple[Channel, RateRecorder]] = {}
        connection.handler = self._handle_verifier

    async def run(self, timeout_seconds: float) -> None:
        """Return once the connection has closed."""
        start_heartbeat(self._connection, timeout_seconds, self._report_delay)
        task = asyncio.create_task(self._watchdog.watch_channels(lambda: bool(self._attempts)))
        try:
            await asyncio.shield(self._connection.closed)
        finally:
            task.cancel()

    def close(self) -> None:
        self._connection.close("the relay has left")
        self._peers.close()
        self._expected.clear()
        while self._attempts:
            self._attempts.popitem()[1].store.close()
        for token in list(self._channels):
            self._close_channel(token)

    def get_content(self, request: FetchPayload) -> PayloadContent:
        return self._get_attempt(request.attempt).get_content(request.reference)

    def open_channel(self, connection: Connection, request: JoinChannel) -> None:
        token = request.token
        if token not in self._expected:
            raise RequestError("unavailable", "the verifier has not announced this channel")
        connection.handler, connection.max_frame_bytes = refuse_message, MAX_FRAME_BYTES
        connection.max_pause_seconds = self._expected.pop(token).max_pause_seconds
        connection.set_rate_estimator(recorder := RateRecorder())
        if request.download_rate is not None:
            connection.set_pacing_rate(request.download_rate)
        connection.closed.add_done_callback(lambda _: self._report_close(token))
        self._channels[token] = Channel(self._host, connection), recorder
        self._watchdog.add_connection(connection)
        self._connection.notify(request)

    def _handle_verifier(self, message: Message) -> Message | Awaitable[Message | None] | None:
        match message:
            case CallWorker():
                return self._call_worker(message)
            case SendDelta():
                return self._send_delta(message)
            case Observe():
                return self._get_attempt(message.attempt).observe_results(message)
            case FetchPayload():
                return self.get_content(message)
            case StorePayload():
                return self._store_payload(message)
            case LoadInspector():
                return self._get_attempt(message.attempt).load_inspector(message)
            case BeginAttempt():
                self._begin_attempt(message)
            case EndAttempt():
                self._attempts.pop(message.attempt).store.close()
            case ExpectWorker():
                self._expected[message.token] = message
            case CloseChannel():
                self._close_channel(message.token)
            case CheckOwner():
                self.is_owner_check_due = True
            case _:
                refuse_message(message)
        return None

    def _begin_attempt(self, message: BeginAttempt) -> None:
        codecs = _create_codecs(message.model, message.compression, self._identity.stage_index)
        fetch_content = functools.partial(self._fetch_content, message.attempt)
        self._attempts[message.attempt] = RelayAttempt(
            self._host, self._name, self._identity, codecs, fetch_content
        )

    def _get_attempt(self, attempt: AttemptId) -> RelayAttempt:
        if attempt not in self._attempts:
            raise RelayError(f"the attempt is not open on {self._name}")
        return self._attempts[attempt]

    def _report_close(self, token: bytes) -> None:
        if token in self._channels:
            self._connection.notify(CloseChannel(token))

    def _close_channel(self, token: bytes) -> None:
        self._expected.pop(token, None)
        if token in self._channels:
            self._channels.pop(token)[0].connection.abort("the channel has ended")

    async def _call_worker(self, call: CallWorker) -> WorkerReply:
        request, attempt = call.request, self._get_attempt(call.request.attempt)
        if call.token not in self._channels:
            return WorkerReply(Failure("disconnected", "the channel has closed"), [])
        channel, recorder = self._channels[call.token]
        set_held = functools.partial(self._report_hold, call)
        reply = await channel.call_worker(
            attempt.codecs, attempt.store, call.number, request, call.max_reply_bytes, set_held
        )
        if isinstance(reply, Results) and isinstance(request, Forward | Backward):
            reply = attempt.store_results(request, reply)
        return WorkerReply(reply, recorder.take_samples())

    async def _send_delta(self, call: SendDelta) -> WorkerReply:
        with report_long_wait(functools.partial(self._report_hold, call)):
            content = await self._deltas.read_range(call.delta_id, call.request.offset, call.size)
        if call.token not in self._channels:
            return WorkerReply(Failure("disconnected", "the channel has closed"), [])
        field_name = "content" if isinstance(call.request, DeltaPart) else "delta"
        request, (channel, _) = (
            replace(call.request, **{field_name: content}),
            self._channels[call.token],
        )
        reply = await channel.send_request(call.number, request, MAX_UNSOLICITED_FRAME_BYTES)
        assert isinstance(reply, Done | Failure)
        return WorkerReply(reply, [])

    def _report_hold(self, call: CallWorker | SendDelta, is_held: bool) -> None:
        self._connection.notify(HoldRequest(call.token, call.number, is_held))

    async def _store_payload(self, request: StorePayload) -> StoredPayload:
        attempt = self._get_attempt(request.attempt)
        return StoredPayload(await attempt.store_content(request.content))

    async def _fetch_content(self, attempt: AttemptId, reference: PayloadReference) -> bytes:
        """Only the verifiers decide that a payload is lost, because they can reach each other."""
        request = FetchPayload(attempt, reference.stage_index, reference)
        if (content := await self._peers.fetch_content(request)) is None:
            return (await self._connection.call(request, PayloadContent)).content
        return content

    def _report_delay(self) -> None:
        self._connection.notify(RelayDelay())

    def _handle_silence(self, seconds: float) -> None:
        self._report_delay()
        if seconds >= max(MIN_CUT_OFF_SECONDS, self._timeout_seconds):
            self._connection.close(f"no worker has answered for {seconds:.0f} s")


@functools.lru_cache(maxsize=1)
def _create_codecs(
    model: ModelConfig, compression: CompressionConfig, stage_index: int
) -> StageCodecs:
    return StageCodecs(create_layout(model, stage_index), compression)
