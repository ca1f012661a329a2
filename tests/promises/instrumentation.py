"""The hook in each node process of a `RecordedCluster`: recorder, breakpoints and proxy routes.

A breakpoint is a file that the test creates. At the first message of that phase, the node renames
the file and blocks until the test deletes it, so a fault strikes inside the phase at any load.
"""

import json
import time
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace
from torch import Tensor

from stagewise.adversaries.attacker import AttackObserver
from stagewise.deployment.nodes import trusted_nodes
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.messages import NodeSpec
from stagewise.protocol.base import Message
from stagewise.protocol.records import Commit
from stagewise.protocol.storage import AppendEntries
from stagewise.protocol.trusted import FlowReport, HandOff, Prepared, Reduce, ReduceReport
from stagewise.protocol.worker import Audit, Backward, Upload, WeightsDelta
from stagewise.storage.entry import parse_entries
from stagewise.testing.history.events import EventWriter, UploadsSummed, get_history_directory
from stagewise.testing.history.recorder import (
    MessageRecorder,
    TrueResultRecorder,
    record_detector_loads,
)
from stagewise.testing.history.sums import observe_sums
from stagewise.testing.history.tap import TappedMessage, install_tap
from stagewise.transport.tls import TlsNetwork

PHASES = ("flow", "reduce", "prepare", "commit")
POLL_SECONDS = 0.002
_PHASES_BY_MESSAGE_TYPE = {
    # A worker has no part in `Prepare`. Its last message before that phase is an audit.
    "worker": {Backward: "flow", Upload: "reduce", Audit: "prepare", WeightsDelta: "commit"},
    "verifier": {HandOff: "flow", Reduce: "reduce", Prepared: "prepare"},
    "coordinator": {FlowReport: "flow", ReduceReport: "reduce", Prepared: "prepare"},
}


def get_routes_file(run_directory: RunDirectory) -> Path:
    """By node name, the proxy address for each real address."""
    return run_directory.launcher_directory / "proxy_routes.json"


def get_breakpoint_file(run_directory: RunDirectory, name: str, phase: str) -> Path:
    return run_directory.launcher_directory / f"{name}.{phase}"


def get_reached_file(run_directory: RunDirectory, name: str) -> Path:
    return run_directory.launcher_directory / f"{name}.reached"


def get_gradient_file(run_directory: RunDirectory, event: UploadsSummed) -> Path:
    name = f"{event.node}-{event.attempt.epoch}-{event.attempt.number}-{event.stage_index}.npy"
    return get_history_directory(run_directory.path) / name


def instrument_node(run_directory: RunDirectory, spec: NodeSpec) -> None:
    writer = EventWriter(run_directory.path, spec.name)
    recorder = MessageRecorder(spec.name, writer.write_event)
    breakpoints = _Breakpoints(run_directory, spec)

    def observe_message(tapped: TappedMessage) -> None:
        recorder.record_message(tapped)
        breakpoints.check_message(tapped.message)

    install_tap(observe_message)
    record_results = TrueResultRecorder(spec.name, writer.write_event).record_results
    mock.patch.object(AttackObserver, "record_results", record_results).start()
    if spec.role == "verifier":
        record_detector_loads(run_directory.path, spec.name)
        _record_sums(run_directory, spec.name, writer)
    if (routes_file := get_routes_file(run_directory)).exists():
        _install_routes(json.loads(routes_file.read_text())[spec.name])


def _record_sums(run_directory: RunDirectory, name: str, writer: EventWriter) -> None:
    """Store each sum of float32 uploads too, for the comparison with a single process."""

    def record_sum(event: UploadsSummed, gradient_sum: Tensor) -> None:
        if all(upload.upload_format.codec == "float32" for upload in event.uploads):
            np.save(get_gradient_file(run_directory, event), gradient_sum.numpy())
        writer.write_event(event)

    observe_sums(lambda: name, record_sum).__enter__()


class _Breakpoints:
    def __init__(self, run_directory: RunDirectory, spec: NodeSpec) -> None:
        self._role = spec.role
        self._files = {
            phase: get_breakpoint_file(run_directory, spec.name, phase) for phase in PHASES
        }
        self._reached_file = get_reached_file(run_directory, spec.name)
        self._sent_commit: bytes | None = None

    def check_message(self, message: Message) -> None:
        has_entries = isinstance(message, AppendEntries) and message.entries
        phase = (
            "commit"
            if has_entries
            else _PHASES_BY_MESSAGE_TYPE.get(self._role, {}).get(type(message))
        )
        if phase is None or not self._files[phase].exists():
            return
        if isinstance(message, AppendEntries) and not self._is_mid_commit(message):
            return
        self._files[phase].rename(self._reached_file)
        while self._reached_file.exists():
            time.sleep(POLL_SECONDS)

    def _is_mid_commit(self, message: AppendEntries) -> bool:
        """A mirror stops before it stores a commit, and a leader after it sent it to one mirror."""
        entry = parse_entries(message.start, message.entries)[-1]
        if not isinstance(entry.decode_record(), Commit):
            return False
        previous, self._sent_commit = self._sent_commit, entry.data
        return self._role == "verifier" or previous == entry.data


def _install_routes(routes: dict[str, str]) -> None:
    """Make the node dial other nodes, and etcd, through their proxies."""
    connect, open_shared_log = TlsNetwork.connect, trusted_nodes.open_shared_log

    def connect_through_proxy(network, address, peer_name):
        return connect(network, routes[address], peer_name)

    def open_log_through_proxy(cluster, run_id):
        endpoints = [routes[url.removeprefix("http://")] for url in cluster.etcd_endpoints]
        urls = tuple(f"http://{address}" for address in endpoints)
        return open_shared_log(replace(cluster, etcd_endpoints=urls), run_id)

    mock.patch.object(TlsNetwork, "connect", connect_through_proxy).start()
    mock.patch.object(trusted_nodes, "open_shared_log", open_log_through_proxy).start()
