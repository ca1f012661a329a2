"""A scripted worker that writes raw frames to a verifier of a test cluster."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator

from stagewise.launcher.cluster import LocalCluster
from stagewise.protocol.base import Done, Failure, Message
from stagewise.protocol.framing import (
    MAX_FRAME_BYTES,
    FrameKind,
    FrameParser,
    decode_message,
    encode_frame,
)
from stagewise.protocol.worker import (
    PROTOCOL_VERSION,
    Forward,
    Hello,
    Join,
    LinkSample,
    MeasureLink,
    Ready,
    create_join_statement,
)
from stagewise.transport.identity import WorkerKey
from stagewise.transport.invitation import Invitation, create_invitation
from stagewise.transport.peers import parse_address
from stagewise.transport.tls import create_tls_context

TASK_ERROR = Failure("task_error", "out of memory")


def create_reply(request: Message) -> Message:
    """Return the valid reply of a worker that cannot compute."""
    if isinstance(request, MeasureLink):
        return LinkSample(bytes(request.size))
    return TASK_ERROR if hasattr(request, "attempt") else Done()


class WorkerClient:
    """One connection. A read raises `ConnectionError` with the verifier's reason for closing."""

    def __init__(
        self, verifier: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.verifier = verifier
        self.writer = writer
        self._reader = reader
        self._parser = FrameParser(MAX_FRAME_BYTES)
        self._frames: deque[tuple[int, int, memoryview]] = deque()
        self._call_id = 0

    def send_frame(self, kind: FrameKind, call_id: int, message: Message) -> None:
        self.writer.write(encode_frame(kind, call_id, message))

    async def read_message(self, expected_kind: FrameKind) -> tuple[int, Message]:
        """Return the call ID and the message of the next frame of `expected_kind`."""
        while True:
            while not self._frames:
                if not (chunk := await self._reader.read(2**16)):
                    raise ConnectionError("the connection ended without a reason")
                self._frames.extend(self._parser.parse_chunk(chunk, now=0.0))
            kind, call_id, body = self._frames.popleft()
            if kind == FrameKind.CLOSE:
                raise ConnectionError(str(body, "utf-8"))
            if kind == expected_kind:
                return call_id, decode_message(body)

    async def read_close_reason(self) -> str:
        """Answer nothing more, and return why the verifier closes the connection."""
        try:
            while True:
                await self.read_message(FrameKind.REQUEST)
        except ConnectionError as error:
            return str(error)

    def send_request(self, request: Message) -> None:
        self._call_id += 1
        self.send_frame(FrameKind.REQUEST, self._call_id, request)

    async def call_verifier(self, request: Message) -> Message:
        self.send_request(request)
        return (await self.read_message(FrameKind.REPLY))[1]

    async def create_join(self, key: WorkerKey, invitation: Invitation) -> Join:
        challenge = await self.call_verifier(Hello(PROTOCOL_VERSION))
        signature = key.sign(create_join_statement(self.verifier, challenge.nonce))
        return Join(key.public_key, signature, invitation.ticket, "scripted")

    async def join_run(self, key: WorkerKey, invitation: Invitation) -> Message:
        return await self.call_verifier(await self.create_join(key, invitation))

    async def start_working(self, invitation: Invitation) -> None:
        """Join with a new key, and answer the link measurement."""
        await self.join_run(WorkerKey.generate(), invitation)
        self.send_request(Ready([], None, 0))
        call_id, request = await self.read_message(FrameKind.REQUEST)
        self.send_frame(FrameKind.REPLY, call_id, create_reply(request))

    async def wait_for_forward(self) -> tuple[int, Forward]:
        """Answer every request until a forward task arrives."""
        while True:
            call_id, request = await self.read_message(FrameKind.REQUEST)
            if isinstance(request, Forward):
                return call_id, request
            self.send_frame(FrameKind.REPLY, call_id, create_reply(request))


def invite_worker(cluster: LocalCluster, stage_index: int) -> Invitation:
    authority = cluster.run_directory.load_authority()
    return create_invitation(authority, cluster.config.cluster, stage_index)


@contextlib.asynccontextmanager
async def connect_client(invitation: Invitation, verifier: str) -> AsyncIterator[WorkerClient]:
    context = create_tls_context(invitation.authority_certificate, is_server=False)
    address = parse_address(invitation.entry_points[verifier])
    reader, writer = await asyncio.open_connection(*address, ssl=context, server_hostname=verifier)
    try:
        yield WorkerClient(verifier, reader, writer)
    finally:
        writer.transport.abort()
