"""Time one worker's part of a 7B step under the kernel's TCP, with delay and packet loss.

    python -m benchmarks.goodput.real_tcp --loss 0.001 --verifier-tcp bbr --worker-tcp cubic

Requires Linux, root and `ip`. A verifier's `WorkerLink` paces real-size requests through TLS to a
worker's `Session` with an emulated device. Each has a temporary network namespace, and this process
forwards their packets. Prints one JSON line.
"""

import argparse
import asyncio
import ctypes
import fcntl
import json
import multiprocessing
import os
import random
import select
import statistics
import struct
import tempfile
import time
from collections import deque
from pathlib import Path

from benchmarks.goodput.kernel_links import CLONE_NEWNET, run_batch
from benchmarks.goodput.virtual.synthetic import SyntheticEngine
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.layout import create_layout
from stagewise.protocol import worker as messages
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId
from stagewise.transport import tls
from stagewise.transport.authority import (
    Authority,
)
from stagewise.transport.link import MEGABIT
from stagewise.transport.system import SystemHost, create_host, run_event_loop
from stagewise.verifier.scheduling.link import Queue, WorkerLink
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind, TypicalOverheads
from stagewise.worker.costs import count_pass_flops
from stagewise.worker.session import Session
from stagewise.worker.status import WorkerProgress

