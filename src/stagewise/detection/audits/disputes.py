"""Decides between a claim and the reviews that contradict it.

Blame needs a quorum that agrees with itself much better than with the blamed. Reviewers in a
dispute also repeat the work on slightly perturbed weights, so identical devices cannot fake that
agreement where float32 does not determine the result, as in a diverged model.
"""

import math
from collections import Counter
from collections.abc import Mapping, Set
from typing import NamedTuple

import numpy as np

from stagewise.detection.audits.claims import TOLERANCE, Claim

BLAME_MARGIN = 8
"""An outvoted result is this many times further from the quorum than the quorum is from itself."""
MAX_ROUNDING_ERROR = 100 * TOLERANCE
"""A hand-off that float32 leaves more uncertain than this is not confirmed. A weight gradient has
no such limit, because the terms of its tokens cancel at an optimum."""
MAX_IMPRECISION = TOLERANCE / 4
"""A contradiction needs one result twice this far from the truth. Honest results are within this
distance of each other, or within the effect of the perturbation."""
_REPETITION_ID = -1
"""No worker has this ID."""

Distances = Mapping[int, Mapping[int, float]]
"""Between the results of two workers, by their IDs."""


class Review(NamedTuple):
    """One peer's repetition."""

    measurements: np.ndarray
    perturbed: np.ndarray | None = None
    """The measurements on perturbed weights, one row each. Only requested in a dispute."""


class DisputeOutcome(NamedTuple):
    """The state of one claim, given the reviews so far."""

    is_confirmed: bool
    is_final: bool
    """Whether a quorum stands behind it. Otherwise more reviews may change it."""
    outvoted: dict[int, float]
    """The relative error of each worker that is wrong: the claimant, or reviewers."""
    is_reproducible: bool
    imprecise_ids: list[int]
    """The workers that differ from a quorum, even if by too little for a strike."""
    vote_count: int
    """The workers that agree with the claim, including the claimant."""


def does_review_confirm(claim: Claim, review: Review) -> bool:
    return claim.compute_deviation(review.measurements) <= TOLERANCE


def evaluate_dispute(
    claim: Claim,
    reviews: Mapping[int, Review],
    quorum: int,
    violator_ids: Set[int] = frozenset(),
    has_one_peer: bool = False,
) -> DisputeOutcome:
    """`reviews` is by worker ID, and not empty. The workers of `violator_ids` send violations.

    If a quorum sends or reproduces violations, the model has diverged or more than a third are
    hostile. Their agreement is then no evidence, and only a quorum of the others blames anyone.
    Without such a quorum, all reviews count toward a confirmation. A neighbour can give honest
    workers violations, and only a confirmed share clears those.

    If the claimant `has_one_peer` in its stage, a violation replaces the second reviewer. In a
    larger stage, the only peers that answer can be the hostile ones.
    """
    if claim.is_violation:
        confirming_ids = {key for key, item in reviews.items() if does_review_confirm(claim, item)}
        violator_ids = {claim.worker_id, *confirming_ids, *violator_ids}
    if len(violator_ids) < quorum:
        return _count_votes(claim, reviews, quorum, has_one_peer)
    others = {key: review for key, review in reviews.items() if key not in violator_ids}
    if len(others) >= quorum and (outcome := _count_votes(claim, others, quorum)).is_final:
        return outcome
    outcome = _count_votes(claim, reviews, quorum)
    return outcome._replace(is_final=False, outvoted={}, imprecise_ids=[])


def evaluate_own_repetition(
    claim: Claim, reviews: Mapping[int, Review], repetition: Review, quorum: int
) -> DisputeOutcome | None:
    """Return the outcome if the claimant's `repetition` and `reviews` together refute `claim`.

    The claimant has voted already, so `repetition` confirms nothing and outvotes no peer.
    """
    if not all(rows is not None and np.isfinite(rows).all() for rows in repetition):
        return None
    outcome = evaluate_dispute(claim, {**reviews, _REPETITION_ID: repetition}, quorum)
    if (error := outcome.outvoted.get(claim.worker_id)) is None:
        return None
    return outcome._replace(outvoted={claim.worker_id: error}, imprecise_ids=[])


def _count_votes(
    claim: Claim, reviews: Mapping[int, Review], quorum: int, has_one_peer: bool = False
) -> DisputeOutcome:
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
    distances = {
        center_id: {
            key: claim.compute_distance(item.measurements, reviews[center_id].measurements)
            for key, item in reviews.items()
        }
        | {claim.worker_id: deviations[center_id]}
        for center_id in rounding_errors
    }
    # Unless rounding explains a dispute, it ends only when it has cost one of its parties.
    is_explained = rounding_error > 2 * MAX_IMPRECISION
    voters = {} if is_explained else distances | {claim.worker_id: deviations}
    imprecise_ids = _find_imprecise(voters, rounding_errors, majority)
    if has_one_peer and len(reviews) == vote_count == 1 and claim.is_violation:
        majority = 1
    outvoted = _find_outvoted(claim, distances, rounding_errors, majority)
    # A claim agrees with every value in its quantization cells, so the claimant's vote cannot
    # decide between two reviews there.
    review_distances = {
        center_id: {key: row[key] for key in reviews} for center_id, row in distances.items()
    }
    outvoted_by_reviewers = _find_outvoted(claim, review_distances, rounding_errors, majority)
    # The claimant measures no rounding, so its majority may hold only hostile reports of that.
    # The lowest reports of a quorum include an honest one.
    reports = sorted([*rounding_errors.values(), *[MAX_ROUNDING_ERROR] * quorum])
    blame_limit = max(tolerance, BLAME_MARGIN * reports[quorum - 1])
    outvoted = {
        key: error
        for key, error in outvoted.items()
        if key in outvoted_by_reviewers or deviations.get(key, math.inf) > blame_limit
    }
    is_refuted = claim.worker_id in outvoted
    is_confirmed = is_reproducible and not is_refuted and 2 * vote_count > len(reviews) + 1
    is_decided = is_reproducible and vote_count >= majority and bool(is_explained or imprecise_ids)
    is_final = is_refuted or is_decided
    return DisputeOutcome(
        is_confirmed, is_final, outvoted, is_reproducible, imprecise_ids, vote_count
    )


def _find_imprecise(
    distances: Distances, rounding_errors: Mapping[int, float], majority: int
) -> list[int]:
    """Return the workers whose results are far from each of `majority` others."""
    counts = Counter(
        key
        for center_id, row in distances.items()
        for key, distance in row.items()
        if distance > max(MAX_IMPRECISION, rounding_errors.get(center_id, 0.0))
    )
    return [key for key, count in counts.items() if count >= majority]


def _find_outvoted(
    claim: Claim, distances: Distances, rounding_errors: Mapping[int, float], majority: int
) -> dict[int, float]:
    """Find the review around which `majority` votes lie closest, and return those far from it."""
    errors, spreads = {**rounding_errors, claim.worker_id: 0.0}, {}
    for center_id, row in distances.items():
        radii = sorted(max(value, errors.get(key, math.inf)) for key, value in row.items())
        if len(radii) >= majority:
            spreads[center_id] = max(radii[majority - 1], errors[center_id])
    if not spreads:
        return {}
    center_id = min(spreads, key=spreads.__getitem__)
    limit = max(TOLERANCE, BLAME_MARGIN * spreads[center_id])
    return {key: distance for key, distance in distances[center_id].items() if distance > limit}
