"""Striping over a modelled path in virtual time, against a scripted peer, and over real TLS."""

import asyncio
import itertools
import math
import random
import statistics
from collections import deque

import pytest

from stagewise.protocol.framing import (
    HEADER,
    MAX_CALL_ID,
    MAX_SEGMENT_BYTES,
    FrameKind,
    encode_frame,
)
from stagewise.protocol.worker import Hello, LinkSample, MeasureLink, Ready
from stagewise.transport import tls
from stagewise.transport.connection import MAX_IDLE_TICKS, TICK_SECONDS, Connection
from stagewise.transport.link import Link, LinkProfile
from stagewise.transport.striping.format import MAX_SEQUENCE_SPAN, MAX_STRIPE_COUNT, OFFER
from stagewise.transport.striping.receiver import (
    LOSS_CHECK_SECONDS,
    MIN_LOSS_COUNT,
    StripeAcceptor,
)
from stagewise.transport.striping.sender import MAX_LOSSLESS_SECONDS, StripeSender
from stagewise.transport.system import run_event_loop
from stagewise.transport.token_bucket import TokenBucket
from tests.transport.test_connection import ScriptedPeer, in_virtual_time
from tests.transport.test_tls import AUTHORITY, OPERATOR

UPLINK_RATE, LOSSY_CONNECTION_RATE, ROUND_TRIP_SECONDS = 85e6 / 8, 6e6 / 8, 0.085
"""CUBIC reaches the second rate at 0.1% loss. See journal/real-tcp.md."""
MAX_FRAME_BYTES, RECORD_BYTES = 2**22, 16384
CONTENT = random.Random(0).randbytes(2**21)


def get_time():
    return asyncio.get_running_loop().time()


def create_sample(request):
    return LinkSample(CONTENT[request.size % 997 :][: request.size])


async def fetch_samples(connection, sizes):
    """Check the content and the order of the replies."""
    calls = [connection.call(MeasureLink(size), LinkSample) for size in sizes]
    for index, size in enumerate(sizes):
        assert await calls[index] == create_sample(MeasureLink(size))


class ModelSocket:
    """One end of a connection."""

    def __init__(self, path, is_worker):
        self.connection = Connection(self, "verifier-0" if is_worker else None, get_time)
        self.is_dropping = False
        self._path, self._is_worker = path, is_worker
        self._idle_time, self._records = 0.0, deque()

    def write(self, data):
        path = self._path
        for start in range(0, len(data), RECORD_BYTES):
            record, now = bytes(data[start : start + RECORD_BYTES]), get_time()
            if self._is_worker:
                path.idle_time = max(path.idle_time, now) + len(record) / path.uplink_rate
                self._idle_time = max(self._idle_time, now) + len(record) / path.connection_rate
                self._idle_time = max(self._idle_time, path.idle_time)
            else:
                self._idle_time = max(self._idle_time, now) + len(record) / path.download_rate
            self._send_record(record, max(self._idle_time, now))

    def get_write_buffer_size(self):
        return 0

    def abort(self):
        for socket in (self, self.peer):
            socket.is_dropping = True
            asyncio.get_running_loop().call_soon(socket.connection.handle_stream_end, "reset")

    def _send_record(self, record, send_time):
        self._records.append(record)
        arrival_time = send_time + self._path.round_trip_seconds / 2
        asyncio.get_running_loop().call_at(arrival_time, self._deliver_record)

    def _deliver_record(self):
        record = self._records.popleft()
        if not self.is_dropping:
            self.peer.connection.receive_bytes(record)


