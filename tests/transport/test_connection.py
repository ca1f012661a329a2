"""A connection against a scripted peer, in virtual time."""

import asyncio
import functools

import pytest

from stagewise.protocol.base import Done, Failure, RequestError
from stagewise.protocol.framing import (
    HEADER,
    MAX_FRAME_BYTES,
    FrameKind,
    FrameParser,
    decode_message,
    encode_control_frame,
    encode_frame,
)
from stagewise.protocol.worker import Hello, LinkSample, MeasureLink, Ready, Tensors
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.transport.connection import Connection

KEEPALIVE = encode_control_frame(FrameKind.KEEPALIVE)


class ScriptedPeer:
    """The stream of a connection. It records what the connection writes."""

    def __init__(self, max_frame_bytes=65536):
        self.output = bytearray()
        self.is_reading = True
        self.is_aborted = False
        self.connection = Connection(self, None, asyncio.get_running_loop().time)
        self.connection.max_frame_bytes = max_frame_bytes
        self.connection.handler = lambda message: None

    def write(self, data):
        self.output += data

    def get_write_buffer_size(self):
        return 0 if self.is_reading else len(self.output)

    def abort(self):
        self.is_aborted = True

    def send(self, kind, call_id, message):
        self.connection.receive_bytes(bytes(encode_frame(kind, call_id, message)))

    def get_bodies(self, expected_kind):
        frames = FrameParser(MAX_FRAME_BYTES).parse_chunk(bytes(self.output), 0.0)
        return [(call_id, body) for kind, call_id, body in frames if kind == expected_kind]

    def get_replies(self):
        return [(id_, decode_message(body)) for id_, body in self.get_bodies(FrameKind.REPLY)]

    def get_refusal(self):
        [(_, body)] = self.get_bodies(FrameKind.CLOSE)
        return str(body, "utf-8")


def in_virtual_time(test):
    @functools.wraps(test)
    def run_test(**arguments):
        run_in_virtual_time(test(**arguments))

    return run_test


@in_virtual_time
async def test_handler_results_become_replies():
    async def reply_later():
        await asyncio.sleep(1)
        return LinkSample(b"late")

    def handle_request(message):
        if message.protocol_version == 1:
            return reply_later()
        if message.protocol_version == 2:
            raise RequestError("code", "detail")
        return None

    peer = ScriptedPeer()
    peer.connection.handler = handle_request
    for call_id in (1, 2, 3):
        peer.send(FrameKind.REQUEST, call_id, Hello(call_id))
    await asyncio.sleep(2)
    expected = [(2, Failure("code", "detail")), (3, Done()), (1, LinkSample(b"late"))]
    assert peer.get_replies() == expected


def test_handler_exception_is_reported_locally_and_not_sent():
    async def run_test():
        reports = []
        asyncio.get_running_loop().set_exception_handler(lambda _, report: reports.append(report))
        peer = ScriptedPeer()
        peer.connection.handler = lambda message: {}["secret"]
        peer.send(FrameKind.REQUEST, 1, Hello(1))
        assert peer.get_replies() == [(1, Failure("internal_error", "the handler raised KeyError"))]
        assert isinstance(reports[0]["exception"], KeyError)

    asyncio.run(run_test())


@in_virtual_time
async def test_calls_resolve_out_of_order_and_ignore_cancelled_ones():
    peer = ScriptedPeer()
    calls = [peer.connection.call(Hello(1), LinkSample) for _ in range(4)]
    calls[0].cancel()
    peer.send(FrameKind.REPLY, 3, Failure("code", "detail"))
    peer.send(FrameKind.REPLY, 2, LinkSample(b"2"))
    peer.send(FrameKind.REPLY, 1, LinkSample(b"1"))
    peer.connection.receive_bytes(encode_control_frame(FrameKind.CLOSE, "bye\n\x1b[2J"))
    assert await calls[1] == LinkSample(b"2")
    with pytest.raises(RequestError, match="detail"):
        await calls[2]
    for call in (calls[3], peer.connection.call(Hello(1), LinkSample)):
        with pytest.raises(ConnectionError, match=r"^bye  \[2J$"):
            await call


