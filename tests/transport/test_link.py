"""Link shaping, in virtual time."""

import asyncio
import math
from unittest import mock

import pytest

from stagewise.protocol.framing import MAX_FRAME_BYTES, FrameKind, FrameParser, encode_frame
from stagewise.protocol.worker import LinkSample
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.transport.link import Link, LinkProfile, ShapedStream


class RecordingTransport:
    """Records the time and content of everything that leaves a shaped stream."""

    def __init__(self, link):
        self.chunks = []
        self.end_time = None
        self.is_paused = False
        self.stream = ShapedStream(link, self, self.write, self.record_end)

    def write(self, data):
        self.chunks.append((get_time(), bytes(data)))

    def record_end(self):
        self.end_time = get_time()

    def is_closing(self):
        return False

    def pause_reading(self):
        self.is_paused = True

    def resume_reading(self):
        self.is_paused = False


def get_time():
    return asyncio.get_running_loop().time()


@pytest.mark.parametrize("bytes_per_second", [14e3, 250e3, 2e6])
@pytest.mark.parametrize("size", [8192, 32768])
def test_receiver_estimates_the_uplink_from_one_frame(bytes_per_second, size):
    async def run_test():
        profile = LinkProfile(8 * bytes_per_second, round_trip_seconds=0.01)
        transport = RecordingTransport(Link(profile, get_time))
        frame = encode_frame(FrameKind.REPLY, 1, LinkSample(bytes(size)))
        transport.stream.write(frame)
        await asyncio.sleep(10)
        parser = FrameParser(MAX_FRAME_BYTES)
        for arrival_time, chunk in transport.chunks:
            list(parser.parse_chunk(chunk, arrival_time))
        assert b"".join(chunk for _, chunk in transport.chunks) == frame
        assert arrival_time == pytest.approx(0.005 + len(frame) / bytes_per_second, abs=0.0005)
        assert parser.estimate_bytes_per_second() == pytest.approx(bytes_per_second, rel=0.01)
        assert len(transport.chunks) <= 2 + 10 * size / bytes_per_second

    run_in_virtual_time(run_test())


def test_connections_share_the_link_by_bytes():
    async def run_test():
        link = Link(LinkProfile(8e6), get_time)
        bulk, interactive, late = (RecordingTransport(link) for _ in range(3))
        bulk.stream.write(bytes(2_000_000))
        for _ in range(10_000):
            interactive.stream.write(bytes(100))
        await asyncio.sleep(1)
        late.stream.write(bytes(100))
        await asyncio.sleep(10)
        assert late.chunks[-1][0] < 1.005
        assert interactive.chunks[-1][0] == pytest.approx(2, rel=0.01)
        assert bulk.chunks[-1][0] == pytest.approx(3, rel=0.01)

    run_in_virtual_time(run_test())


def test_profile_changes_during_a_transfer():
    async def run_test():
        link = Link(LinkProfile(8e6), get_time)
        transport = RecordingTransport(link)
        transport.stream.write(bytes(2_000_000))
        await asyncio.sleep(0.95)
        link.set_profile(LinkProfile(8e5))
        await asyncio.sleep(20)
        assert transport.chunks[-1][0] == pytest.approx(11, rel=0.01)

    run_in_virtual_time(run_test())


def test_downlink_pauses_the_socket_and_delivers_the_end_last():
    async def run_test():
        transport = RecordingTransport(Link(LinkProfile(math.inf, 8e6), get_time))
        transport.stream.enqueue_incoming(memoryview(bytes(1_000_000)))
        assert transport.is_paused
        await asyncio.sleep(0.9)
        assert not transport.is_paused
        transport.stream.enqueue_end()
        await asyncio.sleep(1)
        assert sum(len(chunk) for _, chunk in transport.chunks) == 1_000_000
        assert transport.end_time == pytest.approx(1, rel=0.01)

    run_in_virtual_time(run_test())


def test_ended_connection_releases_the_uplink():
    async def run_test():
        link = Link(LinkProfile(8e6), get_time)
        ended, live = RecordingTransport(link), RecordingTransport(link)
        for _ in range(1000):
            ended.stream.write(bytes(10_000))
        ended.stream.enqueue_end()
        live.stream.write(bytes(1_000_000))
        await asyncio.sleep(20)
        assert live.chunks[-1][0] == pytest.approx(1, rel=0.02)

    run_in_virtual_time(run_test())


def test_failed_delivery_ends_only_its_connection():
    def fail_allocation(data):
        sizes.append(len(data))
        raise MemoryError

    async def run_test():
        asyncio.get_running_loop().call_exception_handler = contexts.append
        link, aborted = Link(LinkProfile(math.inf, 8e6), get_time), mock.Mock()
        failed = ShapedStream(link, aborted, fail_allocation, aborted.record_end)
        failed.enqueue_incoming(memoryview(bytes(100_000)))
        await asyncio.sleep(1)
        aborted.abort.assert_called_once()
        failed.enqueue_end()
        (later := RecordingTransport(link)).stream.enqueue_incoming(memoryview(bytes(100_000)))
        await asyncio.sleep(1)
        assert sum(len(chunk) for _, chunk in later.chunks) == 100_000
        aborted.record_end.assert_called_once()

    sizes, contexts = [], []
    run_in_virtual_time(run_test())
    assert len(sizes) == len(contexts) == 1


@pytest.mark.parametrize("arguments", [(0, 1, 0), (1, math.nan, 0), (1, 1, -1), (1, 1, math.inf)])
def test_invalid_profile_is_refused(arguments):
    with pytest.raises(ValueError):
        LinkProfile(*arguments)
