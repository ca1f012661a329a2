"""Detects an owner that the trusted nodes reach and its workers do not. Pure."""

from collections import Counter
from collections.abc import Mapping

from stagewise.protocol.trusted import VerifierReport

REPEAT_SECONDS = 5.0


class WorkerAccessMonitor:
    """Workers name the owner that they have lost when they ask another verifier for it.

    They are untrusted, so this counts only for a stage that has no quorum without them and has
    one with them. False reports can therefore move only a stage that is stalled anyway.
    """

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._shortage_seconds: dict[tuple[str, int], float] = {}
        self._reported_seconds: dict[tuple[str, int], float] = {}

    def advance_time(self, reports: Mapping[str, VerifierReport], seconds: float) -> None:
        statements = [item for report in reports.values() for item in report.lost_owners]
        # A worker whose connection hangs repeats its statement, and one that has joined does not.
        hung = {
            (item.owner, item.worker_id) for item in statements if item.age_seconds < REPEAT_SECONDS
        }
        connected = {(name, key) for name in reports for key in reports[name].admitted_worker_ids}
        missing_counts = {}
        for name, report in reports.items():
            for index, stage in report.stages.items():
                workers = {(name, worker.worker_id) for worker in stage.workers}
                connected |= workers
                if (count := stage.required_worker_count - len(workers - hung)) > 0:
                    missing_counts[name, index] = count
        connected -= hung
        self._shortage_seconds = {
            key: self._shortage_seconds.get(key, 0.0) + seconds for key in missing_counts
        }
        reporters = {
            (item.owner, item.stage_index, item.worker_id)
            for item in statements
            if item.age_seconds < self._shortage_seconds.get((item.owner, item.stage_index), 0.0)
            if (item.owner, item.worker_id) not in connected
        }
        counts = Counter((name, index) for name, index, _ in reporters)
        self._reported_seconds = {
            key: self._reported_seconds.get(key, 0.0) + seconds
            for key, missing_count in missing_counts.items()
            if counts[key] >= missing_count
        }

    def list_unreachable_stages(self, name: str) -> list[int]:
        return [
            index
            for (owner, index), seconds in self._reported_seconds.items()
            if owner == name and seconds > self._timeout_seconds
        ]