def create_raw_frame(body):
    return HEADER.pack(len(body), FrameKind.REQUEST, 1) + body


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (HEADER.pack(65537, FrameKind.REQUEST, 1), "exceeds the limit of 65536"),
        (b"GET / HTTP/1.1\r\n", "unknown frame kind"),
        (create_raw_frame(b"\xc1"), "malformed message"),
        (create_raw_frame(b"\x92\xa5Hello\xa1x"), "malformed message"),
        (create_raw_frame(b"\x93\xa5Hello\x01" + b"\x91" * 8000 + b"\x00"), "nested too deeply"),
        (create_raw_frame(b"\x92\xa7Tensors\xdd\xff\xff\xff\xff"), "malformed message"),
        (encode_frame(FrameKind.REQUEST, 1, Hello(1)) * 2, "request ID 1 is a duplicate"),
        (encode_frame(FrameKind.REPLY, 1, LinkSample(b"")) * 2, "reply ID 1 is a duplicate"),
        (encode_frame(FrameKind.REPLY, 1, Done()), "has type Done, expected LinkSample"),
        (encode_frame(FrameKind.REQUEST, 1, MeasureLink(1)), "Invalid value 'MeasureLink'"),
        (encode_frame(FrameKind.REPLY, 1, Tensors([b""] * 1025)), "length <= 1024"),
        (KEEPALIVE * 101, "unsolicited frames a second"),
        (HEADER.pack(8193, FrameKind.NOTIFICATION, 0), "exceeds the limit of 8192"),
        (HEADER.pack(8193, FrameKind.KEEPALIVE, 0), "exceeds the limit of 8192"),
        (HEADER.pack(60_000, FrameKind.REPLY, 2), "matches no request"),
        (encode_frame(FrameKind.REPLY, 1, Ready([""] * 65, None, 0)), "length <= 64"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
@in_virtual_time
async def test_invalid_input_is_refused_with_a_reason(data, expected):
    peer = ScriptedPeer()
    call = peer.connection.call(Hello(1), LinkSample)
    peer.connection.receive_bytes(bytes(data))
    assert expected in peer.get_refusal()
    assert call.done()
    await asyncio.sleep(11)
    assert peer.is_aborted


@in_virtual_time
async def test_frame_limit_applies_from_the_next_frame():
    peer = ScriptedPeer(max_frame_bytes=100)
    peer.connection.handler = lambda message: setattr(peer.connection, "max_frame_bytes", 9000)
    first = encode_frame(FrameKind.REQUEST, 1, Hello(1))
    peer.connection.receive_bytes(
        first + encode_frame(FrameKind.REQUEST, 2, LinkSample(bytes(8000)))
    )
    assert len(peer.get_replies()) == 2
    assert not peer.connection.is_anonymous


@pytest.mark.parametrize(("max_frame_bytes", "limit"), [(4096, 4), (65536, 64)])
@in_virtual_time
async def test_pending_handlers_are_bounded(max_frame_bytes, limit):
    peer = ScriptedPeer(max_frame_bytes)
    peer.connection.handler = lambda message: asyncio.sleep(1)
    for call_id in range(1, 1000):
        peer.send(FrameKind.REQUEST, call_id, Hello(1))
    assert peer.get_refusal() == f"more than {limit} requests are in progress"


@in_virtual_time
async def test_reply_above_the_requested_size_is_refused_at_its_header():
    peer = ScriptedPeer()
    peer.connection.call(MeasureLink(10), LinkSample, max_reply_bytes=100)
    peer.connection.receive_bytes(HEADER.pack(101, FrameKind.REPLY, 1))
    assert "exceeds the limit of 100" in peer.get_refusal()


@in_virtual_time
async def test_replies_to_unread_requests_do_not_grow_the_send_queue():
    peer = ScriptedPeer()
    peer.is_reading = False
    for call_id in range(1, 100):
        peer.connection.call(LinkSample(bytes(100_000)), Done)
        peer.send(FrameKind.REPLY, call_id, Done())
    assert "precedes the delivery" in peer.get_refusal()
    assert len(peer.output) < 1_200_000
    peer.connection.abort("replaced")
    assert peer.is_aborted


@in_virtual_time
async def test_send_queue_is_bounded():
    peer = ScriptedPeer(max_frame_bytes=5000)
    peer.is_reading = False
    for _ in range(1000):
        peer.connection.notify(LinkSample(bytes(5000)))
    assert "reads too slowly" in peer.get_refusal()
    assert len(peer.output) < 514 * 5000


@pytest.mark.parametrize(
    ("max_frame_bytes", "is_reading", "chunk", "expected"),
    [
        (2**20, True, b"", "silent"),
        (2**20, True, b"x", "trickled"),
        (2**20, False, bytes(1000), "did not read"),
        (4096, True, KEEPALIVE, "did not authenticate"),
        (2**20, True, bytes(1000), None),
        (2**20, True, KEEPALIVE, None),
    ],
    ids=["silent", "trickle", "never-reads", "anonymous", "slow-transfer", "idle"],
)
@in_virtual_time
async def test_only_a_peer_without_progress_times_out(max_frame_bytes, is_reading, chunk, expected):
    peer = ScriptedPeer(max_frame_bytes)
    peer.is_reading = is_reading
    if chunk != KEEPALIVE:
        peer.connection.call(MeasureLink(2**20), LinkSample)
        peer.connection.receive_bytes(HEADER.pack(2**20, FrameKind.REPLY, 1))
    for _ in range(200):
        peer.connection.receive_bytes(chunk)
        await asyncio.sleep(1)
    if expected is None:
        assert not peer.connection.is_closed
        assert len(peer.get_bodies(FrameKind.KEEPALIVE)) >= 19
    else:
        assert expected in peer.get_refusal()


@in_virtual_time
async def test_cancelled_waiter_does_not_close_the_connection():
    connection = ScriptedPeer().connection
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(connection.closed, 1)
    assert not connection.closed.done()
    connection.close("reason")
    assert await connection.closed == "reason"
