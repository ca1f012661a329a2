"""Detects a worker that sends the same gradient for two different shares of one step.

Two shares of a step can differ by less than the codec's noise, as they do when a round drops one
microbatch of many. No regression then tells a repeated gradient from the true one. But a worker
keeps its codec seed within a step, so a repeated gradient has the same noise, and decodes to the
same values. A step commits only the last of these uploads, so training sees independent noise.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np

from stagewise.verification.checksum_gradients import MIN_ENERGY

FINGERPRINT_SIZE = 16
MAX_REPEATED_CHANGE = 1e-5
"""The order of the additions in a sketch varies. One changed code causes more."""
MIN_SHARE_CHANGE = 1e-3
"""Below this relative change of the hand-offs' side, an honest upload often keeps all its codes."""


class Fingerprint(NamedTuple):
    """A few linear functions of an upload, and of the hand-offs' side of its rotation identity."""

    gradient: list[float]
    expected: list[float]

    def measure_repeat(self, earlier: "Fingerprint") -> float:
        """Return the relative change of the share if the gradient has not changed, or else 0."""
        gradient_change, share_change = map(_compute_change, self, earlier)
        is_repeated = gradient_change <= MAX_REPEATED_CHANGE and share_change >= MIN_SHARE_CHANGE
        return share_change if is_repeated else 0.0


def create_fingerprint(count_sketch: np.ndarray, expected: np.ndarray) -> Fingerprint:
    gradient = count_sketch.reshape(FINGERPRINT_SIZE, -1).sum(1)
    return Fingerprint(gradient.tolist(), expected[:FINGERPRINT_SIZE].sum(1).tolist())


def _compute_change(values: list[float], earlier: list[float]) -> float:
    return math.dist(values, earlier) / max(math.hypot(*values), math.hypot(*earlier), MIN_ENERGY)


class _WorkerUploads(msgspec.Struct, array_like=True):
    rejection_count: int = 0
    fingerprint: Fingerprint | None = None
    """Of the last upload that was accepted under the current seed."""


class RepeatState(msgspec.Struct, array_like=True):
    """The durable part of a `RepeatMemory`: the workers that have uploaded in `step`."""

    step: int = -1
    workers: dict[int, _WorkerUploads] = {}


class RepeatMemory:
    """The codec seeds of the current step, and the uploads that used them."""

    def __init__(self, state: RepeatState, derive_seed: Callable[[str], int]) -> None:
        self._state, self._derive_seed = state, derive_seed

    def begin_attempt(self, step: int) -> None:
        if step != self._state.step:
            self._state.step, self._state.workers = step, {}

    def get_rejection_count(self, worker_id: int) -> int:
        return self._state.workers.get(worker_id, _WorkerUploads()).rejection_count

    def get_seed(self, worker_id: int) -> int:
        """A rejection changes the seed, so that its noise does not recur in the next attempt."""
        purpose = f"codec/{self._state.step}/{worker_id}/{self.get_rejection_count(worker_id)}"
        return self._derive_seed(purpose) % 2**31

    def record_upload(self, worker_id: int) -> bool:
        """Return whether the worker has uploaded in this step before."""
        is_retry = worker_id in self._state.workers
        self._state.workers.setdefault(worker_id, _WorkerUploads())
        return is_retry

    def get_fingerprint(self, worker_id: int) -> Fingerprint | None:
        return self._state.workers[worker_id].fingerprint

    def record_acceptance(self, worker_id: int, fingerprint: Fingerprint | None) -> None:
        self._state.workers[worker_id].fingerprint = fingerprint

    def record_rejection(self, worker_id: int) -> None:
        self._state.workers[worker_id] = _WorkerUploads(self.get_rejection_count(worker_id) + 1)