class ModelPath:
    """A worker without BBR and its verifier. Loss limits each connection to `connection_rate`."""

    def __init__(self, connection_rate, has_loss=True, uplink_rate=UPLINK_RATE, max_count=100):
        self.connection_rate, self.uplink_rate = connection_rate, uplink_rate
        self.has_loss, self.accepts_stripes, self.download_rate = has_loss, True, math.inf
        self.idle_time, self.dial_count, self.round_trip_seconds = 0.0, 0, ROUND_TRIP_SECONDS
        self._sockets, self._acceptor = [], StripeAcceptor(max_count)
        self.worker, self.verifier = self._connect_sockets()
        self.worker.handler, self.verifier.max_frame_bytes = create_sample, MAX_FRAME_BYTES
        self.sender = StripeSender(self.worker, self._open_stripe, get_time)
        self._task = asyncio.create_task(
            self._acceptor.offer_stripes(lambda: [item.peer.connection for item in self._sockets])
        )

    def list_stripes(self):
        return [socket for socket in self._sockets[1:] if not socket.connection.is_closed]

    async def measure_seconds(self, megabytes=80):
        start_time = get_time()
        for _ in range(megabytes // 8):
            await fetch_samples(self.verifier, [10**6] * 8)
        return get_time() - start_time

    def _connect_sockets(self):
        client, server = ModelSocket(self, True), ModelSocket(self, False)
        client.peer, server.peer = server, client
        counter = itertools.count(1)
        server.connection.count_out_of_order_packets = lambda: self.has_loss and next(counter)
        self._sockets.append(client)
        return client.connection, server.connection

    async def _open_stripe(self):
        self.dial_count += 1
        await asyncio.sleep(2 * ROUND_TRIP_SECONDS)
        if not self.accepts_stripes:
            raise ConnectionError("refused")
        client, server = self._connect_sockets()
        self._acceptor.accept_stripe(server)
        return client


async def create_striped_path(**options):
    path = ModelPath(LOSSY_CONNECTION_RATE, **options)
    await path.measure_seconds(24)
    assert path.list_stripes()
    return path


@in_virtual_time
async def test_packet_loss_without_bbr_adds_at_most_a_third_to_a_transfer():
    clean_seconds = await ModelPath(math.inf, has_loss=False).measure_seconds()
    path = await create_striped_path()
    assert await path.measure_seconds() <= 4 / 3 * clean_seconds
    rates = []
    for _ in range(10):
        await path.measure_seconds(8)
        rates.append(path.verifier.receive_bytes_per_second)
    assert statistics.fmean(rates) == pytest.approx(UPLINK_RATE, rel=0.2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a worker sends on stripes")
@in_virtual_time
async def test_verifier_without_bbr_sends_faster_than_one_lossy_connection():
    path = await create_striped_path()
    path.download_rate, start_time = LOSSY_CONNECTION_RATE, get_time()
    for _ in range(20):
        await path.verifier.call(MeasureLink(0, CONTENT), LinkSample)
    assert get_time() - start_time < 20 * len(CONTENT) / LOSSY_CONNECTION_RATE / 2


@in_virtual_time
async def test_link_with_rare_loss_opens_no_stripe():
    path = ModelPath(math.inf, has_loss=False)
    path.verifier.count_out_of_order_packets = lambda: (
        path.verifier.received_byte_count // 10**7 // 2
    )
    await path.measure_seconds(200)
    assert path.dial_count == 0


@in_virtual_time
async def test_saturated_link_tries_stripes_rarely_and_uses_them_when_loss_limits_it():
    clean_seconds = await ModelPath(math.inf, has_loss=False).measure_seconds(400)
    path = ModelPath(math.inf)
    assert await path.measure_seconds(400) <= 1.05 * clean_seconds
    assert not path.list_stripes() and path.dial_count <= MAX_STRIPE_COUNT
    path.connection_rate = LOSSY_CONNECTION_RATE
    await path.measure_seconds(24)
    assert len(path.list_stripes()) == MAX_STRIPE_COUNT


@in_virtual_time
async def test_slow_link_gets_few_stripes_and_a_short_queue():
    path = await create_striped_path(uplink_rate=UPLINK_RATE / 5)
    task, queue_seconds = asyncio.create_task(path.measure_seconds(24)), []
    while not task.done():
        await asyncio.sleep(0.01)
        queue_seconds.append(path.idle_time - get_time())
    assert len(path.list_stripes()) <= 10
    assert statistics.median(queue_seconds) < 1.5 * ROUND_TRIP_SECONDS


@in_virtual_time
async def test_frame_after_an_idle_period_fits_a_shallow_queue():
    path = await create_striped_path()
    await asyncio.sleep(2)
    task, queue_seconds = asyncio.create_task(fetch_samples(path.verifier, [10**6])), []
    while not task.done():
        await asyncio.sleep(0.001)
        queue_seconds.append(path.idle_time - get_time())
    assert max(queue_seconds) < ROUND_TRIP_SECONDS / 2


@in_virtual_time
async def test_short_frames_do_not_slow_the_next_long_one():
    path = await create_striped_path()
    clean_seconds = await path.measure_seconds(8)
    for _ in range(200):
        await fetch_samples(path.verifier, [10**5])
    assert await path.measure_seconds(8) < 1.1 * clean_seconds


@in_virtual_time
async def test_stripes_stay_faster_than_one_connection_after_the_round_trip_has_grown():
    path = await create_striped_path()
    path.round_trip_seconds *= 3
    await path.measure_seconds(40)
    assert await path.measure_seconds(40) < 40e6 / LOSSY_CONNECTION_RATE / 3


@in_virtual_time
async def test_heavy_loss_gets_all_stripes():
    path = ModelPath(LOSSY_CONNECTION_RATE / 4)
    await path.measure_seconds(24)
    assert len(path.list_stripes()) == MAX_STRIPE_COUNT


@in_virtual_time
async def test_stripes_close_when_the_loss_ends():
    path = await create_striped_path()
    path.has_loss, path.connection_rate = False, math.inf
    await asyncio.sleep(MAX_LOSSLESS_SECONDS - 5)
    await path.measure_seconds()
    assert not path.list_stripes()


@pytest.mark.parametrize("seed", range(8))
@in_virtual_time
async def test_replies_stay_whole_and_in_order_while_stripes_fail(seed):
    path, generator = await create_striped_path(), random.Random(seed)
    sizes, order = [int(2 ** generator.uniform(0, 20)) for _ in range(300)], []
    calls = [path.verifier.call(MeasureLink(size), LinkSample) for size in sizes]
    for index, call in enumerate(calls):
        call.add_done_callback(lambda _, index=index: order.append(index))
    while not calls[-1].done():
        await asyncio.sleep(generator.uniform(0, 1))
        stripes = path.list_stripes()
        for stripe in stripes if generator.random() < 0.1 else generator.choices(stripes or [None]):
            if stripe is not None and generator.random() < 0.5:
                stripe.abort()
            elif stripe is not None:
                generator.choice([stripe, stripe.peer]).is_dropping = True
    assert await asyncio.gather(*calls) == [create_sample(MeasureLink(size)) for size in sizes]
    assert order == sorted(order)


@in_virtual_time
async def test_silent_stripe_delays_a_transfer_by_less_than_two_seconds():
    path = await create_striped_path()
    clean_seconds = await path.measure_seconds(16)
    path.list_stripes()[0].is_dropping = True
    assert await path.measure_seconds(16) < clean_seconds + 2


@in_virtual_time
async def test_primary_takes_over_before_silent_stripes_time_out():
    path = await create_striped_path()
    for stripe in path.list_stripes():
        stripe.is_dropping = True
    async with asyncio.timeout(0.8 * MAX_IDLE_TICKS * TICK_SECONDS):
        await fetch_samples(path.verifier, [10**6])


@in_virtual_time
async def test_refused_stripes_are_dialed_rarely():
    path = ModelPath(LOSSY_CONNECTION_RATE)
    path.accepts_stripes = False
    assert await path.measure_seconds(80) > 100
    assert path.dial_count <= 6


@in_virtual_time
async def test_listener_limits_the_sum_of_all_stripes():
    path = await create_striped_path(max_count=3)
    await asyncio.sleep(0.4)
    assert sum(item.peer.connection.max_frame_bytes > 4096 for item in path.list_stripes()) == 3


@pytest.mark.parametrize("side", ["worker", "verifier"])
@in_virtual_time
async def test_stripes_end_with_their_primary(side):
    path = await create_striped_path()
    call = path.verifier.call(MeasureLink(2**20), LinkSample)
    await asyncio.sleep(0.6 * ROUND_TRIP_SECONDS)
    getattr(path, side).close("the reason")
    await asyncio.sleep(5)
    assert path.worker.close_reason == path.verifier.close_reason == "the reason"
    assert not path.list_stripes()
    if side == "worker":  # `close` delivers what is queued.
        assert call.result() == create_sample(MeasureLink(2**20))


@in_virtual_time
async def test_stripes_reopen_while_the_primary_still_carries_their_segments():
    path = await create_striped_path()
    task = asyncio.create_task(fetch_samples(path.verifier, [2**20] * 24))
    await asyncio.sleep(0.3)
    path.sender.stop_striping()
    while not path.list_stripes():
        await asyncio.sleep(0.1)
    assert not task.done()
    await asyncio.gather(task, fetch_samples(path.verifier, [2**20] * 4))


@in_virtual_time
async def test_sequence_numbers_wrap_around():
    path = await create_striped_path()
    (receiver,) = path._acceptor._receivers.values()
    await asyncio.sleep(1)
    path.sender._next_sequence = receiver._next_sequence = MAX_CALL_ID - 100
    await path.measure_seconds(8)


def send_frame(peer, kind, call_id=0, body=b""):
    peer.connection.receive_bytes(HEADER.pack(len(body), kind, call_id) + body)


def join_stripe(acceptor, token):
    stripe = ScriptedPeer(max_frame_bytes=4096)
    acceptor.accept_stripe(stripe.connection)
    send_frame(stripe, FrameKind.STRIPE_JOIN, body=token)
    return stripe


async def create_offered_primary():
    primary, acceptor = ScriptedPeer(MAX_FRAME_BYTES), StripeAcceptor(100)
    primary.connection.count_out_of_order_packets = itertools.count(1).__next__
    task = asyncio.create_task(acceptor.offer_stripes(lambda: [primary.connection]))
    await asyncio.sleep(LOSS_CHECK_SECONDS / 2)
    for call_id in range(1, MIN_LOSS_COUNT + 1):
        primary.connection.call(MeasureLink(2**16), LinkSample)
        primary.send(FrameKind.REPLY, call_id, LinkSample(bytes(2**16)))
        await asyncio.sleep(LOSS_CHECK_SECONDS)
    task.cancel()
    [(_, offer)] = primary.get_bodies(FrameKind.STRIPE_OFFER)
    return primary, acceptor, OFFER.unpack(offer)[0]


@in_virtual_time
async def test_stripe_needs_the_token_of_an_open_connection_below_its_limit():
    primary, acceptor, token = await create_offered_primary()
    assert "must begin with the token" in join_stripe(acceptor, bytes(16)).get_refusal()
    stripes = [join_stripe(acceptor, token) for _ in range(MAX_STRIPE_COUNT)]
    assert not any(stripe.connection.is_closed for stripe in stripes)
    assert "maximum number" in join_stripe(acceptor, token).get_refusal()
    stripes[0].send(FrameKind.REQUEST, 1, Hello(1))
    assert "only segments" in stripes[0].get_refusal()
    primary.connection.close("evicted")
    await asyncio.sleep(0.01)
    assert all(stripe.is_aborted for stripe in stripes)
    assert "must begin with the token" in join_stripe(acceptor, token).get_refusal()


@in_virtual_time
async def test_segment_without_an_offer_closes_the_connection():
    peer = ScriptedPeer()
    send_frame(peer, FrameKind.SEGMENT)
    assert "follows no offer" in peer.get_refusal()


NOTIFICATION = bytes(encode_frame(FrameKind.NOTIFICATION, 0, Ready([], None, 0)))
FULL_SEGMENT = bytes(MAX_SEGMENT_BYTES)


@pytest.mark.parametrize(
    ("segments", "reason"),
    [
        ([(MAX_SEQUENCE_SPAN, FULL_SEGMENT)], "too far ahead"),
        ([(1, FULL_SEGMENT)] * 1000, "copies of each segment"),
        ([(0, NOTIFICATION)] * 1000, "copies of each segment"),
        ([(0, NOTIFICATION[:-1])], "completes no frame"),
        ([(0, b"")], "completes no frame"),
        ([(0, HEADER.pack(0, FrameKind.SEGMENT, 1))], "contains a frame of kind"),
        ([(0, HEADER.pack(2**20, FrameKind.REQUEST, 1))], "exceeds the limit of 8192"),
        ([(0, HEADER.pack(0, FrameKind.REPLY, 99))], "matches no request"),
        ([(index, NOTIFICATION) for index in range(200)], "unsolicited frames"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
@in_virtual_time
async def test_invalid_segments_close_the_primary(segments, reason):
    primary, acceptor, token = await create_offered_primary()
    stripe = join_stripe(acceptor, token)
    for sequence, body in segments:
        send_frame(stripe, FrameKind.SEGMENT, sequence, body)
    assert reason in primary.get_refusal()


@in_virtual_time
async def test_stripe_closes_for_a_long_segment_and_for_unread_acknowledgements():
    primary, acceptor, token = await create_offered_primary()
    primary.connection.unsolicited_frame_bucket = TokenBucket(math.inf, 1)
    first, second = join_stripe(acceptor, token), join_stripe(acceptor, token)
    send_frame(first, FrameKind.SEGMENT, 0, FULL_SEGMENT + b"\0")
    assert "exceeds the limit" in first.get_refusal()
    second.is_reading = False
    for sequence in range(10_000):
        send_frame(second, FrameKind.SEGMENT, sequence, NOTIFICATION)
    assert "does not read" in second.get_refusal()


@pytest.mark.parametrize("frame_size", [0, tls.MIN_THREADED_FRAME_BYTES], ids=["loop", "threads"])
@pytest.mark.parametrize("run_loop", [run_event_loop, asyncio.run], ids=["uvloop", "asyncio"])
def test_worker_without_bbr_stripes_over_real_tls_within_its_cap(monkeypatch, frame_size, run_loop):
    counter, count_packets = itertools.count(1), tls._Channel._count_out_of_order_packets
    monkeypatch.setattr(tls, "CONGESTION_CONTROL", b"absent")
    monkeypatch.setattr(
        tls._Channel,
        "_count_out_of_order_packets",
        lambda self: count_packets(self) + next(counter),
    )
    monkeypatch.setattr("stagewise.transport.striping.receiver.LOSS_CHECK_SECONDS", 0.05)
    monkeypatch.setattr("stagewise.transport.striping.sender.MIN_SPEEDUP", 0.0)

    async def run_test():
        accepted, link = asyncio.Queue(), Link(LinkProfile(8 * 2**24), get_time)
        network = tls.TlsNetwork(AUTHORITY.issue_credentials("verifier-0"), None, frame_size)
        listener = await network.listen("127.0.0.1:0", accepted.put_nowait)
        worker_network = tls.TlsNetwork(OPERATOR.authority_certificate, link)
        worker = await worker_network.connect(listener.address, "verifier-0")
        verifier, generator = await accepted.get(), random.Random(0)
        worker.handler, verifier.max_frame_bytes = create_sample, MAX_FRAME_BYTES
        async with asyncio.timeout(120):
            while worker.frame_writer is None:
                await fetch_samples(verifier, [2**20])
            sizes = [int(2 ** generator.uniform(0, 21)) for _ in range(100)]
            start_time = get_time()
            await fetch_samples(verifier, sizes)
            assert get_time() - start_time > 0.95 * sum(sizes) / link.uplink.bytes_per_second
            assert accepted.empty() and link.uplink.flow_count > 2
            verifier.close("drained")
            while link.uplink.flow_count:
                await asyncio.sleep(0.01)
        listener.close()

    run_loop(run_test())
