"""Measures the nodes' traffic for `summary.json`. See journal/traffic-counters.md.

Nodes end by SIGKILL, so each counts in its own slot of a memory-mapped file.
"""

import mmap
from collections import Counter
from collections.abc import Iterable
from typing import Literal

import msgspec

from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import replace_file, write_json
from stagewise.launcher.messages import NodeSpec
from stagewise.protocol.status import RunStatus
from stagewise.transport.traffic import COUNTER_LAYOUT, PROCESS_TRAFFIC

COUNTERS_FILE_NAME = "traffic-counters"
TOTALS_FILE_NAME = "traffic.json"
SLOT_BYTES = 64
"""One cache line, so that nodes on different cores do not contend."""

ByteCounts = Counter[str]
"""By `ROLE_sent` and `ROLE_received`, the mean bytes of one node."""


class TrafficTotals(msgspec.Struct, frozen=True):
    """The sums over the measured launches."""

    step_count: int = 0
    byte_counts: dict[str, int] = {}
    format_version: Literal[1] = 1

    def compute_bytes_per_step(self, key: str) -> float | None:
        return self.byte_counts.get(key, 0) / self.step_count if self.step_count else None


def read_traffic_totals(run_directory: RunDirectory) -> TrafficTotals:
    try:
        content = (run_directory.launcher_directory / TOTALS_FILE_NAME).read_bytes()
        return msgspec.json.decode(content, type=TrafficTotals)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return TrafficTotals()


def share_process_traffic(run_directory: RunDirectory, spec: NodeSpec) -> None:
    """Make this process count in the slot of `spec`."""
    with (run_directory.launcher_directory / COUNTERS_FILE_NAME).open("r+b") as file:
        slots = memoryview(mmap.mmap(file.fileno(), 0))
    PROCESS_TRAFFIC.set_buffer(slots[spec.node_index * SLOT_BYTES :][: COUNTER_LAYOUT.size])


class TrafficMeter:
    """Measures one launch from its first attempt on, which excludes the initial downloads."""

    def __init__(
        self, run_directory: RunDirectory, specs: Iterable[NodeSpec], commit_count: int
    ) -> None:
        """`commit_count` is of earlier launches, and includes steps that were rolled back."""
        self._run_directory = run_directory
        self._specs = list(specs)
        self._path = run_directory.launcher_directory / COUNTERS_FILE_NAME
        replace_file(self._path, bytes(len(self._specs) * SLOT_BYTES), is_durable=False)
        self._first_commit_count = self._commit_count = commit_count
        self._startup_counts = ByteCounts()
        self._has_started = False

    def read_byte_counts(self) -> ByteCounts:
        """A standby verifier has no stage, and does not lower the mean."""
        content, totals = self._path.read_bytes(), Counter[tuple[str, str]]()
        for spec in self._specs:
            sent, received = COUNTER_LAYOUT.unpack_from(content, spec.node_index * SLOT_BYTES)
            totals[spec.role, "sent"] += sent
            totals[spec.role, "received"] += received
        node_counts = Counter[str](
            spec.role for spec in self._specs if spec.stage_index is not None
        )
        return ByteCounts(
            {
                f"{role}_{direction}": total // node_counts[role]
                for (role, direction), total in totals.items()
                if node_counts[role]
            }
        )

    def add_status(self, status: RunStatus, earlier_counts: ByteCounts) -> None:
        """`earlier_counts` predate `status`, so that no byte of a step counts as start-up."""
        self._commit_count = status.committed_step_count + status.discarded_step_count
        self._has_started |= (
            status.state == "training" or self._commit_count > self._first_commit_count
        )
        if not self._has_started:
            self._startup_counts = earlier_counts

    def store_totals(self) -> None:
        if (step_count := self._commit_count - self._first_commit_count) <= 0:
            return
        previous = read_traffic_totals(self._run_directory)
        counts = self.read_byte_counts() - self._startup_counts + ByteCounts(previous.byte_counts)
        totals = TrafficTotals(previous.step_count + step_count, dict(counts))
        write_json(self._run_directory.launcher_directory / TOTALS_FILE_NAME, totals)
