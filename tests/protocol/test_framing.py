"""Properties of the frame parser, and a short run of the fuzzer."""

import random

import psutil
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.faults.fuzz_parsers import TARGET_NAMES, run_fuzzer
from stagewise.protocol.framing import (
    HEADER,
    MAX_PREALLOCATED_BYTES,
    FrameKind,
    FrameParser,
    decode_message,
    encode_frame,
    encode_frame_parts,
)
from stagewise.protocol.parts import MIN_SHARED_BYTES
from stagewise.protocol.rate import TLS_RECORD_BYTES, RateEstimator
from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction, HandOff
from stagewise.protocol.worker import LinkSample, Tensors, WeightsDelta


@settings(derandomize=True, deadline=None, database=None)
@given(
    st.lists(st.tuples(st.integers(0, 2**32 - 1), st.lists(st.binary(max_size=50), max_size=3))),
    st.lists(st.integers(0, 600)),
)
def test_frames_do_not_depend_on_chunk_boundaries(calls, boundaries):
    expected = [(FrameKind.REPLY, call_id, Tensors(payloads)) for call_id, payloads in calls]
    stream = b"".join(encode_frame(*frame) for frame in expected)
    parser = FrameParser(1000)
    offsets = sorted(boundaries)
    frames = [
        (kind, call_id, decode_message(body))
        for start, end in zip([0, *offsets], [*offsets, None], strict=True)
        for kind, call_id, body in parser.parse_chunk(stream[start:end], 0.0)
    ]
    assert frames == expected


def test_large_payloads_are_framed_without_a_copy():
    payload = bytes(range(256)) * (MIN_SHARED_BYTES // 256)
    for message in (
        Tensors([payload, b"", payload, b"short"]),
        HandOff(AttemptId(1, 2, 3), 4, Direction.BACKWARD, [5], [payload]),
        WeightsDelta("base", "next", memoryview(payload), 2),
    ):
        parts = encode_frame_parts(FrameKind.REQUEST, 7, message)
        assert any(memoryview(part).obj is payload for part in parts)
        [(kind, call_id, body)] = FrameParser(2**30).parse_chunk(b"".join(parts), 0.0)
        assert (kind, call_id, decode_message(body)) == (FrameKind.REQUEST, 7, message)


def test_rate_estimate_ignores_a_pause_and_a_coalesced_frame():
    parser = FrameParser(100_000)
    assert parser.estimate_bytes_per_second() is None
    frame = bytes(encode_frame(FrameKind.REPLY, 1, LinkSample(bytes(10_000))))
    for seconds in [0.1, 0.1, 30.0, 0.1, 0.1]:
        list(parser.parse_chunk(frame[:5], 0.0))
        list(parser.parse_chunk(frame[5:], seconds))
    list(parser.parse_chunk(frame, 0.0))
    assert parser.estimate_bytes_per_second() == pytest.approx(100_000, rel=0.01)


@pytest.mark.parametrize("target_name", TARGET_NAMES)
def test_fuzzer_finds_no_unexpected_exception(target_name):
    outcomes = run_fuzzer(target_name, seed=0, case_count=3000)
    assert outcomes["accepted"] and outcomes["refused"]


@pytest.mark.parametrize("size", [100_000, MAX_PREALLOCATED_BYTES + 1])
@pytest.mark.parametrize("first_chunk_size", [1, HEADER.size, 5000])
def test_chunks_may_be_written_to_the_receive_buffer(size, first_chunk_size):
    messages = [LinkSample(random.Random(seed).randbytes(size)) for seed in range(2)]
    stream = b"".join(encode_frame(FrameKind.NOTIFICATION, 0, message) for message in messages)
    parser, bodies, offset = FrameParser(2 * size), [], 0
    while offset < len(stream):
        buffer = parser.get_receive_buffer() or memoryview(bytearray(30_000))
        count = min(len(buffer), 30_000 if offset else first_chunk_size, len(stream) - offset)
        buffer[:count] = stream[offset : offset + count]
        bodies += [body for *_, body in parser.parse_chunk(buffer[:count], 0.0)]
        offset += count
    assert [decode_message(body) for body in bodies] == messages


def test_short_frames_show_a_slower_link_before_the_next_long_frame():
    parser = FrameParser(max_frame_bytes=2**20)

    def receive_frame(size: int, bytes_per_second: float) -> float | None:
        frame = encode_frame(FrameKind.REPLY, 1, Tensors([bytes(size)]))
        list(parser.parse_chunk(frame[:64], now=0.0))
        list(parser.parse_chunk(frame[64:], now=(len(frame) - 64) / bytes_per_second))
        return parser.estimate_bytes_per_second()

    for _ in range(5):
        receive_frame(200_000, 1e6)
    assert [round(receive_frame(8000, 1e5)) for _ in range(3)] == [10**6, 10**6, 10**5]


def test_rate_estimate_recovers_without_another_long_frame():
    estimator = RateEstimator()
    for size, bytes_per_second in [(200_000, 5e5)] * 5 + [(32_768, 4e6)] * 16:
        estimator.add_sample(size, size / bytes_per_second)
    assert estimator.bytes_per_second == pytest.approx(4e6)


def test_frames_within_one_tls_record_do_not_raise_the_rate_estimate():
    parser, bytes_per_second, now = FrameParser(max_frame_bytes=2**20), 50_000, 0.0
    for size in [2 * TLS_RECORD_BYTES, *[5000] * 20]:
        frame = encode_frame(FrameKind.REPLY, 1, LinkSample(bytes(size)))
        for start in range(0, len(frame), TLS_RECORD_BYTES):
            record = frame[start : start + TLS_RECORD_BYTES]
            now += len(record) / bytes_per_second
            list(parser.parse_chunk(record, now))
        assert parser.estimate_bytes_per_second() == pytest.approx(bytes_per_second, rel=0.01)


def test_header_of_a_large_frame_takes_no_memory():
    parser, resident_bytes = FrameParser(2**30), psutil.Process().memory_info().rss
    assert not list(parser.parse_chunk(HEADER.pack(2**30, FrameKind.REPLY, 1), 0.0))
    assert psutil.Process().memory_info().rss - resident_bytes <= MAX_PREALLOCATED_BYTES