CONFIG = load_config(preset="7b")
LAYOUT = create_layout(CONFIG.model, CONFIG.model.stage_count // 2)
VALUE_COUNT = CONFIG.model.sequence_length * CONFIG.model.hidden_size
OPERAND_SIZE, RESULT_SIZE = (int(bits * VALUE_COUNT / 8) for bits in (6.3, 3.9))
UPLOAD_SIZE, DELTA_SIZE = (int(bits * LAYOUT.parameter_count / 8) for bits in (1.03, 0.53))
SHARE_SIZE, AUDIT_COUNT, DEVICE_FLOPS = 17, 38, 15e12
VERIFIER_ADDRESS, WORKER_ADDRESS, PORT = "192.0.2.1", "192.0.2.2", 21000
ATTEMPT = AttemptId(1, 0, 0)
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
MAX_QUEUE_SECONDS = 0.1


class Direction:
    """A rate limit with a drop-tail queue, a delay and random loss, between two TUN devices."""

    def __init__(self, source: int, target: int, mbit: float, options: argparse.Namespace) -> None:
        self._source, self._target, self._rate = source, target, mbit * MEGABIT / 8
        self._delay_seconds, self._loss = options.round_trip_ms / 2000, options.loss
        self._packets = deque[tuple[float, bytes]]()
        self._idle_time = 0.0

    def forward_packets(self) -> None:
        now = time.monotonic()
        while self._packets and self._packets[0][0] <= now:
            os.write(self._target, self._packets.popleft()[1])
        try:
            while packet := os.read(self._source, 2048):
                if self._idle_time < now + MAX_QUEUE_SECONDS and random.random() >= self._loss:
                    self._idle_time = max(self._idle_time, now) + len(packet) / self._rate
                    self._packets.append((self._idle_time + self._delay_seconds, packet))
        except BlockingIOError:
            pass


def enter_new_namespace(address: str) -> int:
    """Return the file descriptor of its only device."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(f"unshare failed: {os.strerror(ctypes.get_errno())}")
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"link0", TUN_WITHOUT_HEADER))
    run_batch("ip -batch -", f"address add {address}/24 dev link0", "link set link0 up qlen 20000")
    return device


def send_request(link: WorkerLink, message: Message, kind: RequestKind, reply_size=0, queue=None):
    cost = RequestCost(kind, message.get_payload_size(), reply_size)
    return link.send_request(message, Message, cost, queue, has_deadline=True)


def send_forward(link: WorkerLink):
    task = messages.Forward(
        ATTEMPT, "", [0], [bytes(OPERAND_SIZE)], [], messages.ResultFormat.RESIDUAL
    )
    return send_request(link, task, RequestKind.FORWARD, RESULT_SIZE)


async def run_share(link: WorkerLink) -> None:
    task = messages.Backward(ATTEMPT, [0], [bytes(OPERAND_SIZE)], messages.ResultFormat.RESIDUAL)
    await asyncio.gather(*(send_forward(link) for _ in range(SHARE_SIZE)))
    await asyncio.gather(
        *(send_request(link, task, RequestKind.BACKWARD, RESULT_SIZE) for _ in range(SHARE_SIZE))
    )


async def run_step(link: WorkerLink) -> None:
    """Request a share, its upload, the audits and a delta at once, as four attempts would."""
    operands = messages.Operands([bytes(OPERAND_SIZE)], [], [bytes(OPERAND_SIZE)])
    audit, timing = messages.Audit(ATTEMPT, "", operands, 0), link.timing
    fetch_size, part_size = map(timing.compute_slice_size, (timing.uplink, timing.downlink))
    fetch, part = messages.MeasureLink(fetch_size), messages.DeltaPart(0, bytes(part_size))
    requests = [(audit, RequestKind.AUDIT, 0, Queue.AUDITS)] * AUDIT_COUNT
    requests += [(fetch, RequestKind.TRANSFER, fetch_size, Queue.UPLOADS)] * round(
        UPLOAD_SIZE / fetch_size
    )
    requests += [(part, RequestKind.TRANSFER, 0, Queue.WEIGHTS)] * round(DELTA_SIZE / part_size)
    await asyncio.gather(run_share(link), *(send_request(link, *item) for item in requests))


async def measure_seconds(awaitable) -> float:
    start_time = time.monotonic()
    await awaitable
    return round(time.monotonic() - start_time, 2)


async def run_verifier(host: SystemHost, options: argparse.Namespace) -> None:
    accepted = asyncio.get_running_loop().create_future()
    await host.network.listen(f"{VERIFIER_ADDRESS}:{PORT}", accepted.set_result)
    connection, typical = await accepted, TypicalOverheads(0.0, 0.0)
    connection.max_frame_bytes, connection.handler = UPLOAD_SIZE, lambda notification: None
    typical.pass_seconds = count_pass_flops(LAYOUT) / DEVICE_FLOPS
    link = WorkerLink(0, connection, messages.Ready([], None, 0), typical)
    start_time, hand_off_times = asyncio.get_running_loop().time(), []
    await send_request(link, messages.DeltaPart(0, bytes(DELTA_SIZE)), RequestKind.TRANSFER)
    link.timing.record_download(DELTA_SIZE, start_time)
    for _ in range(7):
        await asyncio.sleep(1)
        hand_off_times.append(await measure_seconds(send_forward(link)))
    result = {
        "idle_hand_off_seconds": statistics.median(hand_off_times),
        "step_seconds": [await measure_seconds(run_step(link)) for _ in range(options.steps)],
        "estimated_mbit": [round(8 * rate / MEGABIT) for rate in link.timing.speed[:2]],
    }
    if connection.is_closed:
        raise ConnectionError(connection.close_reason)
    print(json.dumps(result))


async def run_worker(host: SystemHost, options: argparse.Namespace) -> None:
    await asyncio.sleep(1)
    connection = await host.network.connect(f"{VERIFIER_ADDRESS}:{PORT}", "verifier-0")
    engine = SyntheticEngine(LAYOUT, CONFIG.compression, RESULT_SIZE)
    await Session(host, connection, engine, WorkerProgress(), DEVICE_FLOPS)._execute_requests()


def start_node(run_node, identity, congestion_control: str, options) -> multiprocessing.Process:
    def run_process() -> None:
        tls.CONGESTION_CONTROL = congestion_control.encode()
        run_event_loop(run_node(create_host(options.directory, identity), options))

    process = multiprocessing.get_context("fork").Process(target=run_process, daemon=True)
    process.start()
    return process


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--verifier-tcp", default="bbr", help="its congestion control")
    parser.add_argument("--worker-tcp", default="bbr")
    parser.add_argument("--loss", type=float, default=0.001, help="of packets, in each direction")
    parser.add_argument("--uplink-mbit", type=float, default=85.0)
    parser.add_argument("--downlink-mbit", type=float, default=300.0)
    parser.add_argument("--round-trip-ms", type=float, default=85.0)
    parser.add_argument("--send-buffer-mib", type=int, default=4, help="the verifier's maximum")
    parser.add_argument("--steps", type=int, default=3)
    options, credentials = parser.parse_args(), Authority.create().issue_credentials("verifier-0")
    certificate = credentials.authority_certificate
    with tempfile.TemporaryDirectory() as directory:
        options.directory = Path(directory)
        devices = [enter_new_namespace(VERIFIER_ADDRESS)]
        Path("/proc/sys/net/ipv4/tcp_wmem").write_text(
            f"4096 16384 {options.send_buffer_mib << 20}"
        )
        verifier = start_node(run_verifier, credentials, options.verifier_tcp, options)
        devices.append(enter_new_namespace(WORKER_ADDRESS))
        worker = start_node(run_worker, certificate, options.worker_tcp, options)
        downlink = Direction(*devices, options.downlink_mbit, options)
        uplink = Direction(*reversed(devices), options.uplink_mbit, options)
        while not select.select([verifier.sentinel, worker.sentinel], [], [], 0.0005)[0]:
            downlink.forward_packets()
            uplink.forward_packets()


if __name__ == "__main__":
    main()
