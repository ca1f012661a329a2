"""A home link with delay, packet loss and a router's queue, under the kernel's TCP.

It joins two temporary network namespaces, and this process forwards their packets, so the kernel
needs no `netem`. Requires Linux, root and `ip`.
"""

import argparse
import contextlib
import ctypes
import fcntl
import multiprocessing
import os
import random
import select
import socket
import statistics
import struct
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

from benchmarks.goodput.kernel_links import CLONE_NEWNET, run_batch
from stagewise.transport.link import MEGABIT

VERIFIER_ADDRESS, WORKER_ADDRESS, HOUSEHOLD_PORT = "192.0.2.1", "192.0.2.2", 20999
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
POLL_SECONDS = 0.0005


def add_path_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--verifier-tcp", default="bbr", help="its congestion control")
    parser.add_argument("--worker-tcp", default="bbr")
    parser.add_argument("--loss", type=float, default=0.001, help="of packets, in each direction")
    parser.add_argument("--uplink-mbit", type=float, default=85.0)
    parser.add_argument("--downlink-mbit", type=float, default=300.0)
    parser.add_argument("--round-trip-ms", type=float, default=85.0)
    parser.add_argument("--queue-ms", type=float, default=100.0, help="the router's buffer")
    parser.add_argument("--send-buffer-mib", type=int, default=4, help="the verifier's maximum")
    parser.add_argument("--household", action="store_true", help="add an endless CUBIC upload")


class Direction:
    """A rate limit with a drop-tail queue, a delay and random loss, between two TUN devices."""

    def __init__(self, source: int, target: int, mbit: float, options: argparse.Namespace) -> None:
        self._source, self._target, self._rate = source, target, mbit * MEGABIT / 8
        self._delay_seconds, self._loss = options.round_trip_ms / 2000, options.loss
        self._max_queue_seconds = options.queue_ms / 1000
        self._packets = deque[tuple[float, bytes]]()
        self._idle_time = 0.0
        self.queue_seconds: list[float] = []
        """The queueing delay at each call of `forward_packets`."""
        self.byte_count = self.overflow_bytes = 0

    def forward_packets(self) -> None:
        now = time.monotonic()
        self.queue_seconds.append(max(0.0, self._idle_time - now))
        while self._packets and self._packets[0][0] <= now:
            os.write(self._target, self._packets.popleft()[1])
        with contextlib.suppress(BlockingIOError):
            while packet := os.read(self._source, 2048):
                self.byte_count += len(packet)
                if self._idle_time >= now + self._max_queue_seconds:
                    self.overflow_bytes += len(packet)
                elif random.random() >= self._loss:
                    self._idle_time = max(self._idle_time, now) + len(packet) / self._rate
                    self._packets.append((self._idle_time + self._delay_seconds, packet))


def start_process(function: Callable[[], object]) -> multiprocessing.Process:
    """It stays in the current network namespace."""
    process = multiprocessing.get_context("fork").Process(target=function, daemon=True)
    process.start()
    return process


def enter_new_namespace(address: str, peer_address: str, congestion_control: str) -> int:
    """Return the file descriptor of its only device. No socket can select another algorithm."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(f"unshare failed: {os.strerror(ctypes.get_errno())}")
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"link0", TUN_WITHOUT_HEADER))
    lock = "" if congestion_control == "bbr" else f"congctl lock {congestion_control}"
    run_batch(
        "ip -batch -",
        f"address add {address}/32 dev link0",
        "link set lo up",
        "link set link0 up qlen 20000",
        f"route add {peer_address} dev link0 {lock}",
    )
    return device


class LossyPath:
    """Enter the verifier's namespace first. Processes inherit the one that was entered last."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._household_bytes = multiprocessing.RawValue("q")

    def enter_verifier_namespace(self) -> None:
        options = self._options
        self._device = enter_new_namespace(VERIFIER_ADDRESS, WORKER_ADDRESS, options.verifier_tcp)
        limits = f"4096 16384 {options.send_buffer_mib << 20}"
        Path("/proc/sys/net/ipv4/tcp_wmem").write_text(limits)
        if options.household:
            server = socket.create_server((VERIFIER_ADDRESS, HOUSEHOLD_PORT))
            start_process(lambda: self._receive_upload(server.accept()[0]))

    def enter_worker_namespace(self) -> None:
        options = self._options
        device = enter_new_namespace(WORKER_ADDRESS, VERIFIER_ADDRESS, options.worker_tcp)
        self._downlink = Direction(self._device, device, options.downlink_mbit, options)
        self._uplink = Direction(device, self._device, options.uplink_mbit, options)
        self._start_time = time.monotonic()
        if options.household:
            start_process(_send_upload)

    def forward_packets(self, descriptors: list[int]) -> None:
        """Return once one of `descriptors` is readable."""
        while not select.select(descriptors, [], [], POLL_SECONDS)[0]:
            self._downlink.forward_packets()
            self._uplink.forward_packets()

    def summarize_uplink(self) -> dict[str, object]:
        uplink, seconds = self._uplink, time.monotonic() - self._start_time
        percentiles = statistics.quantiles(uplink.queue_seconds, n=100)
        return {
            "queue_ms_p50_p90_p99": [round(1000 * percentiles[index]) for index in (49, 89, 98)],
            "overflow_percent": round(100 * uplink.overflow_bytes / uplink.byte_count, 2),
            "uplink_megabytes": round(uplink.byte_count / 1e6),
            "household_mbit": round(8 * self._household_bytes.value / seconds / MEGABIT, 1),
        }

    def _receive_upload(self, connection: socket.socket) -> None:
        while chunk := connection.recv(2**20):
            self._household_bytes.value += len(chunk)


def _send_upload() -> None:
    with socket.socket() as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        connection.connect((VERIFIER_ADDRESS, HOUSEHOLD_PORT))
        while True:
            connection.sendall(bytes(2**20))
