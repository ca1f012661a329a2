"""A real three-member etcd on loopback. Import `etcd_cluster` to use it as a fixture."""

import json
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from stagewise.launcher.resources import reserve_addresses
from tests.programs import ETCD

START_TIMEOUT_SECONDS = 60


def find_free_ports(count: int) -> list[int]:
    with ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [listener.getsockname()[1] for listener in sockets]


class EtcdCluster:
    """Starts, kills and pauses its own member processes."""

    def __init__(
        self, directory: Path, member_count: int = 3, tls_arguments: Sequence[str] = ()
    ) -> None:
        # An outgoing connection could otherwise take the port of a member that is down.
        self._reservations = ExitStack()
        addresses = reserve_addresses((), 3 * member_count, self._reservations)
        urls = [f"http://{address}" for address in addresses]
        self.endpoints = tuple(
            url.replace("http", "https") if tls_arguments else url for url in urls[0::3]
        )
        self._peer_urls, self._health_urls = urls[1::3], urls[2::3]
        self._directory = directory
        self._tls_arguments = tls_arguments
        self._processes: dict[int, subprocess.Popen] = {}

    def start(self) -> None:
        """Start or resume every member, and wait until all are healthy."""
        for index in range(len(self.endpoints)):
            if index in self._processes:
                self._processes[index].send_signal(signal.SIGCONT)
            else:
                self._start_member(index)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not all(map(self._is_healthy, self._health_urls)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"etcd did not start; its logs are in {self._directory}")
            time.sleep(0.05)

    def kill_member(self, index: int) -> None:
        process = self._processes.pop(index)
        process.kill()
        process.wait()

    def pause_member(self, index: int) -> None:
        self._processes[index].send_signal(signal.SIGSTOP)

    def erase(self) -> None:
        """Restart with no data, on the same ports."""
        self._kill_members()
        for index in range(len(self.endpoints)):
            shutil.rmtree(self._directory / f"member-{index}")
        self.start()

    def close(self) -> None:
        self._kill_members()
        self._reservations.close()

    def _kill_members(self) -> None:
        for index in list(self._processes):
            self.kill_member(index)

    def _start_member(self, index: int) -> None:
        members = ",".join(f"member-{number}={url}" for number, url in enumerate(self._peer_urls))
        arguments = [
            f"--name=member-{index}",
            f"--data-dir={self._directory / f'member-{index}'}",
            f"--listen-client-urls={self.endpoints[index]}",
            f"--advertise-client-urls={self.endpoints[index]}",
            f"--listen-peer-urls={self._peer_urls[index]}",
            f"--initial-advertise-peer-urls={self._peer_urls[index]}",
            f"--listen-metrics-urls={self._health_urls[index]}",
            f"--initial-cluster={members}",
            *self._tls_arguments,
        ]
        self._directory.mkdir(parents=True, exist_ok=True)
        with (self._directory / f"member-{index}.log").open("ab") as log_file:
            self._processes[index] = subprocess.Popen(
                ["etcd", *arguments], stdout=log_file, stderr=log_file
            )

    @staticmethod
    def _is_healthy(url: str) -> bool:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"{url}/health", timeout=2) as response:
                return json.load(response)["health"] == "true"
        except OSError:
            return False


requires_etcd = pytest.mark.skipif(
    ETCD is None, reason="etcd is not on PATH (Debian package: etcd-server)"
)


@pytest.fixture(scope="module")
def etcd_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[EtcdCluster]:
    """A running cluster. A test that injects a fault calls `start` afterwards."""
    if ETCD is None:
        pytest.skip(requires_etcd.kwargs["reason"])
    with closing(EtcdCluster(tmp_path_factory.mktemp("etcd"))) as cluster:
        cluster.start()
        yield cluster
