"""Sequential rank tests of each worker against its peers, valid when some peers are hostile.

Secret random routing makes the honest scores of one attempt exchangeable. Add a worker's scores
one at a time to the scores of its honest peers: the rank of each within the set so far is uniform,
and independent of the earlier ranks. A product of e-values of these ranks is an e-value.

It is unknown which peers are honest. Counting the higher scores over all peers, but the size of
the set without the peers that may be hostile, gives an upper bound on each normalized rank.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

MAX_SAMPLES_PER_WORKER = 8


class Bet(NamedTuple):
    """The alternative that a score is in the top `quantile` with probability about `stake`."""

    quantile: float
    stake: float
    adversarial_fraction: float = 0.0
    """The probability with which an adversary may put an honest worker's score at the top."""


@dataclass(frozen=True)
class Cohort:
    """The rows of one attempt grouped by worker. Slots beyond a worker's share are invalid."""

    worker_ids: list[int]
    groups: list[list[int]]
    """All rows of each worker, also those beyond the slots."""
    rows: np.ndarray
    """[workers, slots]: the index of each sample in the caller's arrays, or 0 if invalid."""
    is_valid: np.ndarray
    """[workers, slots]"""
    counts: np.ndarray
    """[workers]: the number of valid slots."""


def create_cohort(
    worker_ids: list[int], max_samples_per_worker: int = MAX_SAMPLES_PER_WORKER
) -> Cohort:
    """Group the first `max_samples_per_worker` rows of each worker. `worker_ids` is not empty."""
    groups: dict[int, list[int]] = {}
    for row, worker_id in enumerate(worker_ids):
        groups.setdefault(worker_id, []).append(row)
    slot_count = min(max_samples_per_worker, max(map(len, groups.values())))
    padding = [-1] * slot_count
    rows = np.array([(group + padding)[:slot_count] for group in groups.values()])
    is_valid = rows >= 0
    return Cohort(
        list(groups), list(groups.values()), np.maximum(rows, 0), is_valid, is_valid.sum(1)
    )


def count_honest_peer_samples(counts: np.ndarray, enrolled_count: int) -> np.ndarray:
    """Return, for each worker, a lower bound on the samples that its honest peers contribute.

    `counts` holds each worker's samples. The largest contributors are assumed hostile: half of the
    contributing workers, but at most one more than a third of the `enrolled_count` workers.
    """
    hostile_count = min(len(counts) // 2, enrolled_count // 3 + 1)
    descending = np.sort(counts)[::-1]
    return descending[hostile_count:].sum() - np.minimum(counts, descending[hostile_count])


def count_higher_scores(cohort: Cohort, scores: np.ndarray, tolerances: np.ndarray) -> np.ndarray:
    """Return [tests, workers, slots]: the samples ahead of each one in its sequential ranking.

    `scores` is [tests, rows]. A peer's score counts as higher unless it is lower by more than
    `tolerances` [tests].
    """
    own_scores = np.where(cohort.is_valid, scores[:, cohort.rows], -np.inf)
    limits = own_scores - tolerances[:, None, None]
    ordered = np.sort(own_scores.reshape(len(scores), -1))
    lower_counts = np.array(list(map(np.searchsorted, ordered, limits)))
    return _correct_own_counts(ordered.shape[1] - lower_counts, own_scores, limits)


def count_higher_projections(
    cohort: Cohort, scores: np.ndarray, tolerances: np.ndarray
) -> np.ndarray:
    """Return one test of `count_higher_scores`, in which each worker has its own scores.

    `scores` is [workers, rows], and `tolerances` is [workers].
    """
    own_scores = np.where(cohort.is_valid, np.take_along_axis(scores, cohort.rows, 1), -np.inf)
    limits = own_scores - tolerances[:, None]
    counts = (scores[:, None, cohort.rows[cohort.is_valid]] >= limits[..., None]).sum(2)
    return _correct_own_counts(counts[None], own_scores[None], limits[None])


def _correct_own_counts(
    counts: np.ndarray, own_scores: np.ndarray, limits: np.ndarray
) -> np.ndarray:
    """Replace a worker's own scores above each limit by its earlier scores above each score."""
    for slot in range(own_scores.shape[2]):
        scores = own_scores[..., slot, None]
        counts -= scores >= limits
        counts[..., slot + 1 :] += scores >= own_scores[..., slot + 1 :]
    return counts


def compute_rank_evidence(
    cohort: Cohort, higher_counts: np.ndarray, enrolled_count: int, bets: tuple[Bet, ...]
) -> np.ndarray:
    """Return log e-values [workers, tests * bets] for the result of `count_higher_scores`."""
    honest_counts = count_honest_peer_samples(cohort.counts, enrolled_count)
    set_sizes = honest_counts[:, None] + np.arange(1, cohort.rows.shape[1] + 1)
    quantiles, stakes, adversarial_fractions = np.array(bets).T[:, :, None, None]
    top_counts = np.floor(quantiles * set_sizes)
    is_active = cohort.is_valid & (top_counts > 0) & (honest_counts[:, None] > 0)
    top_fractions = np.maximum(top_counts, 1) / set_sizes
    # An adversary that controls some inputs can also lower that fraction of the peers' scores.
    probabilities = adversarial_fractions + top_fractions
    log_misses = np.log1p(-stakes) * is_active
    log_hits = np.log1p(stakes / probabilities - stakes) * is_active
    log_e_values = np.where(higher_counts[:, None] < top_counts, log_hits, log_misses).sum(3)
    return log_e_values.reshape(-1, len(cohort.worker_ids)).T
