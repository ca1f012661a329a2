"""Sequential tests that turn per-attempt evidence into convictions.

Each test is a CUSUM of log e-values: `score = max(0, score + log_e_value)`. An e-value has an
expectation of at most 1 for an honest worker, given the past. By Ville's inequality, such a worker
reaches `threshold` within `n` updates with probability at most `n * exp(-threshold)`.
"""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from stagewise.protocol.records import Conviction, Evidence


class WorkerScores(msgspec.Struct, array_like=True):
    """The CUSUM of each check for one worker, and the step at which it last left zero."""

    scores: list[float]
    first_steps: list[int]


class EvidenceState(msgspec.Struct, array_like=True):
    """The durable part of an `EvidenceLog`. Workers whose scores are all zero have no entry."""

    workers: dict[int, WorkerScores] = {}
    convictions: dict[int, Evidence] = {}


class EvidenceLog:
    """One CUSUM for each worker and each name in `checks`, with a common `threshold`."""

    def __init__(
        self, checks: Sequence[str], threshold: float, state: EvidenceState | None = None
    ) -> None:
        self.checks = tuple(checks)
        self.threshold = threshold
        self.state = state or EvidenceState()
        self._zero_scores = WorkerScores([0.0] * len(checks), [0] * len(checks))

    def add_evidence(
        self,
        worker_ids: Sequence[int],
        log_e_values: np.ndarray,
        step: int,
        describe: Callable[[int, int], str],
    ) -> None:
        """Add `log_e_values` [workers, checks] to the scores of the distinct `worker_ids`.

        `describe(row, column)` returns the detail for an entry that reaches the threshold.
        """
        workers = self.state.workers
        if not worker_ids or not (workers or log_e_values.max() > 0):
            return
        entries = [workers.get(worker_id, self._zero_scores) for worker_id in worker_ids]
        previous_scores = np.array([entry.scores for entry in entries])
        first_steps = np.where(previous_scores > 0, [entry.first_steps for entry in entries], step)
        scores = np.maximum(previous_scores + log_e_values, 0)
        rows = zip(worker_ids, scores.tolist(), first_steps.tolist(), strict=True)
        for row, (worker_id, row_scores, row_first_steps) in enumerate(rows):
            score = max(row_scores)
            if score == 0:
                workers.pop(worker_id, None)
                continue
            workers[worker_id] = WorkerScores(row_scores, row_first_steps)
            if score >= self.threshold and worker_id not in self.state.convictions:
                column = row_scores.index(score)
                self.state.convictions[worker_id] = Evidence(
                    check=self.checks[column],
                    first_step=row_first_steps[column],
                    last_step=step,
                    score=score,
                    threshold=self.threshold,
                    detail=describe(row, column),
                )

    def get_peak_evidence(self) -> dict[int, tuple[str, float]]:
        """Return each worker's highest check, and its score as a fraction of the threshold."""
        peaks = {}
        for worker_id, entry in self.state.workers.items():
            score = max(entry.scores)
            peaks[worker_id] = (self.checks[entry.scores.index(score)], score / self.threshold)
        return peaks

    def get_convictions(self) -> list[Conviction]:
        return [Conviction(*item) for item in self.state.convictions.items()]

    def forget_worker(self, worker_id: int) -> None:
        self.state.workers.pop(worker_id, None)
        self.state.convictions.pop(worker_id, None)
