"""Decides between a claim and the reviews that contradict it.

Blame needs a quorum that agrees with itself much better than with the blamed. Reviewers in a
dispute also repeat the work on slightly perturbed weights, so identical devices cannot fake that
agreement where float32 does not determine the result, as in a diverged model.
"""

import math
from collections.abc import Mapping, Set
from typing import NamedTuple

import numpy as np

from stagewise.detection.audits.claims import TOLERANCE, Claim

BLAME_MARGIN = 8
"""An outvoted result is this many times further from the quorum than the quorum is from itself."""
MAX_ROUNDING_ERROR = 100 * TOLERANCE
"""A hand-off that float32 leaves more uncertain than this is not confirmed. A weight gradient has
no such limit, because the terms of its tokens cancel at an optimum."""
MAX_OFFLINE_POPULATION = 30
"""Workers that left stay enrolled, so they raise the quorum only up to that of this many."""


class Review(NamedTuple):
    """One peer's repetition."""

    measurements: np.ndarray
    perturbed: np.ndarray | None = None
    """The measurements on perturbed weights, one row each. Only requested in a dispute."""


class Ruling(NamedTuple):
    """The state of one claim, given the reviews so far."""

    is_confirmed: bool
    is_final: bool
    """Whether a quorum stands behind it. Otherwise more reviews may change it."""
    outvoted: dict[int, float]
    """The relative error of each worker that is wrong: the claimant, or reviewers."""
    is_reproducible: bool = True


def compute_quorum(enrolled_count: int, connected_count: int) -> int:
    """Return a number of workers that includes an honest one, if at most a third are hostile."""
    return max(2, max(min(enrolled_count, MAX_OFFLINE_POPULATION), connected_count) // 3 + 1)


def does_review_confirm(claim: Claim, review: Review) -> bool:
    return claim.compute_deviation(review.measurements) <= TOLERANCE


def evaluate_dispute(
    claim: Claim, reviews: Mapping[int, Review], quorum: int, violator_ids: Set[int] = frozenset()
) -> Ruling:
    """`reviews` is by worker ID, and not empty. The workers of `violator_ids` send violations.

    If a quorum sends or reproduces violations, the model has diverged or more than a third are
    hostile. Their agreement is then no evidence, and only a quorum of the others blames anyone.
    """
    if claim.is_violation:
        confirming_ids = {key for key, item in reviews.items() if does_review_confirm(claim, item)}
        violator_ids = {claim.worker_id, *confirming_ids, *violator_ids}
    if len(violator_ids) < quorum:
        return _count_votes(claim, reviews, quorum)
    others = {key: review for key, review in reviews.items() if key not in violator_ids}
    if len(others) < quorum:
        return _count_votes(claim, reviews, quorum)._replace(is_final=False, outvoted={})
    ruling = _count_votes(claim, others, quorum)
    return ruling._replace(is_confirmed=ruling.is_confirmed and ruling.is_final)


def _count_votes(claim: Claim, reviews: Mapping[int, Review], quorum: int) -> Ruling:
    """The claimant has one vote too."""
    deviations = {key: claim.compute_deviation(item.measurements) for key, item in reviews.items()}
    rounding_errors = {
        key: claim.compute_distance(item.perturbed, item.measurements)
        for key, item in reviews.items()
        if item.perturbed is not None
    }
    majority = max(quorum, (len(reviews) + 1) // 2 + 1)
    rounding_error = 0.0
    if len(rounding_errors) + 1 >= majority:
        # The first replies can be mostly the claimant's allies, but no quorum with it is.
        descending = sorted(rounding_errors.values(), reverse=True)
        rounding_error = descending[max(quorum - 2, len(descending) // 2)]
    is_reproducible = rounding_error <= MAX_ROUNDING_ERROR or claim.result_name == "weight gradient"
    tolerance = max(TOLERANCE, rounding_error if is_reproducible else 0.0)
    vote_count = 1 + sum(deviation <= tolerance for deviation in deviations.values())
    if len(reviews) < quorum and claim.is_violation and vote_count == 1:
        majority = len(reviews) // 2 + 1  # The statistics stand in for the missing reviewers.
    outvoted = _find_outvoted(claim, reviews, deviations, rounding_errors, majority)
    is_refuted = claim.worker_id in outvoted
    is_confirmed = not is_refuted and 2 * vote_count > len(reviews) + 1
    return Ruling(is_confirmed, is_refuted or vote_count >= majority, outvoted, is_reproducible)


def _find_outvoted(
    claim: Claim,
    reviews: Mapping[int, Review],
    deviations: Mapping[int, float],
    rounding_errors: Mapping[int, float],
    majority: int,
) -> dict[int, float]:
    """Find the review around which `majority` votes lie closest, and return those far from it."""
    best_spread, best_distances = math.inf, {}
    for center_id in rounding_errors if majority <= len(reviews) + 1 else ():
        center = reviews[center_id].measurements
        distances = {
            key: claim.compute_distance(item.measurements, center) for key, item in reviews.items()
        }
        radii = [max(value, rounding_errors.get(key, math.inf)) for key, value in distances.items()]
        spread = max(
            sorted([deviations[center_id], *radii])[majority - 1], rounding_errors[center_id]
        )
        if spread < best_spread:
            best_spread = spread
            best_distances = distances | {claim.worker_id: deviations[center_id]}
    limit = max(TOLERANCE, BLAME_MARGIN * best_spread)
    return {key: distance for key, distance in best_distances.items() if distance > limit}
