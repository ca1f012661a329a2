"""Keeps the node processes running and `nodes.json` current, from a thread of the launcher."""

import contextlib
import os
import queue
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from multiprocessing import Pipe

import msgspec

from stagewise.deployment.errors import EXIT_EVICTED
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.launcher.heap import create_allocator_environment
from stagewise.launcher.messages import NodeEvent, NodeExited, NodeSpec

NODE_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    # A process that has initialized CUDA cannot fork.
    "CUDA_VISIBLE_DEVICES": "",
    "PYTHONUNBUFFERED": "1",
    "PYTHONFAULTHANDLER": "1",
}
POLL_INTERVAL_SECONDS = 0.05
MAX_PENDING_START_COUNT = 16
"""Bounds the unanswered requests, so that neither side blocks on a full socket buffer."""
MIN_RESTART_DELAY_SECONDS = 0.1
MAX_RESTART_DELAY_SECONDS = 5.0
STABLE_UPTIME_SECONDS = 30.0
SHUTDOWN_TIMEOUT_SECONDS = 3.0


@dataclass
class _Node:
    spec: NodeSpec
    pid: int | None = None
    last_pid: int | None = None
    is_starting: bool = False
    is_enabled: bool = True
    start_time: float = 0.0
    """The monotonic time of the last start, or the earliest time of the next one."""
    failure_count: int = 0
    """Consecutive exits with an error. A kill by a signal does not count."""


class Supervisor:
    """Starts nodes through the fork server, and restarts each that dies unless it is evicted."""

    def __init__(
        self, run_directory: RunDirectory, specs: Sequence[NodeSpec], lock_descriptor: int
    ) -> None:
        self._run_directory = run_directory
        self._nodes = {spec.name: _Node(spec) for spec in specs}
        self._changed = threading.Condition()
        self._is_closing = False
        self._exits: queue.SimpleQueue[NodeExited] = queue.SimpleQueue()
        self._connection, server_connection = Pipe()
        with server_connection:
            descriptor = server_connection.fileno()
            arguments = [str(run_directory.path), str(descriptor)]
            # The nodes inherit the lock, so it is held until the last of them has ended. The new
            # session keeps Ctrl-C from reaching them.
            self._server = subprocess.Popen(
                [sys.executable, "-P", "-m", "stagewise.launcher.fork_server", *arguments],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                env={
                    **create_allocator_environment(run_directory.read_config()),
                    **os.environ,
                    **NODE_ENVIRONMENT,
                    "PYTHONPATH": os.pathsep.join(sys.path),
                },
                pass_fds=(descriptor, lock_descriptor),
                start_new_session=True,
            )
        self._thread = threading.Thread(target=self._supervise_nodes, daemon=True)
        self._thread.start()

    @property
    def is_running(self) -> bool:
        return self._thread.is_alive()

    def get_pid(self, name: str) -> int | None:
        return self._nodes[name].pid

    def get_failure_count(self, name: str) -> int:
        return self._nodes[name].failure_count

    def take_exits(self) -> Iterator[NodeExited]:
        """Yield the unrequested exits since the previous call."""
        while not self._exits.empty():
            yield self._exits.get()

    def signal_node(self, name: str, signal_number: signal.Signals) -> None:
        if (pid := self._nodes[name].pid) is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def stop_node(self, name: str) -> None:
        """Kill a node, wait until it has ended, and keep it down until `start_node`."""
        node = self._nodes[name]
        with self._changed:
            node.is_enabled = False
            self._changed.wait_for(lambda: not node.is_starting or self._is_closing)
            self.signal_node(name, signal.SIGKILL)
            self._changed.wait_for(lambda: node.pid is None or self._is_closing)

    def start_node(self, name: str) -> None:
        """Start a stopped node, and wait until its process exists."""
        node = self._nodes[name]
        with self._changed:
            node.is_enabled, node.start_time = True, 0.0
            self._changed.wait_for(
                lambda: node.pid is not None or not node.is_enabled or self._is_closing
            )

    def replace_node(self, spec: NodeSpec) -> None:
        """Kill the node named `spec.name`, and use `spec` for all its later starts."""
        with self._changed:
            self._nodes[spec.name].spec = spec
        self.signal_node(spec.name, signal.SIGKILL)

    def close(self) -> None:
        """End all nodes. The coordinators first get time to flush their monitoring output."""
        coordinators = [node for node in self._nodes.values() if node.spec.role == "coordinator"]
        with self._changed:
            for node in self._nodes.values():
                node.is_enabled = False
            for node in coordinators:
                self.signal_node(node.spec.name, signal.SIGTERM)
            self._changed.wait_for(
                lambda: self._is_closing or all(node.pid is None for node in coordinators),
                SHUTDOWN_TIMEOUT_SECONDS,
            )
            self._is_closing = True
        self._thread.join()
        self._server.wait()
        for node in self._nodes.values():
            node.pid = None
        self._write_nodes_file()

    def _supervise_nodes(self) -> None:
        try:
            with contextlib.suppress(EOFError, ConnectionError):
                while not self._is_closing:
                    self._connection.poll(POLL_INTERVAL_SECONDS)
                    with self._changed:
                        self._process_events()
                        self._request_starts()
                        self._changed.notify_all()
        finally:
            self._connection.close()
            with self._changed:
                self._is_closing = True
                self._changed.notify_all()

    def _process_events(self) -> None:
        if not self._connection.poll():
            return
        while self._connection.poll():
            event = msgspec.msgpack.decode(self._connection.recv_bytes(), type=NodeEvent)
            node = self._nodes[event.name]
            if isinstance(event, NodeExited):
                self._record_exit(node, event)
            else:
                node.pid = node.last_pid = event.pid
                node.is_starting, node.start_time = False, time.monotonic()
        self._write_nodes_file()

    def _record_exit(self, node: _Node, event: NodeExited) -> None:
        node.pid = None
        if event.exit_code == EXIT_EVICTED:
            node.is_enabled = False
        if not node.is_enabled:
            return
        now = time.monotonic()
        is_crash_loop = now - node.start_time < STABLE_UPTIME_SECONDS
        has_failed = event.exit_code not in (0, -signal.SIGKILL, -signal.SIGTERM)
        node.failure_count = has_failed * (1 + is_crash_loop * node.failure_count)
        delay = MIN_RESTART_DELAY_SECONDS * (2 ** min(node.failure_count, 10) - 1)
        node.start_time = now + min(delay, MAX_RESTART_DELAY_SECONDS)
        self._exits.put(event)

    def _request_starts(self) -> None:
        now = time.monotonic()
        pending_count = sum(node.is_starting for node in self._nodes.values())
        due_nodes = [
            node
            for node in self._nodes.values()
            if node.pid is None and node.is_enabled and not node.is_starting
            if node.start_time <= now
        ]
        for node in due_nodes[: MAX_PENDING_START_COUNT - pending_count]:
            node.is_starting = True
            self._connection.send_bytes(msgspec.msgpack.encode(node.spec))

    def _write_nodes_file(self) -> None:
        # The first version that a reader can see lists the complete cluster.
        if any(node.is_enabled and not node.last_pid for node in self._nodes.values()):
            return
        entries = [
            {
                "format_version": 1,
                "name": name,
                "role": node.spec.role,
                "stage_index": node.spec.stage_index,
                "pid": node.last_pid,
                "is_running": node.pid is not None,
                "directory": str(self._run_directory.get_node_directory(name)),
            }
            for name, node in self._nodes.items()
            if node.last_pid
        ]
        write_json(self._run_directory.nodes_file, entries, is_durable=False)
